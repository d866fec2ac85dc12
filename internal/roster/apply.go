package roster

import (
	"cmp"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"

	"qmesh/internal/secret"
	"qmesh/internal/wire"
)

// Apply returns the roster after one entry's changes. It never fails: each
// part of a change that cannot take effect as written is skipped or settled the
// same way on every device, and is reported, so that a tool can refuse the
// proposal before anyone signs.
func (r *Roster) Apply(changes ...Change) (next *Roster, problems []error) {
	d := draft{Roster: new(*r), authority: *r.Authority()}
	d.settings.Pools = slices.Clone(d.settings.Pools)
	for i := range changes {
		d.apply(&changes[i], r.Authority())
	}
	d.settings.Authority = new(d.authority)
	d.dirty[SettingsPart] = !reflect.DeepEqual(&d.settings, &r.settings) // at once, where they share a slice
	for i, dirty := range d.dirty {
		if dirty {
			d.manifest[i] = d.hashPart(i)
		}
	}
	return d.Roster, d.problems
}

// A draft is a roster under change. It replaces slices that it shares with
// its parent, and never writes into them.
type draft struct {
	*Roster
	authority Authority
	dirty     [Parts]bool
	problems  []error
}

func (d *draft) report(subject string, err error) {
	if err != nil {
		d.problems = append(d.problems, fmt.Errorf("%s: %w", subject, err))
	}
}

func (d *draft) apply(c *Change, parent *Authority) {
	d.report("format", d.changeFormat(c.Format))
	for _, edit := range c.Networks {
		d.report(fmt.Sprintf("network %.70q", edit.Name), d.editNetwork(edit))
	}
	for _, key := range c.Remove {
		d.report("device "+key.Short(), d.remove(key))
	}
	for _, m := range c.Add {
		d.report(fmt.Sprintf("device %.70q", m.Name), d.add(m))
	}
	for _, edit := range c.Edit {
		d.report("device "+edit.Key.Short(), d.edit(edit))
	}
	d.report("vouchers", d.changeVouchers(c))
	d.report("admins", d.changeAdmins(c, parent))
	d.report("lease", d.changeLease(c.Lease))
	d.report("suffix", d.changeSuffix(c.Suffix))
	d.report("group secret", d.rotate(c.Secret))
}

func (d *draft) rotate(e *secret.Envelope) error {
	if e == nil {
		return nil
	}
	if err := e.Check(); err != nil {
		return err
	}
	d.settings.Rotations = secret.Rotate(d.settings.Rotations, *e)
	return nil
}

func (d *draft) changeSuffix(suffix string) error {
	if suffix == "" {
		return nil
	}
	if len(suffix) > 2*MaxName-1 { // leaves room for a device and a network in 253 bytes
		return fmt.Errorf("%w: longer than %d bytes", ErrLimit, 2*MaxName-1)
	}
	for label := range strings.SplitSeq(suffix, ".") {
		if err := CheckName(label); err != nil {
			return err
		}
	}
	d.settings.Suffix = suffix
	return nil
}

func (d *draft) editNetwork(edit NetworkEdit) error {
	if edit.Rules != nil {
		if err := checkRules(*edit.Rules); err != nil {
			return err
		}
	}
	if edit.Name != "" || edit.Rules != nil {
		if err := d.createNetworks(edit.Name); err != nil {
			return err
		}
	}
	if i, ok := d.networkIndex(edit.Name); ok && edit.Rules != nil {
		d.settings.Networks = slices.Clone(d.settings.Networks)
		d.settings.Networks[i].Rules = *edit.Rules
	}
	if edit.Range == (netip.Prefix{}) {
		return nil
	}
	if len(d.settings.Pools) >= MaxNetworks {
		return fmt.Errorf("%w: more than %d address ranges", ErrLimit, MaxNetworks)
	}
	if err := checkPrefix(edit.Range); err != nil {
		return err
	}
	if err := d.checkFree(edit.Range, func(*Member) bool { return true }); err != nil {
		return err
	}
	d.settings.Pools = append(d.settings.Pools, newPool(edit.Range, edit.Name))
	return nil
}

// checkFree refuses a subnet that overlaps a pool, or a route of a rival router.
func (d *draft) checkFree(subnet netip.Prefix, rival func(*Member) bool) error {
	for _, pool := range d.settings.Pools {
		if pool.Range.Overlaps(subnet) {
			return fmt.Errorf("%w: %s overlaps the overlay range %s", ErrTaken, subnet, pool.Range)
		}
	}
	for _, m := range d.routers {
		if rival(m) && slices.ContainsFunc(m.Routes, subnet.Overlaps) {
			return fmt.Errorf("%w: %s overlaps a route through %s", ErrTaken, subnet, m.Name)
		}
	}
	return nil
}

