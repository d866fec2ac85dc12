package desk

import (
	"context"
	"errors"
	"net/http"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/challenge"
	"qmesh/internal/people/desk/wallet"
)

// mindRestores has each tap of a state tell the browser of restored vouchers, and of a restored desk. It adds the cards that those call for.
func (d *Desk) mindRestores(r *http.Request, s *state, admin wire.Key) {
	open, _ := d.cfg.Device.Challenges(r.Context(), admin) // the next state asks again
	behind := d.caughtUp(r.Context(), admin)
	told := wallet.Restore{MayBeOld: behind != nil, Recovered: d.pairingDir.unmarked(), Nonces: challenge.Nonces(open)}
	if told.MayBeOld {
		s.Warnings, s.Owed = append(s.Warnings, restoredWarning(behind)), nil
	}
	if r.FormValue("remove") == "" {
		if len(open) > 0 {
			s.Cards = append(s.Cards, card{Card: s.table.Vouching(open)})
		}
		if !told.MayBeOld && (told.Recovered || s.table.OwesAProposal()) {
			s.Cards = append(s.Cards, card{Card: wallet.Rotation()})
		}
	}
	tell := func(tap *wallet.Tap) *wallet.Tap {
		if tap != nil {
			tap = new(*tap)
			told.Rotates = tap.Rotates
			tap.Restore = told
		}
		return tap
	}
	s.Owed = tell(s.Owed)
	for i := range s.Cards {
		c := &s.Cards[i]
		c.Approve, c.Reject = tell(c.Approve), tell(c.Reject)
	}
}

// deliverTestimony passes on an answer to restored vouchers. A page that was drawn before the
// desk was restored or recovered calls its record sound, so that answer is dropped, and its card stays.
func (d *Desk) deliverTestimony(ctx context.Context, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	a, err := wire.Decode[challenge.Answer](encoded)
	if err != nil || !a.Recovered && (d.copied(a.Admin) || d.pairingDir.unmarked()) {
		return err
	}
	if err := d.cfg.Device.AnswerChallenges(ctx, a); !errors.Is(err, wire.ErrReplayed) {
		return err
	}
	return nil
}
