package roster

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// MaxPlaces is how many of the latest removed devices can be replaced.
const MaxPlaces = 256

// maxSuccessions is how many devices that have an heir MergeFormat keeps track of, besides those.
const maxSuccessions = 2048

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
	// StandsBy is the gateway that a replacement will stand by for.
	StandsBy wire.Key     `cbor:"9,keyasint,omitzero" json:",omitzero"`
	Shared   []netip.Addr `cbor:"10,keyasint,omitempty" json:",omitempty"`
	// Promoted is the standby that has taken the routes and phones, which a successor then does not get.
	Promoted wire.Key `cbor:"11,keyasint,omitzero" json:",omitzero"`
	Owner    string   `cbor:"12,keyasint,omitempty" json:",omitempty"`
	// Delegated means that a delegate chose the successor. What the admins grant the old device does not pass to it.
	Delegated bool `cbor:"13,keyasint,omitempty" json:",omitempty"`
	// Reassigned, from MergeFormat on, means that the replacement named its successor's owner.
	Reassigned bool `cbor:"14,keyasint,omitempty" json:",omitempty"`

	// serial orders the places in TreeFormat.
	serial uint64
}

func (r *Roster) placeOf(m *Member) Place {
	return Place{
		Key: m.Key, Networks: m.Networks, Tags: m.Tags, Routes: m.Routes, Via: m.Via, Expires: m.Expires,
		Voucher: r.Authority().IsVoucher(m.Key), StandsBy: m.StandsBy, Shared: m.Shared, Owner: m.Owner,
	}
}

// Place returns what a member has, or what one of the latest removed devices had.
func (r *Roster) Place(key wire.Key) (Place, bool) {
	if m, ok := r.Member(key); ok {
		return r.placeOf(m), true
	}
	if i := slices.IndexFunc(r.settings.Places, func(p *Place) bool { return p.Key == key }); i >= 0 {
		p := *r.settings.Places[i]
		p.serial = 0
		return p, true
	}
	return Place{}, false
}

func (d *draft) keepPlace(place Place) {
	all, same := d.settings.Places, func(p *Place) bool { return p.Key == place.Key }
	if !d.ownsPlaces || slices.ContainsFunc(all, same) {
		all, d.ownsPlaces = slices.DeleteFunc(slices.Clone(all), same), true
	}
	alike, room := func(*Place) bool { return true }, MaxPlaces
	if d.mergesExactly() {
		inherited := place.hasHeir()
		if alike = func(p *Place) bool { return p.hasHeir() == inherited }; inherited {
			room = maxSuccessions
		}
	}
	if lists.Count(all, alike) >= room {
		oldest := slices.IndexFunc(all, alike)
		if d.keepClosed(all[oldest]); oldest == 0 {
			all = all[1:]
		} else {
			all = slices.Concat(all[:oldest], all[oldest+1:])
		}
	}
	all = append(all, &place)
	d.settings.Places = all
}

func (p *Place) hasHeir() bool { return p.Promoted != wire.Key{} || p.Successor != wire.Key{} }

// editPlace lets a change that was concurrent with a removal count for the replacement.
func (d *draft) editPlace(e MemberEdit) {
	if p, ok := d.Place(e.Key); ok {
		p.Networks, p.Tags = amend(p.Networks, append(slices.Clip(e.Leave), Nowhere), e.Join), amend(p.Tags, e.Untag, e.Tag)
		p.Routes, p.Via = amend(p.Routes, e.DropRoutes, e.ownRoutes()), cmp.Or(e.Via, p.Via)
		if len(e.DropRoutes) > 0 {
			p.StandsBy = wire.Key{}
		}
		p.Expires, p.Owner = p.Expires.after(e.Expires), e.ownerAfter(p.Owner)
		if len(p.Networks) <= MaxMemberNetworks && len(p.Tags) <= MaxTags && len(p.Routes) <= MaxRoutes && CheckOwner(p.Owner) == nil {
			d.keepPlace(p)
			d.closeGiven(p, e.ownRoutes())
		}
	}
}