func (d *draft) createNetworks(names ...string) error {
	for _, name := range names {
		i, ok := d.networkIndex(name)
		if ok {
			continue
		}
		if err := CheckName(name); err != nil {
			return err
		}
		if len(d.settings.Networks) >= MaxNetworks {
			return fmt.Errorf("%w: more than %d networks", ErrLimit, MaxNetworks)
		}
		d.settings.Networks = slices.Insert(slices.Clip(d.settings.Networks), i, Network{Name: name})
	}
	return nil
}

// allocate takes an address from the network's newest pool, or else the organisation's.
func (d *draft) allocate(network string) (netip.Addr, error) {
	for _, owner := range []string{network, ""} {
		for i := len(d.settings.Pools) - 1; i >= 0; i-- {
			pool := &d.settings.Pools[i]
			if pool.Network != owner {
				continue
			}
			if !pool.Range.Contains(pool.Last.Next().Next()) {
				return netip.Addr{}, fmt.Errorf("%w: every address in %s is used; set a new range", ErrLimit, pool.Range)
			}
			pool.Last = pool.Last.Next()
			return pool.Last, nil
		}
	}
	if err := d.editNetwork(NetworkEdit{Range: DefaultRange}); err != nil {
		return netip.Addr{}, err
	}
	return d.allocate("")
}

func (d *draft) add(m Member) error {
	switch {
	case removedByKey.has(&d.removed, m.Key):
		return fmt.Errorf("%w: a removed key never returns; join again with new keys", ErrRemoved)
	case byKey.has(&d.members, m.Key), byTunnel.has(&d.tunnels, m.Tunnel):
		return fmt.Errorf("%w: a member already has this key", ErrTaken)
	case d.Len() >= MaxMembers:
		return fmt.Errorf("%w: more than %d members", ErrLimit, MaxMembers)
	}
	if err := d.admit(&m); err != nil {
		return err
	}
	var err error
	if m.Addr, err = d.allocate(m.Networks[0]); err != nil {
		return err
	}
	wanted := m.Name
	for n := 2; byName.has(&d.names, m.Name); n++ {
		tail := fmt.Sprintf("-%d", n)
		m.Name = wanted[:min(len(wanted), MaxName-len(tail))] + tail
	}
	d.put(&m, &m)
	if m.Name != wanted {
		return fmt.Errorf("%w: another device has this name, so this one would be %s", ErrTaken, m.Name)
	}
	return nil
}

// admit checks a new or edited member against the roster, and creates its networks.
func (d *draft) admit(m *Member) error {
	if err := m.check(); err != nil {
		return err
	}
	if gateway, ok := d.Member(m.Via); m.Phone() && (!ok || gateway.Phone()) {
		return fmt.Errorf("%w: the phone's gateway", ErrNotMember)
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
	m.Routes = amend(m.Routes, edit.DropRoutes, edit.AddRoutes)
	m.Via = cmp.Or(edit.Via, m.Via)
	if err := d.admit(&m); err != nil {
		return err
	}
	d.put(old, &m)
	return nil
}

func amend[T comparable](have, drop, add []T) []T {
	have = slices.DeleteFunc(slices.Clone(have), func(v T) bool { return slices.Contains(drop, v) })
	for _, v := range add {
		if !slices.Contains(have, v) {
			have = append(have, v)
		}
	}
	return have
}

// remove bars a key even if it is no member, because its addition may be waiting.
func (d *draft) remove(key wire.Key) error {
	if removedByKey.has(&d.removed, key) {
		return ErrRemoved
	}
	gone := Removed{Key: key}
	if m, ok := d.Member(key); ok {
		gone.Name = m.Name
		d.put(m)
	}
	removedByKey.set(&d.removed, key, gone)
	d.dirty[key[0]%shards] = true
	if d.authority.IsVoucher(key) {
		return d.setVouchers(amend(d.authority.Vouchers, []wire.Key{key}, nil))
	}
	return nil
}

// put files next, one member or none, under the keys of old.
func (d *draft) put(old *Member, next ...*Member) {
	d.followRoutes(old, next...)
	if len(old.Routes) > 0 {
		d.routers = amend(d.routers, []*Member{old}, nil)
	}
	if old.Phone() {
		byGateway.set(&d.phones, phoneOf(old))
	}
	for _, m := range next {
		m.seal()
		if m.Phone() {
			byGateway.set(&d.phones, phoneOf(m), m)
		}
		if len(m.Routes) > 0 {
			i, _ := slices.BinarySearchFunc(d.routers, m.Key, byKey.compare)
			d.routers = slices.Concat(d.routers[:i], next, d.routers[i:])
		}
	}
	byKey.set(&d.members, old.Key, next...)
	byName.set(&d.names, old.Name, next...)
	byAddr.set(&d.addrs, old.Addr, next...)
	byTunnel.set(&d.tunnels, old.Tunnel, next...)
	d.dirty[SettingsPart+1+old.Key[0]%shards] = true
}
