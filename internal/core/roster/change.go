package roster

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"time"
	"unicode/utf8"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/secret"
)

// A Change is what an admin proposes and the others approve. Its fields take
// effect in the order in which they are declared.
type Change struct {
	// Nonce tells apart two proposals of the same thing.
	Nonce [8]byte `cbor:"1,keyasint,omitzero"`
	// Base is the accepted position when the change was made, so no entry at or
	// below it holds the change.
	Base uint64 `cbor:"2,keyasint,omitempty"`

	Networks []NetworkEdit `cbor:"3,keyasint,omitempty"`
	// Remove also takes a key out of the vouchers, unless it is the last.
	Remove []wire.Key `cbor:"4,keyasint,omitempty"`
	// Add creates the networks that it names. Each Addr is ignored.
	Add  []Member     `cbor:"5,keyasint,omitempty"`
	Edit []MemberEdit `cbor:"6,keyasint,omitempty"`

	AddVouchers  []wire.Key `cbor:"7,keyasint,omitempty"`
	DropVouchers []wire.Key `cbor:"8,keyasint,omitempty"`
	DropAdmins   []wire.Key `cbor:"9,keyasint,omitempty"`
	AddAdmins    []Admin    `cbor:"10,keyasint,omitempty"`
	// Quorum and M set a threshold, or with 0 return it to its default.
	Quorum *int          `cbor:"11,keyasint,omitempty"`
	M      *int          `cbor:"12,keyasint,omitempty"`
	Lease  time.Duration `cbor:"13,keyasint,omitempty"`
	Suffix string        `cbor:"14,keyasint,omitempty"`
	// Secret commits to a fresh group secret. A removal comes with one, and a
	// change may also hold nothing else.
	Secret *secret.Envelope `cbor:"15,keyasint,omitzero"`
	// Reseat has no effect here. It tells admins that the change is meant for a
	// reseat, which the entries that hold it cannot: any admin can copy it into another.
	Reseat bool `cbor:"16,keyasint,omitempty"`

	// Format switches the log to a later format. It takes effect first. This
	// field and all with higher keys need format 2: see NeedsFormat.
	Format uint64 `cbor:"17,keyasint,omitempty"`
	// Seen is the Revision of the accepted roster when the change was made. It tells which
	// changes are concurrent with this one. With 0 the change takes effect as written.
	Seen uint64 `cbor:"20,keyasint,omitempty"`
	// Reason is the proposer's own words, for the other admins and the history.
	Reason string `cbor:"21,keyasint,omitempty"`
	// Replaces is a removed device, perhaps by this change. The one device in Add
	// takes over its networks, tags, rules, routes and phones.
	Replaces wire.Key `cbor:"22,keyasint,omitzero"`
	// Follows holds the ids of changes that were saved, though not accepted, when this one
	// was made. They land first, so it is not concurrent with them and may reverse them.
	Follows []wire.Hash `cbor:"23,keyasint,omitempty"`
	// Made is when the change was proposed, in Unix milliseconds by the proposer's clock.
	Made int64 `cbor:"30,keyasint,omitempty"`
	// Cancels is the id of a change earlier in the same entry, which then has no
	// effect, unless it removes a device or switches the format.
	Cancels wire.Hash `cbor:"31,keyasint,omitzero"`
	// Seat makes admins of those whom an earlier entry left in Authority.Incoming.
	Seat bool `cbor:"40,keyasint,omitempty"`
	// Quarantine replaces the setting of that name.
	Quarantine *Quarantine `cbor:"41,keyasint,omitempty"`

	// Desks says where those of AddAdmins whose keys are in a browser get their page.
	Desks []Desk `cbor:"60,keyasint,omitempty"`
	// Seats, in genesis only, takes the place of MaxSealers. It lets the simulator run the bound among a few vouchers.
	// No command sets it: fewer sealers make a seal cheaper, but tolerate fewer dark sites (journal/ten-times.md).
	Seats int `cbor:"70,keyasint,omitempty" json:",omitempty"`
	// Panel, unless it is nil, replaces the setting of that name.
	Panel *[]wire.Key `cbor:"75,keyasint,omitempty" json:",omitempty"`
	// Close ends the power to remove devices of every former quorum that had been replaced by Base.
	Close bool `cbor:"80,keyasint,omitempty" json:",omitempty"`
	// FromPolicy has no effect here. It says that a policy file made the change, so that a later file may reverse it.
	FromPolicy bool `cbor:"81,keyasint,omitempty" json:",omitempty"`
	// Revives holds the ids that this change, or one of which it is the rest, had before. Whatever Follows one of those follows this one too.
	Revives []wire.Hash `cbor:"110,keyasint,omitempty" json:",omitempty"`
	// FirstLogged is where the log first accepted one of those, or 0. Whatever was made from then on follows this one.
	FirstLogged uint64 `cbor:"111,keyasint,omitempty" json:",omitempty"`
	// Replacements is Replaces for a change that adds several devices. The first MaxPlaces count.
	Replacements []Replacement `cbor:"120,keyasint,omitempty" json:",omitempty"`
	// Revoke ends the delegations of some keys, and Delegate grants one in place of any that its key has.
	Revoke   []wire.Key  `cbor:"121,keyasint,omitempty" json:",omitempty"`
	Delegate *Delegation `cbor:"122,keyasint,omitzero" json:",omitempty"`
	// Warrant makes it a delegate's change, which has effect only within the delegation.
	Warrant *Warrant `cbor:"123,keyasint,omitzero" json:",omitempty"`
	// KeepOpen holds the positions of authorities that only a Close may end, however far the admins outgrow them. It needs format 5.
	KeepOpen []uint64 `cbor:"140,keyasint,omitempty" json:",omitempty"`
	// Releases logs what a quorum has rejected, since the rejections of DropAdmins retire with them. It needs format 5.
	Releases []Release `cbor:"141,keyasint,omitempty" json:",omitempty"`
	// DropHubs takes devices off the list of hubs, and AddHubs lists some in place of any listing that they have. They need format 6.
	DropHubs []wire.Key `cbor:"160,keyasint,omitempty" json:",omitempty" meter:"-"`
	AddHubs  []Hub      `cbor:"161,keyasint,omitempty" json:",omitempty" meter:"-"`
}

