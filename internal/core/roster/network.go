package roster

import (
	"errors"
	"fmt"
	"net/netip"

	"qmesh/internal/base/wire"
)

// DefaultSuffix ends the DNS names of a log that names none.
const DefaultSuffix = "qmesh.internal"

// A Network is a set of members that may talk to each other.
type Network struct {
	Name string `cbor:"1,keyasint"`
	// Rules say what may reach this network's members.
	Rules []Rule `cbor:"2,keyasint,omitempty"`
	// Closed marks a network that lets nothing in, as when concurrent changes have each withdrawn a last rule but one.
	Closed bool `cbor:"3,keyasint,omitempty"`
}

// Open reports whether the network's members reach each other freely. Nothing else gets in then.
func (n Network) Open() bool { return len(n.Rules) == 0 && !n.Closed }

// A Rule allows flows to members of the network that holds it. Replies pass too.
type Rule struct {
	From Selector `cbor:"1,keyasint,omitzero"`
	// To never names a network.
	To Selector `cbor:"2,keyasint,omitzero"`
	// Proto is an IP protocol number, or 0 for all.
	Proto uint8 `cbor:"3,keyasint,omitempty"`
	// Ports is empty for all.
	Ports []PortRange `cbor:"4,keyasint,omitempty"`

	// The rule holds from Starts until just before Ends, by the vouchers' date. Either may be 0. These fields and the next need format 4.
	Starts Expiry `cbor:"5,keyasint,omitempty" json:",omitempty"`
	Ends   Expiry `cbor:"6,keyasint,omitempty" json:",omitempty"`
	// Except leaves networks out of From's AnyNetwork. A member of one still matches through any other that it is in.
	Except []string `cbor:"7,keyasint,omitempty" json:",omitempty"`

	// Among narrows From's AnyNetwork to some networks, sorted: those that Pattern stood for when the rule was written. These need format 6.
	Pattern string   `cbor:"8,keyasint,omitempty" json:",omitempty" meter:"-"`
	Among   []string `cbor:"9,keyasint,omitempty" json:",omitempty" meter:"-"`
}

// A Selector matches the members that satisfy every field that is set.
type Selector struct {
	// Network defaults to the rule's own.
	Network string   `cbor:"1,keyasint,omitempty"`
	Tag     string   `cbor:"2,keyasint,omitempty"`
	Device  wire.Key `cbor:"3,keyasint,omitzero"`
	// Subnet matches routed addresses behind a member instead of the member's own.
	Subnet netip.Prefix `cbor:"4,keyasint,omitzero"`
	// AnyNetwork, in place of Network, matches the members of every network but Nowhere.
	AnyNetwork bool `cbor:"5,keyasint,omitempty" json:",omitempty"`
}

// A PortRange includes both its ends.
type PortRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint16
}

const maxPortRanges = 64

func checkRules(rules []Rule) error {
	if len(rules) > MaxRules {
		return fmt.Errorf("%w: more than %d rules in one network", ErrLimit, MaxRules)
	}
	for i, rule := range rules {
		if err := rule.Check(); err != nil {
			return fmt.Errorf("rule %d: %w", i+1, err)
		}
	}
	return nil
}

// Check refuses a rule that no log would take.
func (r Rule) Check() error {
	if r.To.Network != "" || r.To.AnyNetwork {
		return fmt.Errorf("%w: a rule belongs to the network that it lets traffic into", ErrInvalid)
	}
	if len(r.Ports) > maxPortRanges {
		return fmt.Errorf("%w: more than %d port ranges", ErrLimit, maxPortRanges)
	}
	for _, p := range r.Ports {
		if p.First > p.Last {
			return fmt.Errorf("%w: ports %d-%d run backwards", ErrInvalid, p.First, p.Last)
		}
	}
	return errors.Join(r.From.check(), r.To.check(), r.checkScope(), r.checkPattern())
}

func (s Selector) check() error {
	if s.AnyNetwork && s.Network != "" {
		return fmt.Errorf("%w: a rule lets in one network or all", ErrInvalid)
	}
	for _, name := range []string{s.Network, s.Tag} {
		if err := CheckName(name); err != nil && name != "" {
			return err
		}
	}
	if s.Subnet != (netip.Prefix{}) {
		return checkPrefix(s.Subnet)
	}
	return nil
}
