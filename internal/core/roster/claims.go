package roster

import (
	"maps"
	"net/netip"
	"slices"

	"qmesh/internal/base/wire"
)

// Changes are compared only if they are about the same thing, so that a long queue does not cost its square.

// A subject is a kind of thing, and the keys, names or subnets that single one out.
type subject struct {
	kind string
	of   [2]any
}

// A contest says which of some changes claim each subject, by their places.
type contest struct {
	claims            []map[subject]bool
	claimants, takers map[subject][]int
}

func (r *Roster) newContest(changes []Change) contest {
	c := contest{make([]map[subject]bool, len(changes)), map[subject][]int{}, map[subject][]int{}}
	for i := range changes {
		c.claims[i] = r.claims(new(r.withRevision(changes[i])))
	}
	c.claimUnlisted(r, changes)
	for i := range changes {
		for s, takes := range c.claims[i] {
			if c.claimants[s] = append(c.claimants[s], i); takes {
				c.takers[s] = append(c.takers[s], i)
			}
		}
	}
	return c
}

// claimUnlisted sets each change that brings the first phone against each that names addresses which that phone would not tunnel.
func (c contest) claimUnlisted(r *Roster, changes []Change) {
	if r.Format() < PhoneFormat || r.hasPhones() {
		return
	}
	var phones []int
	for i := range changes {
		if slices.ContainsFunc(changes[i].Add, func(m Member) bool { return m.Phone() }) {
			phones = append(phones, i)
		}
	}
	for i := 0; i < len(changes) && len(phones) > 0; i++ {
		if len(r.unlisted(changes[i].named())) > 0 {
			addresses := subject{kind: "unlisted", of: [2]any{i}}
			for _, phone := range phones {
				c.claims[phone][addresses] = false
			}
			c.claims[i][addresses] = true
		}
	}
}

// rivalsOf returns, in order, the other changes with which one may conflict.
func (c contest) rivalsOf(i int) []int {
	rivals := map[int]bool{}
	for s, takes := range c.claims[i] {
		others := c.takers[s]
		if takes {
			others = c.claimants[s]
		}
		for _, j := range others {
			rivals[j] = true
		}
	}
	delete(rivals, i)
	return slices.Sorted(maps.Keys(rivals))
}

// Groups parts the places of some changes, so that none can conflict with a change of another group. It keeps their order.
func (r *Roster) Groups(changes []Change) (groups [][]int) {
	contest, grouped := r.newContest(changes), make([]bool, len(changes))
	for first := range changes {
		if grouped[first] {
			continue
		}
		group := []int{first}
		grouped[first] = true
		for next := 0; next < len(group); next++ {
			for _, j := range contest.rivalsOf(group[next]) {
				if !grouped[j] {
					group, grouped[j] = append(group, j), true
				}
			}
		}
		slices.Sort(group)
		groups = append(groups, group)
	}
	return groups
}

// Related reports whether two changes have a subject in common, over which they might conflict.
func (r *Roster) Related(a, b *Change) bool {
	theirs := r.claims(b)
	for s := range r.claims(a) {
		if _, ok := theirs[s]; ok {
			return true
		}
	}
	return false
}

// routing returns the gateway whose subnets a device has, stands by for or had. Its networks and routes are all that either could bring into play.
func (r *Roster) routing(device wire.Key) Place {
	key := r.Carrier(device)
	if m, ok := r.Member(key); ok && m.IsStandby() {
		key = m.StandsBy
	}
	place, _ := r.Place(key)
	own, _ := r.Place(r.Holder(device))
	place.Key, place.Networks, place.Routes = key, amend(place.Networks, nil, own.Networks), amend(place.Routes, nil, own.Routes)
	for _, v := range r.Vacancies() {
		if v.Gateway == key {
			place.Networks = amend(place.Networks, nil, v.Networks)
		}
	}
	return place
}

// A change that would claim more subnets than maxSubnetClaims, counting each in each network, takes them all.
const maxSubnetClaims = 512