// IsCancellation reports whether the change cancels another, and does nothing else.
func (c *Change) IsCancellation() bool {
	return c.Cancels != wire.Hash{} && c.ID() == new(Cancel(c.Base, c.Cancels)).ID()
}

// OnlyRemoves reports whether the change removes devices and, apart from
// rotating the secret, does nothing else.
func (c *Change) OnlyRemoves() bool {
	rest := *c
	rest.Nonce, rest.Base, rest.Remove, rest.Secret = [8]byte{}, 0, nil, nil
	rest.Reason, rest.Made = "", 0
	return len(c.Remove) > 0 && reflect.ValueOf(&rest).Elem().IsZero()
}

// OnlyEditsNetworks reports whether the change leaves every device, admin and setting as it is.
func (c *Change) OnlyEditsNetworks() bool {
	only := Change{Nonce: c.Nonce, Base: c.Base, Seen: c.Seen, Follows: c.Follows, Made: c.Made, Reason: c.Reason, FromPolicy: c.FromPolicy, Networks: c.Networks}
	return reflect.DeepEqual(&only, c)
}

// ID names the change in whichever entries hold it.
func (c *Change) ID() wire.Hash { return wire.Digest("change/1", c) }

// A NetworkEdit changes a network, creating it if it is new.
type NetworkEdit struct {
	// Name may be empty, to set the range of every network that has none of its own.
	Name string `cbor:"1,keyasint,omitempty"`
	// Range gives devices that are added later their addresses.
	Range netip.Prefix `cbor:"2,keyasint,omitzero"`
	// Rules, if not nil, replaces the network's rules.
	Rules *[]Rule `cbor:"3,keyasint,omitempty"`

	// Revoke and Allow change the rules by their difference instead: see Network.Edit.
	Revoke []Rule `cbor:"4,keyasint,omitempty"`
	Allow  []Rule `cbor:"5,keyasint,omitempty"`
	// Keep holds the rules that stay though they overlap one in Revoke. What they allow is not taken away.
	Keep []Rule `cbor:"6,keyasint,omitempty"`
	// Only takes away all that an open network allows, apart from Allow.
	Only bool `cbor:"7,keyasint,omitempty"`
	// Open clears the rules, so that the members reach each other freely.
	Open bool `cbor:"8,keyasint,omitempty"`
}

