package wallet

import (
	"errors"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
)

// An admin's key may be at their agent and not in the browser. The cards and their taps are the same. But the agent
// gets each tap from a desk that it does not trust, with a passkey's assertion that is good for one act.

// LendRecord encodes a copy of an agent's record, from which a desk lays out the cards.
func LendRecord(admin wire.Key, r *signer.Record) []byte {
	return (&Locked{Public: admin}).encodeRecord(r)
}

// Verb names what a tap does.
func (t Tap) Verb() string {
	switch {
	case t.Rotates:
		return "rotate"
	case t.Rejects:
		return "reject"
	case t.Votes:
		return "vote"
	}
	return "approve"
}

// String is the verb and its object, for the agent's own log.
func (t Tap) String() string {
	switch {
	case t.Rotates:
		return t.Verb()
	case t.Item != wire.Hash{}:
		return t.Verb() + " " + t.Item.Short()
	}
	return t.Verb() + " the removal of key " + t.Device.Short()
}

// ErrNotOneAct refuses a tap that no card offers.
var ErrNotOneAct = errors.New("your agent takes one answer to one card at a time")

// oneAct reports whether a tap asks for just what its verb says.
func (t Tap) oneAct() bool {
	switch {
	case t.Rotates:
		return t.unattended() && !t.Rejects && len(t.Dismiss) == 0
	case t.Rejects:
		return !t.Votes && len(t.NeverSaved) == 0
	}
	return !t.unattended() && len(t.Dismiss) == 0
}

// closesOnlyItsOwn reports whether each report that a tap dismisses is about a device that it spares, or is closed already.
// It returns the ones that are open.
func (t Tap) closesOnlyItsOwn(s *signer.Session, open []Report) (closed []wire.Hash, ok bool) {
	spared := []wire.Key{t.Device}
	if t.Item != (wire.Hash{}) {
		item, _ := withHash(s.Survey().Waiting, t.Item)
		spared = item.Change().Remove
	}
	for _, r := range open {
		if !slices.Contains(t.Dismiss, r.Hash) {
			continue
		}
		if !slices.Contains(spared, r.Device) {
			return nil, false
		}
		closed = append(closed, r.Hash)
	}
	return closed, true
}

// Decide records one tap in an agent's session, and signs nothing. It returns the open reports that the agent is to dismiss.
// It ignores what the tap says of restores, which an agent knows for itself.
func (t Tap) Decide(s *signer.Session, open []Report) (given []Answer, dismiss []wire.Hash, err error) {
	if !t.oneAct() {
		return nil, nil, ErrNotOneAct
	}
	if t.Rotates {
		if !s.Record.OwesAProposal() {
			return nil, nil, ErrChanged
		}
		return nil, nil, rotate(s)
	}
	dismiss, ok := t.closesOnlyItsOwn(s, open)
	if !ok {
		return nil, nil, ErrChanged
	}
	given, err = decide(s, []Tap{t})
	return given, dismiss, err
}
