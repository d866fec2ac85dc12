package roster

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// ErrUndelegated refuses a delegate's change that its delegation does not cover.
const ErrUndelegated wire.Refusal = "not-delegated"

// MaxDelegatedDevices bounds the devices in one delegate's change.
const MaxDelegatedDevices = 100

// RequestLifetime is how long a delegate's change may wait for the agents' approvals.
const RequestLifetime = 15 * time.Minute

// A Warrant is a delegate's signature on a change.
type Warrant struct {
	_ struct{} `cbor:",toarray"`
	// Key and Name are the delegate's, so that the history can name it after a revocation.
	Key        wire.Key
	Name       string
	Delegation wire.Hash
	// FirstUse starts the uses that the change takes.
	FirstUse uint16
	Sig      wire.Sig
}

// WarrantMessage returns what a delegate signs. The delegation's id ties that to one log. It outlasts a revival under a new id.
func (c *Change) WarrantMessage() []byte {
	signed, warrant := *c, *c.Warrant
	signed.Nonce, signed.Revives, signed.FirstLogged = [8]byte{}, nil, 0
	signed.Warrant, warrant.Sig = &warrant, wire.Sig{}
	return wire.Message(wire.Scope{}, "warrant/1", &signed)
}

// Uses returns those that a change with a warrant takes: one for each device, where a replacement is one.
func (c *Change) Uses() Uses {
	n := len(c.Add) + len(c.Edit) + len(lists.Without(c.Remove, c.replacedDevices()))
	return Uses{Delegation: c.Warrant.Delegation, First: int(c.Warrant.FirstUse), End: int(c.Warrant.FirstUse) + n}
}

// OnlyAsksToRemove is OnlyRemoves for a delegate's change.
func (c *Change) OnlyAsksToRemove() bool { return len(c.Remove) > 0 && len(c.Add)+len(c.Edit) == 0 }

func (c *Change) replacedDevices() (keys []wire.Key) {
	for _, one := range c.EachReplacement() {
		keys = append(keys, one.Replaces)
	}
	return keys
}

// Subjects returns the devices that a change adds, edits, removes or replaces, once for each such step.
func (c *Change) Subjects() []wire.Key {
	keys := c.replacedDevices()
	keys = append(keys, lists.Without(c.Remove, keys)...)
	for _, m := range c.Add {
		keys = append(keys, m.Key)
	}
	for _, e := range c.Edit {
		keys = append(keys, e.Key)
	}
	return keys
}

// CheckWarrant refuses a change unless a delegate has signed it, before its delegation expired and with uses that are left.
func (r *Roster) CheckWarrant(c *Change) error {
	if err := r.CheckUses(c); err != nil {
		return err
	}
	if !(wire.Scope{}).Verify(wire.Claim{Key: c.Warrant.Key, Message: c.WarrantMessage(), Sig: c.Warrant.Sig}) {
		return fmt.Errorf("%w: %s did not sign this", wire.ErrForged, c.Warrant.Name)
	}
	return nil
}

// CheckUses is CheckWarrant for a change that is yet to be signed.
func (r *Roster) CheckUses(c *Change) error {
	g, err := r.delegationOf(c)
	if err != nil {
		return err
	}
	switch u := c.Uses(); {
	case c.Made <= 0 || c.Made/1000 >= int64(g.Expires):
		return g.Expired()
	case u.End == u.First || u.End-u.First > MaxDelegatedDevices:
		return fmt.Errorf("%w: a delegate's change has between 1 and %d devices", ErrUndelegated, MaxDelegatedDevices)
	case u.End > g.Uses:
		return fmt.Errorf("%w: this takes %d of the %d uses of %s, which has %d left", ErrUndelegated, u.End-u.First, g.Uses, g.Name, max(g.Uses-u.First, 0))
	case g.HasSpent(u):
		return fmt.Errorf("%w: another change by %s has taken the same uses", ErrUndelegated, g.Name)
	}
	return nil
}

// Expired returns the refusal of a change that comes too late.
func (g *Delegation) Expired() error {
	return fmt.Errorf("%w: the delegation to %s ended on %s", ErrUndelegated, g.Name, g.Expires)
}