// A MemberEdit says what to take from a member and then what to give it, so
// that two edits that race both count.
type MemberEdit struct {
	Key        wire.Key       `cbor:"1,keyasint"`
	Leave      []string       `cbor:"2,keyasint,omitempty"`
	Join       []string       `cbor:"3,keyasint,omitempty"`
	Untag      []string       `cbor:"4,keyasint,omitempty"`
	Tag        []string       `cbor:"5,keyasint,omitempty"`
	DropRoutes []netip.Prefix `cbor:"6,keyasint,omitempty"`
	AddRoutes  []netip.Prefix `cbor:"7,keyasint,omitempty"`
	// Via moves a phone to a gateway, whose own key its settings are then to name.
	Via wire.Key `cbor:"8,keyasint,omitzero"`
	// Expires, unless it is 0, replaces the member's.
	Expires Expiry `cbor:"9,keyasint,omitempty" json:",omitempty"`
	// Standby makes the member stand by for AddRoutes. Any DropRoutes ends that.
	Standby *Pairing `cbor:"10,keyasint,omitempty" json:",omitempty"`
	// Owner replaces the member's.
	Owner *string `cbor:"11,keyasint,omitzero" json:",omitempty"`
}

// MaxReason is the most bytes that the tool signs as a reason, and that it shows of one.
const MaxReason = 500

// CheckReason accepts a reason that everyone will see whole.
func CheckReason(reason string) error {
	switch {
	case len(reason) > MaxReason:
		return fmt.Errorf("%w: a reason has at most %d bytes", ErrLimit, MaxReason)
	case !utf8.ValidString(reason):
		return fmt.Errorf("%w: the reason is not UTF-8", ErrInvalid)
	}
	return nil
}

// ShownReason returns the reason, cut short if its proposer did not check it. It still needs escaping.
func (c *Change) ShownReason() string { return fmt.Sprintf("%.*s", MaxReason, c.Reason) }

// Names returns the devices that must be members for c to do as it says.
func (c *Change) Names() []wire.Key {
	keys := slices.Concat(c.AddVouchers, HubKeys(c.AddHubs))
	for _, e := range c.Edit {
		keys = append(keys, e.Key, e.Via)
		if e.Standby != nil {
			keys = append(keys, e.Standby.Gateway)
		}
	}
	for _, m := range c.Add {
		keys = append(keys, m.Via, c.Replaced(m.Key))
	}
	return slices.DeleteFunc(keys, func(key wire.Key) bool { return key == wire.Key{} })
}

// Concerns returns every device that c names, in any of its parts.
func (c *Change) Concerns() []wire.Key {
	keys := slices.Concat(c.Names(), c.Subjects(), c.DropVouchers, c.DropHubs)
	for _, e := range c.Networks {
		rules := slices.Concat(e.Allow, e.Revoke)
		if e.Rules != nil {
			rules = append(rules, *e.Rules...)
		}
		for _, rule := range rules {
			keys = append(keys, rule.From.Device, rule.To.Device)
		}
	}
	return slices.DeleteFunc(keys, func(key wire.Key) bool { return key == wire.Key{} })
}

// Needs reports whether another change adds a device that c Names.
func (c *Change) Needs(other Change) bool {
	names := c.Names()
	return slices.ContainsFunc(other.Add, func(m Member) bool { return slices.Contains(names, m.Key) })
}