// replace adds m in the place of a removed device.
func (d *draft) replace(old wire.Key, m Member, delegated bool) error {
	place, ok := d.Place(old)
	switch {
	case !ok || !d.isRemoved(old):
		return fmt.Errorf("%w: the log keeps what the last %d removed devices had, and %s is not among them", ErrInvalid, MaxPlaces, d.Label(old))
	case place.Successor != wire.Key{}:
		return fmt.Errorf("%w: %s has taken the place of %s already", ErrTaken, d.Label(place.Successor), d.Label(old))
	case m.Phone() && len(place.Routes)+len(d.Phones(old)) > 0:
		return fmt.Errorf("%w: a phone cannot take over routes or phones", ErrInvalid)
	}
	if d.mergesExactly() {
		place.Networks = amend(place.Networks, []string{Nowhere}, nil)
	}
	reassigned := d.mergesExactly() && m.Owner != ""
	m.Networks, m.Tags = amend(place.Networks, nil, m.Networks), amend(place.Tags, nil, m.Tags)
	m.Expires, m.Owner = cmp.Or(place.Expires, m.Expires), cmp.Or(m.Owner, place.Owner)
	if len(m.Networks) == 0 {
		m.Networks = []string{Nowhere}
	}
	m.Routes = amend(d.stillFree(place.Routes, &m), nil, m.Routes)
	before := d.Len()
	err := d.add(m)
	if d.Len() == before {
		return err
	}
	d.keepPlace(Place{Key: old, Successor: m.Key, Promoted: place.Promoted, Delegated: delegated, Reassigned: reassigned})
	d.handOn(succession{devices: heirs{old: m.Key}, gateways: heirs{old: m.Key}})
	heir, _ := d.Member(m.Key)
	d.inheritPair(heir, place)
	return err
}

// stillFree returns those of a removed gateway's routes that no gateway in its heir's networks has taken.
func (d *draft) stillFree(routes []netip.Prefix, heir *Member) []netip.Prefix {
	return slices.DeleteFunc(slices.Clone(routes), func(route netip.Prefix) bool { return d.checkFree(route, heir.Shares) != nil })
}

// handOn moves phones and rules to their heirs.
func (d *draft) handOn(s succession) {
	for old, heir := range s.gateways {
		phones := d.Phones(old)
		if len(phones) > 0 {
			d.beginEra(heir)
		}
		for _, phone := range phones {
			moved := *phone
			moved.Via, moved.Dials = heir, d.laterDials(phone.Dials, heir)
			d.put(phone, &moved)
		}
	}
	for name := range d.NamingDevices() {
		d.edited[name], _ = d.Network(name)
	}
	for name, n := range d.edited {
		n.Rules = s.rules(n.Rules)
		d.edited[name] = n
	}
	d.settings.Precedents = slices.Clone(d.settings.Precedents)
	for i, p := range d.settings.Precedents {
		d.settings.Precedents[i] = s.change(p)
	}
}

// compareGateways orders devices by the first holders of their places, which no replacement changes.
func (d *draft) compareGateways(a, b wire.Key) int { return d.firstHolder(a).Compare(d.firstHolder(b)) }

func (d *draft) firstHolder(key wire.Key) wire.Key {
	for _, p := range slices.Backward(d.settings.Places) {
		if p.Successor == key || p.Promoted == key {
			key = p.Key
		}
	}
	return key
}

// A succession says who has taken over from removed devices: as devices, and as the gateways of subnets and phones.
// The two differ where a standby has been promoted.
type succession struct {
	devices, gateways heirs
	// retiresAsRoutes takes a standby's retirement for a withdrawal of routes, as the formats before MergeFormat do.
	retiresAsRoutes bool
}

type heirs map[wire.Key]wire.Key

func (h heirs) of(key wire.Key) wire.Key {
	for h[key] != (wire.Key{}) { // an heir is a member when it inherits, and a removed key is never added, so there is no cycle
		key = h[key]
	}
	return key
}

func (r *Roster) succession() succession {
	s := succession{heirs{}, heirs{}, !r.mergesExactly()}
	for _, p := range r.settings.Places {
		if heir := cmp.Or(p.Promoted, p.Successor); heir != (wire.Key{}) && !p.Delegated {
			s.devices[p.Key], s.gateways[p.Key] = p.Successor, heir
		}
	}
	return s
}

// Forward returns a change as it applies to the successors of the devices that it names. One with no revision stays as it is.
func (r *Roster) Forward(c *Change) *Change {
	if len(r.settings.Places) == 0 || c.Seen == 0 {
		return c
	}
	next := *c
	var stale []MemberEdit
	next.Edit, stale = r.splitStaleOwners(c.Edit)
	if s := r.succession(); len(s.gateways) > 0 {
		next = *s.change(&next)
	}
	if r.mergesExactly() {
		next.Edit = r.restrictSuccessors(next.Edit)
	}
	next.Edit = append(next.Edit, stale...)
	return &next
}