func (r *Roster) delegationOf(c *Change) (*Delegation, error) {
	w := cmp.Or(c.Warrant, &Warrant{})
	g, ok := r.Delegation(w.Key)
	if !ok || g.ID != w.Delegation || g.Name != w.Name {
		return nil, fmt.Errorf("%w: key %s holds no such delegation", ErrUndelegated, w.Key.Short())
	}
	return g, nil
}

// CheckScope refuses a delegate's change unless it concerns only devices that are within the delegation, both before and after.
func (r *Roster) CheckScope(c *Change) error {
	g, err := r.delegationOf(c)
	if err != nil {
		return err
	}
	s := scope{r: r, Delegation: g}
	if len(c.Add) > 0 {
		s.ruled = r.namedInRules()
	}
	if err := s.change(c); err != nil {
		return fmt.Errorf("%w: %w", ErrUndelegated, err)
	}
	return nil
}

// CheckDesks refuses a delegate's change to a device that is an admin's desk. Only agents apply this, since the log's rules are fixed.
func (r *Roster) CheckDesks(c *Change) error { return r.checkDesks(c.Subjects()...) }

// CheckRemoval is CheckScope and CheckDesks for the removal of one member. It is quick enough to ask of every member.
func (r *Roster) CheckRemoval(g *Delegation, m *Member) error {
	if _, err := (scope{r: r, Delegation: g}).place(m.Key, m.Name, r.placeOf(m), true); err != nil {
		return fmt.Errorf("%w: %w", ErrUndelegated, err)
	}
	return r.checkDesks(m.Key)
}

func (r *Roster) checkDesks(subjects ...wire.Key) error {
	if !slices.ContainsFunc(r.settings.Desks, func(d Desk) bool { return slices.Contains(subjects, d.Device) }) {
		return nil
	}
	for _, admin := range slices.Concat(r.Authority().Admins, r.Authority().Incoming) {
		for _, d := range r.settings.Desks {
			if d.Admin == admin.Key && slices.Contains(subjects, d.Device) {
				return fmt.Errorf("%w: %s is the desk of the admin %s", ErrUndelegated, r.Label(d.Device), admin.Name)
			}
		}
	}
	return nil
}

// A scope says why something lies outside a delegation.
type scope struct {
	r *Roster
	*Delegation
	// ruled holds the devices that rules name, if the change adds any.
	ruled map[wire.Key]bool
}

func (s scope) change(c *Change) error {
	allowed := Change{
		Nonce: c.Nonce, Base: c.Base, Seen: c.Seen, Made: c.Made, Reason: c.Reason, Revives: c.Revives, FirstLogged: c.FirstLogged, Warrant: c.Warrant,
		Add: c.Add, Edit: c.Edit, Remove: c.Remove, Replaces: c.Replaces, Replacements: c.Replacements,
	}
	if len(c.Remove) > 0 {
		allowed.Secret = c.Secret
	}
	if !reflect.DeepEqual(&allowed, c) {
		return errors.New("a delegate only adds, edits and removes devices, and never changes vouchers, rules, admins, settings or delegations")
	}
	if s.RemoveOnly && !c.OnlyAsksToRemove() {
		return fmt.Errorf("%s may only remove devices", s.Name)
	}
	if keys := c.Subjects(); len(lists.Set(keys)) < len(keys) {
		return errors.New("a delegate's change names each device once")
	}
	var errs []error
	for _, key := range c.Remove {
		_, err := s.device(key)
		errs = append(errs, err)
	}
	for _, m := range c.Add {
		errs = append(errs, s.addition(m, c.Replaced(m.Key)))
	}
	for _, e := range c.Edit {
		errs = append(errs, s.edit(e))
	}
	return cmp.Or(append(errs, s.newNames(c))...)
}

// device judges a member, or what a removed device had.
func (s scope) device(key wire.Key) (Place, error) {
	p, known := s.r.Place(key)
	return s.place(key, s.r.Label(key), p, known)
}

