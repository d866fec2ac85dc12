package roster

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/base/wire"
)

// checkNewKeys says why a device's keys cannot join.
func (d *draft) checkNewKeys(m *Member) error {
	if d.replaying && !d.Has(m.Key) {
		return nil
	}
	_, tunnelTaken := d.ByTunnel(m.Tunnel)
	switch {
	case d.isRemoved(m.Key):
		return fmt.Errorf("%w: a removed key never returns; join again with new keys", ErrRemoved)
	case d.Format() >= 2 && d.isRemoved(PhoneKey(m.Tunnel)):
		return fmt.Errorf("%w: this is the WireGuard key of a removed device; join again with new keys", ErrRemoved)
	case d.Has(m.Key), tunnelTaken:
		return fmt.Errorf("%w: a member already has this key", ErrTaken)
	case d.Len() >= MaxMembers:
		return fmt.Errorf("%w: more than %d members", ErrLimit, MaxMembers)
	case d.Format() >= TreeFormat && d.crowded(m.Key):
		return fmt.Errorf("%w: %d members' keys begin as this one does; join again with new keys", ErrLimit, maxAlike)
	}
	return nil
}

func (d *draft) add(m Member) error {
	if err := d.checkNewKeys(&m); err != nil {
		return err
	}
	m.StandsBy, m.Shared, m.Dials, m.Era = wire.Key{}, nil, d.firstDials(m.Via), 0
	if err := d.admit(&m); err != nil {
		return err
	}
	m.Expires = Expiry(0).after(m.Expires)
	var err error
	if m.Addr, err = d.allocate(m.Networks[0]); err != nil {
		return err
	}
	wanted := m.Name
	for n := 2; !d.replaying && d.hasName(m.Name); n++ {
		tail := fmt.Sprintf("-%d", n)
		m.Name = wanted[:min(len(wanted), MaxName-len(tail))] + tail
	}
	d.put(&m, &m)
	if m.Name != wanted {
		return fmt.Errorf("%w: another device has this name, so this one would be %s", ErrTaken, m.Name)
	}
	return d.checkGateway(m.Via)
}

func (d *draft) hasName(name string) bool {
	_, taken := d.ByName(name)
	return taken
}

// admit checks a new or edited member against the roster, and creates its networks.
func (d *draft) admit(m *Member) error {
	if err := m.check(); err != nil {
		return err
	}
	// A phone outlives its gateway, so the gateway's removal may land before or after a change to the phone.
	orphan := d.Format() >= 2 && d.isRemoved(m.Via)
	if gateway, ok := d.Member(m.Via); m.Phone() && !orphan && (!ok || gateway.Phone()) {
		return fmt.Errorf("%w: the phone's gateway", ErrNotMember)
	} else if ok && gateway.IsStandby() {
		return fmt.Errorf("%w: %s is a standby, so put the phone behind %s", ErrInvalid, gateway.Name, d.Label(gateway.StandsBy))
	}
	for _, route := range m.Routes {
		if err := d.checkFree(route, func(o *Member) bool { return o.Key != m.Key && o.Shares(m) }); err != nil {
			return err
		}
	}
	return d.createNetworks(m.Networks...)
}

func (d *draft) edit(edit MemberEdit) error {
	old, ok := d.Member(edit.Key)
	if !ok {
		return d.release(edit)
	}
	m := *old
	m.Networks = amend(m.Networks, edit.Leave, edit.Join)
	m.Tags = amend(m.Tags, edit.Untag, edit.Tag)
	m.Routes = amend(m.Routes, edit.DropRoutes, edit.ownRoutes())
	m.Shared = d.keptShared(&m, old.Shared, old.Routes)
	if len(edit.DropRoutes) > 0 {
		m.StandsBy = wire.Key{}
	}
	m.Via, m.Expires = cmp.Or(edit.Via, m.Via), m.Expires.after(edit.Expires)
	if edit.Via != (wire.Key{}) {
		m.Dials = d.firstDials(edit.Via)
	}
	m.Owner = edit.ownerAfter(m.Owner)
	if err := d.admit(&m); err != nil {
		return err
	}
	if edit.Standby != nil && len(edit.AddRoutes) > 0 {
		return d.pair(old, m, *edit.Standby, edit.AddRoutes)
	}
	if d.put(old, &m); len(m.Routes) == 0 {
		d.setStandsBy(m.Key, wire.Key{})
	}
	return nil
}

// ownRoutes returns the routes that an edit gives the member itself.
func (e *MemberEdit) ownRoutes() []netip.Prefix {
	if e.Standby != nil {
		return nil
	}
	return e.AddRoutes
}

// amend returns a list without some values and then with others. It takes linear time, since a proposer chooses the lists.
func amend[T comparable](have, drop, add []T) []T {
	set := make(map[T]bool)
	for _, v := range drop {
		set[v] = true
	}
	have = slices.DeleteFunc(slices.Clone(have), func(v T) bool { return set[v] })
	if len(add) == 0 {
		return have
	}
	clear(set)
	for _, v := range have {
		set[v] = true
	}
	for _, v := range add {
		if !set[v] {
			set[v], have = true, append(have, v)
		}
	}
	return have
}

// remove bars a key even if it is no member, because its addition may be waiting.
func (d *draft) remove(key wire.Key) error {
	if d.isRemoved(key) {
		return ErrRemoved
	}
	gone := Removed{Key: key}
	if m, ok := d.Member(key); ok {
		gone.Name = m.Name
		place, _ := d.Place(key)
		if d.Format() >= 2 {
			d.keepPlace(place)
		}
		standby, paired := d.Standby(key)
		if d.put(m); paired {
			d.promote(standby, place)
		}
		if d.Format() >= 2 && !m.Phone() {
			d.bar(Removed{Key: PhoneKey(m.Tunnel), Name: tunnelPrefix + m.Name})
		}
	}
	d.bar(gone)
	if _, listed := d.Hub(key); listed {
		d.dropHubs(key)
	}
	if d.authority.IsVoucher(key) {
		return d.setVouchers(amend(d.authority.Vouchers, []wire.Key{key}, nil))
	}
	return nil
}