// Meant is Forward as MergeFormat does it, in any format. It is for tools.
func (r *Roster) Meant(c *Change) *Change {
	exact := *r
	exact.trial = true
	return exact.Forward(c)
}

// restrictSuccessors moves what some edits take from a device, and its owner, to the successor that a delegate chose. The grants stay behind.
func (r *Roster) restrictSuccessors(edits []MemberEdit) (all []MemberEdit) {
	for _, e := range edits {
		if r.Has(e.Key) || r.Holder(e.Key) == e.Key {
			all = append(all, e)
			continue
		}
		heir, _ := r.Place(r.Holder(e.Key))
		taken := MemberEdit{Key: r.Holder(e.Key), Leave: amend(e.Leave, e.Join, nil), Untag: amend(e.Untag, e.Tag, nil), Owner: e.Owner}
		e.Leave, e.Untag, e.Owner = nil, nil, nil
		if e.Expires < cmp.Or(heir.Expires, Never) {
			taken.Expires, e.Expires = e.Expires, 0
		}
		all = append(all, slices.DeleteFunc([]MemberEdit{taken, e}, func(part MemberEdit) bool { return part.empty() })...)
	}
	return all
}

// change leaves a removal alone: that is of a key, not of a place.
func (s succession) change(c *Change) *Change {
	next := *c
	next.Networks, next.Edit, next.Add = slices.Clone(c.Networks), slices.Clone(c.Edit[:0]), slices.Clone(c.Add)
	for i := range next.Networks {
		e := &next.Networks[i]
		e.Allow, e.Revoke, e.Keep = s.rules(e.Allow), s.rules(e.Revoke), s.rules(e.Keep)
	}
	for _, e := range c.Edit {
		next.Edit = append(next.Edit, s.edit(e)...)
	}
	for i := range next.Add {
		next.Add[i].Via = s.gateways.of(next.Add[i].Via)
	}
	return &next
}

// edit returns two edits if one device has taken a gateway's routes, and another or none the rest of its place.
func (s succession) edit(e MemberEdit) []MemberEdit {
	router := s.gateways.of(e.Key)
	e.Key, e.Via = s.devices.of(e.Key), s.gateways.of(e.Via)
	if e.retires() && !s.retiresAsRoutes { // which concerns the device, and not whoever has the routes by now
		return []MemberEdit{e}
	}
	if e.Standby != nil {
		e.Standby = &Pairing{s.gateways.of(e.Standby.Gateway), e.Standby.Shared}
	}
	routes := MemberEdit{Key: router, DropRoutes: e.DropRoutes, AddRoutes: e.ownRoutes()}
	if router == e.Key || len(routes.DropRoutes)+len(routes.AddRoutes) == 0 {
		return []MemberEdit{e}
	}
	e.DropRoutes, e.AddRoutes = nil, nil
	if e.empty() {
		return []MemberEdit{routes}
	}
	return []MemberEdit{e, routes}
}

// device returns the heir of the device that a selector names. With a subnet, it names the gateway of those machines.
func (s succession) device(sel Selector) wire.Key {
	if sel.Subnet.IsValid() {
		return s.gateways.of(sel.Device)
	}
	return s.devices.of(sel.Device)
}

// rules copies the rules only if one names a device that has an heir.
func (s succession) rules(rules []Rule) []Rule {
	if !slices.ContainsFunc(rules, func(r Rule) bool { return s.device(r.From) != r.From.Device || s.device(r.To) != r.To.Device }) {
		return rules
	}
	rules = slices.Clone(rules)
	for i := range rules {
		rules[i].From.Device, rules[i].To.Device = s.device(rules[i].From), s.device(rules[i].To)
	}
	return rules
}

// Holder returns the device that has a key's place now: the last of its successors, whoever chose them, or else that key.
func (r *Roster) Holder(key wire.Key) wire.Key {
	for {
		place, _ := r.Place(key)
		if place.Successor == (wire.Key{}) {
			return key
		}
		key = place.Successor
	}
}

// Carrier returns the device that has a gateway's routes and phones now.
func (r *Roster) Carrier(gateway wire.Key) wire.Key {
	if r.Has(gateway) {
		return gateway
	}
	return r.succession().gateways.of(gateway)
}