func (s scope) place(key wire.Key, name string, p Place, known bool) (Place, error) {
	_, hub := s.r.Hub(key)
	switch {
	case !known || p.Successor != wire.Key{}:
		return p, fmt.Errorf("%s is no member, and has no place to take", name)
	case p.Voucher, p.StandsBy != wire.Key{}, p.Promoted != wire.Key{}, hub, len(p.Routes)+len(s.r.Phones(key)) > 0:
		return p, fmt.Errorf("%s is a gateway", name)
	}
	return p, s.holds(name, p.Tags, p.Networks)
}

// holds judges all that a device has.
func (s scope) holds(name string, tags, networks []string) error {
	if len(tags) == 0 || len(networks) == 0 {
		return fmt.Errorf("%.70s needs a network, and one of the tags %q", name, s.Tags)
	}
	return s.names(name, tags, networks)
}

func (s scope) names(device string, tags, networks []string) error {
	if s.r.Supports(tags) { // which a delegation from an earlier format may list
		return ErrSupportTag
	}
	if other := lists.Without(tags, s.Tags); len(other) > 0 {
		return fmt.Errorf("%.70s: %s may not use the tag %.70q", device, s.Name, other[0])
	}
	if other := lists.Without(networks, s.Networks); len(other) > 0 {
		return fmt.Errorf("%.70s: %s may not use the network %.70q", device, s.Name, other[0])
	}
	return nil
}

var errRoutes = errors.New("a delegate never changes routes")

func (s scope) addition(m Member, replaced wire.Key) (err error) {
	var old Place
	if replaced != (wire.Key{}) {
		if old, err = s.device(replaced); err == nil && s.ruled[replaced] {
			err = fmt.Errorf("a rule names %s, and would pass to its successor", s.r.Label(replaced))
		}
	}
	if len(m.Routes) > 0 {
		return errRoutes
	}
	return cmp.Or(err, s.gateway(m.Via), s.holds(m.Name, slices.Concat(old.Tags, m.Tags), slices.Concat(old.Networks, m.Networks)))
}

func (s scope) edit(e MemberEdit) error {
	allowed := MemberEdit{Key: e.Key, Leave: e.Leave, Join: e.Join, Untag: e.Untag, Tag: e.Tag, Via: e.Via, Expires: e.Expires, Owner: e.Owner}
	if !reflect.DeepEqual(allowed, e) {
		return errRoutes
	}
	name := s.r.Label(e.Key)
	if _, member := s.r.Member(e.Key); !member {
		return fmt.Errorf("%s is no member", name)
	}
	before, err := s.device(e.Key)
	after := s.holds(name, amend(before.Tags, e.Untag, e.Tag), amend(before.Networks, e.Leave, e.Join))
	return cmp.Or(err, after, s.names(name, e.Untag, e.Leave), s.gateway(e.Via))
}

// gateway judges the device that a phone is put behind. That may not make it a gateway.
func (s scope) gateway(via wire.Key) error {
	if via == (wire.Key{}) {
		return nil
	}
	if m, ok := s.r.Member(via); !ok || !s.r.IsGateway(m) || !slices.ContainsFunc(s.Networks, m.In) {
		return fmt.Errorf("%s is no gateway in the networks of %s", s.r.Label(via), s.Name)
	}
	return nil
}

// newNames judges the names of a change's new devices. A policy file names devices by name, so a
// namesake of one that a rule names would get that rule. A name that is taken would be altered, perhaps into such a one.
func (s scope) newNames(c *Change) error {
	given := map[string]bool{}
	for _, m := range c.Add {
		if holder, held := s.r.ByName(m.Name); given[m.Name] || held && !slices.Contains(c.Remove, holder.Key) {
			return fmt.Errorf("another device is called %.70s", m.Name)
		}
		given[m.Name] = true
	}
	for key := range s.ruled {
		if given[s.r.Name(key)] {
			return errors.New("a rule names a removed device of the same name, so choose another")
		}
	}
	return nil
}

// namedInRules returns the devices that rules name, removed ones too.
func (r *Roster) namedInRules() map[wire.Key]bool {
	named := map[wire.Key]bool{}
	for name := range r.NamingDevices() {
		n, _ := r.Network(name)
		for _, rule := range n.Rules {
			named[rule.From.Device], named[rule.To.Device] = true, true
		}
	}
	return named
}
