package roster

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A gateway and its standby are a pair. The subnets and phones stay the gateway's, so rules, names and aliases
// mean the same whichever of the two carries them. When the gateway is removed, the standby is promoted to its role.

// A Pairing makes the member of an edit a standby. The edit's AddRoutes then name routes of the gateway.
// With DropRoutes in their place, it says that the edit retires the standby, and withdraws no subnet.
type Pairing struct {
	Gateway wire.Key `cbor:"1,keyasint"`
	// Shared replaces the gateway's.
	Shared []netip.Addr `cbor:"2,keyasint,omitempty"`
}

// Standby finds the member that may carry a gateway's subnets and phones in its place.
func (r *Roster) Standby(gateway wire.Key) (*Member, bool) {
	p := r.pairs[gateway]
	return p.standby, p.inForce
}

// Partner finds the other member of a device's pair.
func (r *Roster) Partner(key wire.Key) (*Member, bool) {
	if m, ok := r.Member(key); ok && r.Principal(m) != m {
		return r.Principal(m), true
	}
	return r.Standby(key)
}

// Principal returns the member whose subnets and phones m carries: a standby's gateway, or else m itself.
func (r *Roster) Principal(m *Member) *Member {
	if m.IsStandby() && r.pairs[m.StandsBy].inForce {
		m, _ = r.Member(m.StandsBy)
	}
	return m
}

// Promoted reports whether a member has its routes from one of the latest removed devices, as that one's standby.
func (r *Roster) Promoted(key wire.Key) bool {
	return slices.ContainsFunc(r.settings.Places, func(p *Place) bool { return p.Promoted == key })
}

// PromotedFrom finds the member that has a removed gateway's routes, if they passed to it from standby to standby.
func (r *Roster) PromotedFrom(gateway wire.Key) (*Member, bool) {
	for {
		place, _ := r.Place(gateway)
		if place.Promoted == (wire.Key{}) {
			return nil, false
		}
		if heir, ok := r.Member(place.Promoted); ok {
			return heir, true
		}
		gateway = place.Promoted
	}
}

// StandsBySince returns the gateway that a member stands by for, or did until a promotion that an earlier roster lacks.
func (r *Roster) StandsBySince(earlier *Roster, m *Member) (gateway wire.Key, ok bool) {
	if m.IsStandby() {
		return m.StandsBy, true
	}
	for _, p := range slices.Backward(r.settings.Places) {
		if p.Promoted == m.Key && !earlier.isRemoved(p.Key) {
			return p.Key, true
		}
	}
	return wire.Key{}, false
}

// IsStandby reports whether the log names a gateway that m stands by for.
func (m *Member) IsStandby() bool { return m.StandsBy != wire.Key{} }

// Routing reports whether one of m's routes holds an address.
func (m *Member) Routing(address netip.Addr) bool {
	return slices.ContainsFunc(m.Routes, func(route netip.Prefix) bool { return route.Contains(address) })
}

// A pair is in force while both are members that no network or tag tells apart. So a promotion changes nobody's access.
type pair struct {
	standby *Member
	inForce bool
}

func (r *Roster) pairOf(standby *Member) pair {
	gateway, ok := r.Member(standby.StandsBy)
	return pair{standby, ok && alike(gateway, standby)}
}

func alike(a, b *Member) bool {
	same := func(x, y []string) bool { return len(x) == len(y) && len(amend(x, y, nil)) == 0 }
	return a.Networks[0] == b.Networks[0] && same(a.Networks, b.Networks) && same(a.Tags, b.Tags)
}

// followPairs keeps the pairs in step with a member that has become next, or with none has been removed.
func (d *draft) followPairs(old *Member, next ...*Member) {
	own, hasStandby := d.pairs[old.Key]
	standsBy := len(next) > 0 && next[0].IsStandby()
	if !hasStandby && !standsBy && !old.IsStandby() {
		return
	}
	pairs := map[wire.Key]pair{}
	maps.Copy(pairs, d.pairs)
	delete(pairs, old.StandsBy)
	if hasStandby {
		pairs[old.Key] = d.pairOf(own.standby)
	}
	if standsBy {
		pairs[next[0].StandsBy] = d.pairOf(next[0])
	}
	d.pairs = pairs
}

