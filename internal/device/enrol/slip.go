package enrol

import (
	"fmt"
	"path/filepath"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Slip is a request to join under a code. The code signs it so that no hub can swap the keys,
// and the device so that nobody can put its keys under another code. It holds no secret.
type Slip struct {
	_       struct{} `cbor:",toarray"`
	Key     wire.Key
	Tunnel  wire.TunnelKey
	Name    string
	Code    wire.Key
	Sig     wire.Sig
	CodeSig wire.Sig
}

// Sign makes a device's slip.
func (c Code) Sign(id *store.Identity) Slip {
	device, code := id.Key(), c.key()
	s := Slip{Key: device.Public(), Tunnel: id.TunnelPublic(), Name: id.Name, Code: code.Public()}
	message := s.message(wire.Scope{Log: c.log})
	s.Sig, _ = device.Sign(message) // a key in memory always signs
	s.CodeSig, _ = code.Sign(message)
	return s
}

func (s Slip) message(scope wire.Scope) []byte {
	s.Sig, s.CodeSig = wire.Sig{}, wire.Sig{}
	return wire.Message(scope, "slip/1", s)
}

// Ticket names the slip's code.
func (s Slip) Ticket() Ticket { return ticketOf(s.Code) }

// Member returns the device as it asks to be added.
func (s Slip) Member() roster.Member {
	return roster.Member{Key: s.Key, Tunnel: s.Tunnel, Name: s.Name}.Under(s.Ticket())
}

// A Use is one key's use of one code.
type Use struct {
	_      struct{} `cbor:",toarray"`
	Key    wire.Key
	Ticket Ticket
}

// UsesIn returns those that a change records.
func UsesIn(c *roster.Change) (uses []Use) {
	for i := range c.Add {
		if t, recorded := c.Add[i].Ticket(); recorded {
			uses = append(uses, Use{Key: c.Add[i].Key, Ticket: t})
		}
	}
	return uses
}

// Users returns each key that has used a code, once: first those that the log has added under it, and then those of its slips.
func Users(logged []wire.Key, slips []Slip) []wire.Key {
	return slices.Concat(logged, lists.Without(lists.Map(slips, func(s Slip) wire.Key { return s.Key }), logged))
}

// Verify reports whether every slip is sound.
func Verify(scope wire.Scope, slips ...Slip) bool {
	claims := make([]wire.Claim, 0, 2*len(slips))
	for _, s := range slips {
		if s.Key.Check() != nil || roster.CheckName(s.Name) != nil {
			return false
		}
		message := s.message(scope)
		claims = append(claims, wire.Claim{Key: s.Key, Message: message, Sig: s.Sig}, wire.Claim{Key: s.Code, Message: message, Sig: s.CodeSig})
	}
	return scope.Verify(claims...)
}

// VerifyUnder is Verify for the slips that are said to be under each of some tickets.
func VerifyUnder(scope wire.Scope, tickets []Ticket, under func(i int) []Slip) bool {
	var all []Slip
	for i, ticket := range tickets {
		if !lists.Every(under(i), func(s Slip) bool { return s.Ticket() == ticket }) {
			return false
		}
		all = append(all, under(i)...)
	}
	return Verify(scope, all...)
}

// A device keeps its slip and forgets the code, so whoever steals the device cannot use that again.
const slipFile, slipPrefix = "slip", "qmesh-slip1"

// Save puts the slip in a state directory, for the daemon to leave at the hubs.
func (s Slip) Save(dir string) error {
	name := filepath.Join(dir, slipFile)
	defer store.ShareOwner(dir, name) // the packaged daemon is not root
	return store.WriteFile(name, []byte(wire.Token(slipPrefix, s)+"\n"))
}

// loadSlip returns nil if the device has not joined with a code.
func loadSlip(dir string) (*Slip, error) {
	name := filepath.Join(dir, slipFile)
	text, err := store.ReadFile(name)
	if text == nil || err != nil {
		return nil, err
	}
	s, err := wire.ParseToken[Slip](slipPrefix, string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, wire.ErrDamaged)
	}
	return &s, nil
}
