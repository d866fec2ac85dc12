package roster

import (
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A stock phone cannot update its settings, so the log keeps track of what they say: the gateway's key, and the addresses to tunnel.

// PhoneFormat is the first format that records the keys which a phone dials, and takes no route that phones would not tunnel.
const PhoneFormat = 6

// MaxDials bounds a phone's Dials.
const MaxDials = 8

// firstDials returns the Dials of a phone that is put behind a gateway. They are unknown if that gateway has been removed.
func (d *draft) firstDials(via wire.Key) []wire.TunnelKey {
	if gateway, ok := d.Member(via); ok && d.Format() >= PhoneFormat {
		return []wire.TunnelKey{gateway.Tunnel}
	}
	return nil
}

// laterDials returns a phone's Dials once an heir has taken its gateway's place. The phone need not change, but any settings
// that are made from then on name the heir's key. If there is no room, the key that it began with stays.
func (d *draft) laterDials(dials []wire.TunnelKey, heir wire.Key) []wire.TunnelKey {
	if len(dials) == 0 {
		return nil
	}
	dials = amend(dials, nil, d.firstDials(heir))
	return slices.Delete(dials, 1, 1+max(0, len(dials)-MaxDials))
}

// beginEra follows a gateway's taking of phones from another machine. The count of removals has risen since that one's era began.
func (d *draft) beginEra(gateway wire.Key) {
	if old, ok := d.Member(gateway); ok && d.Format() >= PhoneFormat {
		m := *old
		m.Era = d.Removals().Count
		d.put(old, &m)
	}
}

// DialledKeys returns the keys by which a gateway's phones may know it: those that they began with, and then the others,
// newest first. It reports false if the log cannot say, as for a phone that was enrolled before PhoneFormat.
func (r *Roster) DialledKeys(gateway wire.Key) (keys []wire.TunnelKey, complete bool) {
	phones := r.Phones(gateway)
	for _, phone := range phones {
		keys = append(keys, phone.Dials[:min(1, len(phone.Dials))]...)
	}
	complete = r.Format() >= PhoneFormat && len(keys) == len(phones)
	for age := 1; age < MaxDials; age++ {
		for _, phone := range phones {
			if age < len(phone.Dials) {
				keys = append(keys, phone.Dials[len(phone.Dials)-age])
			}
		}
	}
	return amend(nil, nil, keys), complete
}

// PrivateBlocks are in every phone's settings, besides the ranges and subnets that the mesh had when those were made.
var PrivateBlocks = []netip.Prefix{netip.MustParsePrefix("192.168.0.0/16"), netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("10.0.0.0/8")}

// named returns the subnets and ranges that a change spells out. A replacement can inherit others.
func (c *Change) named() (added []netip.Prefix) {
	for _, m := range c.Add {
		added = append(added, m.Routes...)
	}
	for _, e := range c.Edit {
		added = append(added, e.AddRoutes...)
	}
	for _, e := range c.Networks {
		added = append(added, e.Range)
	}
	return added
}

// Unlisted returns a later roster's subnets and ranges that a phone with settings made from r would send to in the clear.
func (r *Roster) Unlisted(later *Roster) []netip.Prefix {
	var held []netip.Prefix
	for _, m := range later.routers {
		held = append(held, m.Routes...)
	}
	for _, pool := range later.Pools() {
		held = append(held, pool.Range)
	}
	return r.unlisted(held)
}

func (r *Roster) unlisted(added []netip.Prefix) []netip.Prefix {
	var b netipx.IPSetBuilder
	for _, block := range PrivateBlocks {
		b.AddPrefix(block)
	}
	private, _ := b.IPSet() // all are valid
	if added = lists.Filter(added, func(p netip.Prefix) bool { return checkPrefix(p) == nil && !private.ContainsPrefix(p) }); len(added) == 0 {
		return nil
	}
	for _, pool := range r.Pools() {
		b.AddPrefix(pool.Range)
	}
	for _, h := range holdings(r.routers, r.Closed()) {
		b.AddPrefix(h.Subnet)
	}
	listed, _ := b.IPSet() // all are valid
	return slices.DeleteFunc(added, listed.ContainsPrefix)
}

// CheckPhones refuses a change that makes after, if a phone could then send to the mesh's addresses in the clear. Should the first phone
// come meanwhile, the log leaves out only what the change spells out. So a public subnet that would return unnamed is refused even with no phone.
func (r *Roster) CheckPhones(c *Change, after *Roster) error {
	unlisted := r.Unlisted(after)
	if inherited := lists.Without(unlisted, c.named()); len(inherited) > 0 {
		return fmt.Errorf("%w: this would bring back %s, which was released, and phones could send there unencrypted: "+
			"first run 'qmesh route remove' with the old gateway and that subnet", ErrInvalid, inherited[0])
	}
	if !r.hasPhones() {
		return nil
	}
	return errUnlisted(unlisted)
}

func (r *Roster) hasPhones() bool {
	return slices.ContainsFunc(r.phones[:], func(bucket []hint) bool { return len(bucket) > 0 })
}

func errUnlisted(unlisted []netip.Prefix) error {
	if len(unlisted) == 0 {
		return nil
	}
	return fmt.Errorf("%w: phones would send to %v unencrypted, since their settings cannot be updated: use addresses in %v",
		ErrInvalid, unlisted[:min(len(unlisted), MaxRoutes)], PrivateBlocks)
}

// withoutUnlisted returns a change without the subnets and ranges that phones would not tunnel. A tool that had not heard of the first phone could not check.
func (d *draft) withoutUnlisted(c *Change) *Change {
	if d.Format() < PhoneFormat || !d.hasPhones() {
		return c
	}
	unlisted := d.unlisted(c.named())
	if len(unlisted) == 0 {
		return c
	}
	refused := map[netip.Prefix]bool{}
	for _, p := range unlisted {
		refused[p] = true
	}
	isRefused := func(p netip.Prefix) bool { return refused[p] }
	rest, lost := *c, Change{}
	rest.Add, rest.Edit, rest.Networks = slices.Clone(c.Add), slices.Clone(c.Edit), slices.Clone(c.Networks)
	take := func(key wire.Key, routes *[]netip.Prefix) {
		if kept, taken := granted(*routes, isRefused); len(taken) > 0 {
			*routes, lost.Edit = kept, append(lost.Edit, MemberEdit{Key: key, AddRoutes: taken})
		}
	}
	for i, m := range rest.Add {
		take(m.Key, &rest.Add[i].Routes)
	}
	for i, e := range rest.Edit {
		take(e.Key, &rest.Edit[i].AddRoutes)
	}
	for i, e := range rest.Networks {
		if refused[e.Range] {
			rest.Networks[i].Range, lost.Networks = netip.Prefix{}, append(lost.Networks, NetworkEdit{Name: e.Name, Range: e.Range})
		}
	}
	d.note("addresses", lost, errUnlisted(unlisted))
	return &rest
}