// reportUnlike names the pairs that a change has left out of force. The change stands, since it may take something away.
func (d *draft) reportUnlike(before map[wire.Key]pair, c *Change) {
	if len(c.Edit)+len(c.Add) == 0 {
		return
	}
	var unlike []wire.Key
	for key, p := range d.pairs {
		if !p.inForce {
			unlike = append(unlike, key)
		}
	}
	slices.SortFunc(unlike, wire.Key.Compare)
	for _, key := range unlike {
		was, paired := before[key]
		gateway, member := d.Member(key)
		if now := d.pairs[key]; member && (was.inForce || !paired) {
			d.report("device "+now.standby.Name, fmt.Errorf("%w: it stands by for %s only while both have the same home network, other networks and tags; "+
				"'qmesh edit' can change both at once", ErrInvalid, gateway.Name))
		}
	}
}

// pair makes m, which has been edited otherwise, the standby of the gateway that has some routes.
func (d *draft) pair(old *Member, m Member, p Pairing, routes []netip.Prefix) error {
	gateway, ok := d.Member(p.Gateway)
	rival, taken := d.pairs[p.Gateway]
	switch {
	case !ok:
		return fmt.Errorf("%w: the standby's gateway", ErrNotMember)
	case len(amend(routes, gateway.Routes, nil)) > 0:
		return fmt.Errorf("%w: %s does not route %s", ErrInvalid, gateway.Name, amend(routes, gateway.Routes, nil)[0])
	case m.Phone() || len(old.Routes)+len(d.Phones(m.Key)) > 0:
		return fmt.Errorf("%w: a standby runs qmesh, and has no routes or phones of its own", ErrInvalid)
	case taken && rival.standby.Key != m.Key:
		return fmt.Errorf("%w: %s stands by for %s already", ErrTaken, rival.standby.Name, gateway.Name)
	}
	sharing := *gateway
	sharing.Shared = p.Shared
	if err := d.checkShared(&sharing); err != nil {
		return err
	}
	m.StandsBy = gateway.Key
	d.put(gateway, &sharing)
	d.put(old, &m)
	d.beginEra(gateway.Key) // the standby may bring the dates of another pair
	return nil
}

// checkShared wants an address in a routed subnet, where each machine can prove its LAN. From MergeFormat on, others may be on any LAN, for phones.
func (d *draft) checkShared(m *Member) error {
	if len(m.Shared) == 0 || len(m.Shared) > MaxRoutes {
		return fmt.Errorf("%w: a gateway shares 1 to %d addresses with its standby", ErrInvalid, MaxRoutes)
	}
	for i, address := range m.Shared {
		host := m.Routing(address.Prev()) && m.Routing(address) && m.Routing(address.Next())
		if !m.Routing(address) && d.sharesUnrouted(m, m.Shared) {
			host = address.Is4() && address.IsGlobalUnicast() && !slices.ContainsFunc(d.Pools(), func(p Pool) bool { return p.Range.Contains(address) })
		}
		if !host || slices.Contains(m.Shared[:i], address) {
			return fmt.Errorf("%w: the shared address %s is listed twice, or is no machine's in a subnet that %s routes", ErrInvalid, address, m.Name)
		}
	}
	return nil
}

func (d *draft) sharesUnrouted(m *Member, shared []netip.Addr) bool {
	return d.Format() >= MergeFormat && slices.ContainsFunc(shared, m.Routing)
}

// keptShared returns the shared addresses that m keeps of those that went with some routes.
func (d *draft) keptShared(m *Member, shared []netip.Addr, routes []netip.Prefix) []netip.Addr {
	former := Member{Routes: routes}
	return lists.Filter(shared, func(address netip.Addr) bool {
		return m.Routing(address) || !former.Routing(address) && d.sharesUnrouted(m, shared)
	})
}

