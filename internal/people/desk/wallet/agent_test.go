package wallet

import (
	"errors"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAnAgentTakesOneActForEachTap(t *testing.T) {
	o := newOffice(t)
	stolen, other := o.org.Key("clinic-1-device-1"), o.org.Key("clinic-1-device-2")
	card := o.card(1, o.propose(0, roster.Change{Remove: []wire.Key{stolen}}))
	open := []Report{{Hash: wire.Hash{1}, Device: stolen}, {Hash: wire.Hash{2}, Device: other}}
	with := func(tap *Tap, alter func(*Tap)) Tap {
		altered := *tap
		alter(&altered)
		return altered
	}
	decide := func(tap Tap) (*signer.Session, []wire.Hash, error) {
		s, err := begin(o.ledger, o.org.Admins[1], o.records[1])
		o.must(err)
		_, dismiss, err := tap.Decide(s, open)
		return s, dismiss, err
	}
	for name, c := range map[string]struct {
		tap  Tap
		want error
	}{
		"an approval that also rotates":    {with(card.Approve, func(tap *Tap) { tap.Rotates = true }), ErrNotOneAct},
		"an approval that also dismisses":  {with(card.Approve, func(tap *Tap) { tap.Dismiss = []wire.Hash{{1}} }), ErrNotOneAct},
		"a rejection that also vouches":    {with(card.Reject, func(tap *Tap) { tap.NeverSaved = []wire.Hash{{3}} }), ErrNotOneAct},
		"a rejection of another's report":  {with(card.Reject, func(tap *Tap) { tap.Dismiss = []wire.Hash{{1}, {2}} }), ErrChanged},
		"a false alarm about another":      {Tap{Rejects: true, Device: stolen, Dismiss: []wire.Hash{{2}}}, ErrChanged},
		"an approval of other words":       {with(card.Approve, func(tap *Tap) { tap.Read[0]++ }), ErrChanged},
		"a rotation that nobody asked for": {*Rotation().Approve, ErrChanged},
		"a tap on no card":                 {Tap{Votes: true}, ErrNotOneAct},
	} {
		if s, _, err := decide(c.tap); !errors.Is(err, c.want) || len(s.Record.Approved)+len(s.Record.Rejected) > 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
	if s, _, err := decide(*card.Approve); err != nil || len(s.Record.Approved) != 1 {
		t.Errorf("the card's own approval: %v", err)
	}
	_, dismiss, err := decide(with(card.Reject, func(tap *Tap) { tap.Dismiss = []wire.Hash{{1}, {9}} }))
	if err != nil || !slices.Equal(dismiss, []wire.Hash{{1}}) {
		t.Errorf("the card's own rejection dismisses %v: %v", dismiss, err)
	}
}
