package policy

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"qmesh/internal/core/roster"
)

// An Assertion says that the rules allow all of some flows, or none of them. It is a test, and changes nothing.
type Assertion struct {
	Allow bool
	// Flows has sides that each name a network, or every network.
	Flows roster.Rule
	// Into narrows the destination to the networks that a pattern stands for.
	Into []string
	// At is the moment for which it speaks. Zero means the present.
	At time.Time
}

// ParseAssertion reads "allow FROM -> TO SERVICE [at WHEN]", or the same with "deny".
// The parts are a rule's, but either side may name a network, and one that names none means every network.
func ParseAssertion(r *roster.Roster, text string) (a Assertion, _ error) {
	words := ruleWords(text)
	var errAt error
	if n := len(words); n == 7 && words[5] == "at" {
		a.At, errAt = FixedTime(words[6])
		words = words[:5]
	}
	if len(words) != 5 || words[2] != "->" {
		return a, fmt.Errorf("cannot read %.80q: write it like %q, and add 'at WHEN' to test another time", text, "deny network:vendors -> network:hq tcp/22")
	}
	from, errFrom := parseSelector(r, words[1])
	to, errTo := parseSelector(r, words[3])
	proto, ports, errService := parseService(words[4])
	if to.Except != nil {
		errTo = errors.New("only the source can leave networks out")
	}
	a.Allow, a.Flows, a.Into = words[0] == "allow", from, to.Among
	a.Flows.To, a.Flows.Proto, a.Flows.Ports = to.From, proto, ports
	a.Flows.From.AnyNetwork, a.Flows.To.AnyNetwork = from.From.Network == "", to.From.Network == ""
	return a, cmp.Or(errFrom, errTo, errService, errAt)
}

// destination returns that side as if it were a rule's source, which alone can list networks.
func (a *Assertion) destination() *roster.Rule { return &roster.Rule{From: a.Flows.To, Among: a.Into} }