// setStandsBy changes whom the standby of a gateway stands by for, if it has one. The zero key ends its role.
func (d *draft) setStandsBy(gateway, next wire.Key) {
	if p, ok := d.pairs[gateway]; ok {
		m := *p.standby
		m.StandsBy = next
		d.put(p.standby, &m)
	}
}

// promote gives a member the routes, phones and shared addresses of a removed gateway, whose replacement will stand by for it.
func (d *draft) promote(heir *Member, place Place) {
	d.giveRoutes(heir, place.Routes, place.Shared)
	place.Routes, place.Shared, place.StandsBy, place.Promoted = nil, nil, heir.Key, heir.Key
	d.keepPlace(place)
	d.handOn(succession{gateways: heirs{place.Key: heir.Key}})
}

func (d *draft) giveRoutes(heir *Member, routes []netip.Prefix, shared []netip.Addr) {
	m := *heir
	m.StandsBy, m.Routes = wire.Key{}, amend(m.Routes, nil, d.stillFree(routes, heir))
	m.Shared = d.keptShared(&m, shared, routes)
	d.put(heir, &m)
}

func (e *MemberEdit) retires() bool {
	return e.Standby != nil && len(e.DropRoutes) > 0 && len(e.AddRoutes) == 0
}

// retire ends a device's part as a gateway's standby, also if a concurrent change has removed either of them.
func (d *draft) retire(key, gateway wire.Key) error {
	old, member := d.Member(key)
	if !member {
		if place, known := d.Place(key); known {
			place.StandsBy = wire.Key{}
			d.keepPlace(place)
		}
		return nil
	}
	s := d.succession()
	for ; gateway != (wire.Key{}); gateway = s.devices[gateway] {
		if place, _ := d.Place(gateway); s.gateways.of(place.Promoted) == key && s.devices.of(gateway) != key {
			return d.demote(old, place, s.devices.of(gateway))
		}
	}
	m := *old
	m.StandsBy = wire.Key{}
	d.put(old, &m)
	return nil
}

// demote undoes the promotion of a member to a place. The routes and phones pass to the last holder of that place.
func (d *draft) demote(old *Member, place Place, holder wire.Key) error {
	m := *old
	m.Routes, m.Shared = nil, nil
	d.setStandsBy(old.Key, wire.Key{})
	d.put(old, &m)
	place.Promoted = wire.Key{}
	d.keepPlace(place)
	heir, member := d.Member(holder)
	if member && heir.Phone() {
		holder, member = place.Key, false
	}
	d.handOn(succession{gateways: heirs{old.Key: holder}})
	if member {
		heir, _ = d.Member(holder) // whose era may have changed
		d.giveRoutes(heir, old.Routes, old.Shared)
	} else if vacant, known := d.Place(holder); known && vacant.Successor == (wire.Key{}) {
		vacant.Routes, vacant.Shared, vacant.StandsBy = old.Routes, old.Shared, wire.Key{}
		d.keepPlace(vacant)
	}
	var closed error
	for _, route := range old.Routes {
		if v := old.Vacate(route); !slices.ContainsFunc(d.routers, v.FilledBy) {
			v.Gateway = holder
			d.setVacancy(v)
			closed = fmt.Errorf("%w: the gateway that it stood by for, so %s is closed until it is reassigned", ErrRemoved, route)
		}
	}
	return closed
}

// inheritPair gives a replacement the part that its place had in a pair.
func (d *draft) inheritPair(heir *Member, place Place) {
	m, partner := *heir, d.succession().gateways.of(place.StandsBy)
	vacated, _ := d.Place(partner)
	gateway, stays := d.Member(partner)
	_, taken := d.pairs[partner]
	switch {
	case m.Phone():
	case len(place.Shared) > 0:
		m.Shared = d.keptShared(&m, place.Shared, place.Routes)
		d.put(heir, &m)
		d.setStandsBy(place.Key, m.Key)
	case len(vacated.Routes) == 0 || len(m.Routes) > 0 || taken:
	case stays:
		m.StandsBy = gateway.Key
		d.put(heir, &m)
	default: // both were removed, and the first to be replaced leads
		d.promote(heir, vacated)
	}
}
