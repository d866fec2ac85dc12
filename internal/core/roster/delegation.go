package roster

import (
	"cmp"
	"fmt"
	"math/big"
	"math/bits"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// Limits on delegations.
const (
	MaxDelegations = 16
	MaxUses        = 10_000
)

// A Delegation lets one key ask for ordinary devices to be added, edited and removed. The admins' agents approve what it asks.
type Delegation struct {
	Key  wire.Key `cbor:"1,keyasint"`
	Name string   `cbor:"2,keyasint"`
	// Tags and Networks are its scope: a device is within it if it has some of each, and no others.
	Tags     []string `cbor:"3,keyasint,omitempty"`
	Networks []string `cbor:"4,keyasint,omitempty"`
	// Uses is its total. Each device in a change takes one.
	Uses    int    `cbor:"5,keyasint"`
	Expires Expiry `cbor:"6,keyasint"`

	// ID is that of the change which granted it, and Spent has a bit for each use. Apply sets both.
	ID    wire.Hash `cbor:"7,keyasint,omitzero"`
	Spent []byte    `cbor:"8,keyasint,omitempty"`

	// RemoveOnly lets it ask for nothing but removals. It needs format 6.
	RemoveOnly bool `cbor:"9,keyasint,omitempty" json:",omitempty" meter:"-"`
}

// Uses is a run of a delegation's uses, which are numbered from 0.
type Uses struct {
	_          struct{} `cbor:",toarray"`
	Delegation wire.Hash
	First, End int
}

// Overlaps reports whether two runs share a use.
func (u Uses) Overlaps(o Uses) bool {
	return u.Delegation == o.Delegation && u.First < o.End && o.First < u.End
}

// Used counts the uses that logged changes have taken.
func (g *Delegation) Used() (n int) {
	for _, b := range g.Spent {
		n += bits.OnesCount8(b)
	}
	return n
}

// NextUse returns the number that follows every use that is spent, or that a request has taken.
func (g *Delegation) NextUse(taken ...Uses) int {
	next := new(big.Int).SetBytes(g.Spent).BitLen()
	for _, u := range taken {
		if u.Delegation == g.ID {
			next = max(next, u.End)
		}
	}
	return next
}

// HasSpent reports whether a logged change has taken any of some uses, which must lie within the total.
func (g *Delegation) HasSpent(u Uses) bool {
	spent := new(big.Int).SetBytes(g.Spent)
	return spent.And(spent, u.mask()).Sign() != 0
}

func (u Uses) mask() *big.Int {
	mask := new(big.Int)
	for i := u.First; i < u.End; i++ {
		mask.SetBit(mask, i, 1)
	}
	return mask
}

// Delegations returns those that have been granted and not revoked, sorted by key. Some may have expired.
func (r *Roster) Delegations() []Delegation { return r.settings.Delegations }

// Delegation finds the one that a key holds.
func (r *Roster) Delegation(key wire.Key) (*Delegation, bool) {
	i := slices.IndexFunc(r.settings.Delegations, func(g Delegation) bool { return g.Key == key })
	if i < 0 {
		return nil, false
	}
	return &r.settings.Delegations[i], true
}

// Unspent reports whether some uses belong to a delegation that stands, and the log has not spent them all.
func (r *Roster) Unspent(u Uses) bool {
	return slices.ContainsFunc(r.Delegations(), func(g Delegation) bool {
		left := u.mask()
		return g.ID == u.Delegation && left.AndNot(left, new(big.Int).SetBytes(g.Spent)).Sign() != 0
	})
}

// Revoked returns the keys whose present delegations a change ends. A grant ends any before it,
// so of two concurrent grants to one key neither holds, in either order.
func (c *Change) Revoked() []wire.Key {
	if c.Delegate == nil {
		return c.Revoke
	}
	return append(slices.Clip(c.Revoke), c.Delegate.Key)
}

// delegation leaves out a grant that a concurrent change revokes.
func (m *merge) delegation(c *Change) {
	if c.Delegate != nil && m.about(c.Delegate.Key, delegateTopic).anyRival(func(p *Change) bool { return slices.Contains(p.Revoke, c.Delegate.Key) }) {
		m.note("delegation", Change{Delegate: c.Delegate}, m.overruled())
		c.Revoke, c.Delegate = c.Revoked(), nil
	}
}

func (d *draft) changeDelegations(c, written *Change) error {
	if revoked := lists.Set(c.Revoked()); len(revoked) > 0 {
		d.settings.Delegations = lists.Filter(d.settings.Delegations, func(g Delegation) bool { return !revoked[g.Key] })
	}
	if c.Delegate == nil {
		return nil
	}
	g := *c.Delegate
	if err := d.checkDelegation(&g); err != nil {
		return err
	}
	g.ID, g.Spent = written.ID(), nil
	d.putDelegation(g)
	return nil
}

func (d *draft) checkDelegation(g *Delegation) error {
	switch {
	case len(d.Delegations()) >= MaxDelegations:
		return fmt.Errorf("%w: more than %d delegations, with those that have expired", ErrLimit, MaxDelegations)
	case g.Uses < 1 || g.Uses > MaxUses:
		return fmt.Errorf("%w: a delegation has between 1 and %d uses", ErrInvalid, MaxUses)
	case g.Expires == 0 || g.Expires >= Never:
		return fmt.Errorf("%w: a delegation must expire", ErrInvalid)
	case len(g.Tags) == 0 || len(g.Networks) == 0:
		return fmt.Errorf("%w: a delegation needs a tag and a network", ErrInvalid)
	case d.Supports(g.Tags):
		return ErrSupportTag
	case slices.ContainsFunc(d.Delegations(), func(o Delegation) bool { return o.Name == g.Name }):
		return fmt.Errorf("%w: another delegate is called %s", ErrTaken, g.Name)
	}
	return cmp.Or(g.Key.Check(), CheckName(g.Name), checkNames("tags", g.Tags, MaxTags), checkNames("networks", g.Networks, MaxMemberNetworks))
}

func (d *draft) putDelegation(g Delegation) {
	all := append(lists.Filter(d.Delegations(), func(o Delegation) bool { return o.Key != g.Key }), g)
	lists.Sort(all, func(a, b Delegation) int { return a.Key.Compare(b.Key) })
	d.settings.Delegations = all
}

// spend charges a delegate's change to its delegation, and returns what is to be applied. Of a change that its warrant
// does not cover, only the removals remain: the votes on their entry have signed their order, and an order always stands.
func (d *draft) spend(c *Change) *Change {
	if c.Warrant == nil {
		return c
	}
	if err := cmp.Or(d.CheckWarrant(c), d.CheckScope(c)); err != nil {
		d.report("delegation", err)
		return &Change{Remove: c.Remove, Secret: c.Secret}
	}
	held, _ := d.Delegation(c.Warrant.Key)
	g, spent := *held, new(big.Int).SetBytes(held.Spent)
	g.Spent = spent.Or(spent, c.Uses().mask()).Bytes()
	d.putDelegation(g)
	return c
}