// claims returns what a change depends on, and with true what it takes away or takes for itself.
// Two changes can conflict only over a subject that both have and one takes.
func (r *Roster) claims(c *Change) map[subject]bool {
	all := map[subject]bool{}
	claim := func(takes bool, kind string, of ...any) {
		key := subject{kind: kind}
		copy(key.of[:], of)
		all[key] = all[key] || takes
	}
	only := func(has, takes bool, kind string, of ...any) {
		if has {
			claim(takes, kind, of...)
		}
	}
	// Two subnets overlap if one holds the other. Only gateways that share a network compete for them.
	room := maxSubnetClaims
	route := func(gateway wire.Key, networks []string, subnets []netip.Prefix) {
		room -= len(networks) * len(subnets)
		claim(room < 0, "subnets")
		claim(true, "routes", gateway)
		if room < 0 {
			return
		}
		for _, network := range networks {
			for _, subnet := range subnets {
				claim(true, "subnet", network, subnet.Masked())
				for bits := 8; bits < subnet.Bits(); bits++ { // checkPrefix allows no wider one
					claim(false, "subnet", network, netip.PrefixFrom(subnet.Addr(), bits).Masked())
				}
			}
		}
	}
	for _, e := range c.Networks {
		only(e.EditsRules(), len(e.Revoke) > 0 || e.Open || e.Only, "rules", e.Name)
		only(e.Range.IsValid(), true, "subnets") // no route may overlap a range
	}
	for _, key := range c.Remove {
		claim(true, "device", key)
		only(r.Authority().IsVoucher(key), true, "vouchers")
	}
	for _, m := range c.Add {
		old := c.Replaced(m.Key)
		only(old != wire.Key{}, true, "device", old)
		claim(true, "device", m.Key)
		claim(true, "name", m.Name)
		claim(true, "tunnel", PhoneKey(m.Tunnel))
		only(m.Phone(), false, "device", m.Via)
		if len(m.Routes) > 0 {
			place := r.routing(old)
			route(m.Key, slices.Concat(place.Networks, m.Networks), slices.Concat(place.Routes, m.Routes))
		}
	}
	for _, e := range c.Edit {
		m, member := r.Member(e.Key)
		claim(false, "device", e.Key)
		only(e.Via != wire.Key{}, false, "device", e.Via)
		only(e.Via != wire.Key{}, true, "gateway", e.Key)
		only(e.Expires != 0, true, "expiry", e.Key)
		only(e.Owner != nil, true, "owner", e.Key)
		only(len(e.Leave)+len(e.Join) > 0, len(e.Leave) > 0, "networks", e.Key)
		if carries := member && len(m.Routes) > 0; len(e.DropRoutes)+len(e.AddRoutes) > 0 || carries && len(e.Join) > 0 {
			place := r.routing(e.Key)
			route(place.Key, slices.Concat(place.Networks, e.Join), slices.Concat(place.Routes, e.AddRoutes, e.DropRoutes))
		}
		only(len(e.AddRoutes) > 0, true, "networks", e.Key)
		if e.Standby != nil {
			claim(true, "device", e.Standby.Gateway)
			claim(true, "device", e.Key)
		}
		for _, tag := range slices.Concat(e.Untag, e.Tag) {
			claim(slices.Contains(e.Untag, tag), "tag", e.Key, tag)
		}
	}
	for _, key := range c.Revoked() {
		claim(true, "delegate", key)
	}
	for _, key := range slices.Concat(c.AddVouchers, HubKeys(c.AddHubs)) {
		claim(false, "device", key)
	}
	for _, key := range slices.Concat(c.DropHubs, HubKeys(c.AddHubs)) {
		claim(true, "hub", key)
	}
	only(len(c.AddHubs) > 0, 2*len(r.Hubs()) > MaxHubs, "room for hubs")
	only(len(c.AddVouchers)+len(c.DropVouchers) > 0 || c.M != nil, true, "vouchers")
	only(len(c.AddAdmins)+len(c.DropAdmins) > 0 || c.Quorum != nil, true, "admins")
	only(c.Lease != 0, true, "lease")
	only(c.Quarantine != nil, true, "quarantine")
	only(c.Panel != nil, true, "panel")
	only(c.Suffix != "", true, "suffix")
	return all
}
