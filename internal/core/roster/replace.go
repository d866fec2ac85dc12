package roster

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/base/wire"
)

// MaxPlaces is how many of the latest removed devices can be replaced.
const MaxPlaces = 256

// A Place is what a removed device had. Format 2 keeps it for a replacement.
type Place struct {
	Key      wire.Key       `cbor:"1,keyasint"`
	Networks []string       `cbor:"2,keyasint,omitempty"`
	Tags     []string       `cbor:"3,keyasint,omitempty"`
	Routes   []netip.Prefix `cbor:"4,keyasint,omitempty"`
	Via      wire.Key       `cbor:"5,keyasint,omitzero"`
	Voucher  bool           `cbor:"6,keyasint,omitempty"`
	// Successor is the device that has taken the place, which then holds nothing else.
	Successor wire.Key `cbor:"7,keyasint,omitzero"`
	Expires   Expiry   `cbor:"8,keyasint,omitempty" json:",omitempty"`
}

// Place returns what a member has, or what one of the latest removed devices had.
func (r *Roster) Place(key wire.Key) (Place, bool) {
	if m, ok := r.Member(key); ok {
		return Place{Key: key, Networks: m.Networks, Tags: m.Tags, Routes: m.Routes, Via: m.Via, Expires: m.Expires, Voucher: r.Authority().IsVoucher(key)}, true
	}
	if i := slices.IndexFunc(r.settings.Places, func(p *Place) bool { return p.Key == key }); i >= 0 {
		return *r.settings.Places[i], true
	}
	return Place{}, false
}

func (d *draft) keepPlace(place Place) {
	all := slices.DeleteFunc(slices.Clone(d.settings.Places), func(p *Place) bool { return p.Key == place.Key })
	d.settings.Places = append(all[max(0, len(all)+1-MaxPlaces):], &place)
}

// editPlace lets a change that was concurrent with a removal count for the replacement.
func (d *draft) editPlace(e MemberEdit) {
	if p, ok := d.Place(e.Key); ok {
		p.Networks, p.Tags = amend(p.Networks, append(slices.Clip(e.Leave), Nowhere), e.Join), amend(p.Tags, e.Untag, e.Tag)
		p.Routes, p.Via = amend(p.Routes, e.DropRoutes, e.AddRoutes), cmp.Or(e.Via, p.Via)
		p.Expires = p.Expires.after(e.Expires)
		if len(p.Networks) <= MaxMemberNetworks && len(p.Tags) <= MaxTags && len(p.Routes) <= MaxRoutes {
			d.keepPlace(p)
		}
	}
}

// replace adds m in the place of a removed device.
func (d *draft) replace(old wire.Key, m Member) error {
	place, ok := d.Place(old)
	switch {
	case !ok || !removedByKey.has(&d.removed, old):
		return fmt.Errorf("%w: the log keeps what the last %d removed devices had, and %s is not among them", ErrInvalid, MaxPlaces, d.Label(old))
	case place.Successor != wire.Key{}:
		return fmt.Errorf("%w: %s has taken the place of %s already", ErrTaken, d.Label(place.Successor), d.Label(old))
	case m.Phone() && len(place.Routes)+len(d.Phones(old)) > 0:
		return fmt.Errorf("%w: a phone cannot take over routes or phones", ErrInvalid)
	}
	m.Networks, m.Tags = amend(place.Networks, nil, m.Networks), amend(place.Tags, nil, m.Tags)
	m.Expires = cmp.Or(place.Expires, m.Expires)
	if len(m.Networks) == 0 {
		m.Networks = []string{Nowhere}
	}
	reassigned := func(route netip.Prefix) bool { return d.checkFree(route, m.Shares) != nil }
	m.Routes = amend(slices.DeleteFunc(slices.Clone(place.Routes), reassigned), nil, m.Routes)
	before := d.Len()
	err := d.add(m)
	if d.Len() == before {
		return err
	}
	d.keepPlace(Place{Key: old, Successor: m.Key})
	for _, phone := range d.Phones(old) {
		moved := *phone
		moved.Via = m.Key
		d.put(phone, &moved)
	}
	d.settings.Networks, d.settings.Precedents = slices.Clone(d.settings.Networks), slices.Clone(d.settings.Precedents)
	heirs := succession{old: m.Key}
	for i := range d.settings.Networks {
		d.settings.Networks[i].Rules = heirs.rules(d.settings.Networks[i].Rules)
	}
	for i, p := range d.settings.Precedents {
		d.settings.Precedents[i] = heirs.change(p)
	}
	return err
}

// compareGateways orders devices by the first holders of their places, which no replacement changes.
func (d *draft) compareGateways(a, b wire.Key) int { return d.firstHolder(a).Compare(d.firstHolder(b)) }

func (d *draft) firstHolder(key wire.Key) wire.Key {
	for _, p := range slices.Backward(d.settings.Places) {
		if p.Successor == key {
			key = p.Key
		}
	}
	return key
}

// A succession maps replaced devices to their successors.
type succession map[wire.Key]wire.Key

// forward returns a stamped change as it applies to the successors of the devices that it names.
func (d *draft) forward(c *Change) *Change {
	heirs := succession{}
	for _, p := range d.settings.Places {
		if p.Successor != (wire.Key{}) {
			heirs[p.Key] = p.Successor
		}
	}
	if len(heirs) == 0 {
		return c
	}
	return heirs.change(c)
}

func (s succession) heir(key wire.Key) wire.Key {
	for s[key] != (wire.Key{}) { // a removed key is never added, so there is no cycle
		key = s[key]
	}
	return key
}

// change leaves a removal alone: that is of a key, not of a place.
func (s succession) change(c *Change) *Change {
	next := *c
	next.Networks, next.Edit, next.Add = slices.Clone(c.Networks), slices.Clone(c.Edit), slices.Clone(c.Add)
	for i := range next.Networks {
		e := &next.Networks[i]
		e.Allow, e.Revoke, e.Keep = s.rules(e.Allow), s.rules(e.Revoke), s.rules(e.Keep)
	}
	for i := range next.Edit {
		e := &next.Edit[i]
		e.Key, e.Via = s.heir(e.Key), s.heir(e.Via)
	}
	for i := range next.Add {
		next.Add[i].Via = s.heir(next.Add[i].Via)
	}
	return &next
}

// rules copies the rules only if one names a replaced device.
func (s succession) rules(rules []Rule) []Rule {
	if !slices.ContainsFunc(rules, func(r Rule) bool { return s[r.From.Device] != wire.Key{} || s[r.To.Device] != wire.Key{} }) {
		return rules
	}
	rules = slices.Clone(rules)
	for i := range rules {
		rules[i].From.Device, rules[i].To.Device = s.heir(rules[i].From.Device), s.heir(rules[i].To.Device)
	}
	return rules
}
