package wallet

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/signer"
)

// A Restore is what a tap says of disks that came back from backups. The desk fills it in.
type Restore struct {
	// MayBeOld means that the desk's record is a copy, from which no vote may be cast.
	MayBeOld bool `json:"may_be_old,omitempty"`
	// Recovered means that a copy has been taken for the original.
	Recovered bool `json:"recovered,omitempty"`
	// Nonces are those of the restored vouchers' challenges, which any tap answers.
	Nonces []wire.Hash `json:"nonces,omitempty"`
	// Rotates proposes a fresh group secret, whose acceptance ends the mark of a recovery.
	Rotates bool `json:"rotates,omitempty"`
}

// restoreOf merges what some taps say.
func restoreOf(taps []Tap) (r Restore) {
	for _, t := range taps {
		r.MayBeOld, r.Recovered, r.Rotates = r.MayBeOld || t.MayBeOld, r.Recovered || t.Recovered, r.Rotates || t.Rotates
		if len(t.Nonces) > 0 {
			r.Nonces = t.Nonces
		}
	}
	return r
}

// begin comes before the sitting's own votes, so that they raise no doubt. It returns the answer to the challenges, if there are any.
func (r Restore) begin(s *signer.Session, key wire.Signer) ([]byte, error) {
	if r.Recovered {
		s.MarkRecovered()
	}
	if r.Rotates {
		if err := rotate(s); err != nil {
			return nil, err
		}
	}
	if len(r.Nonces) == 0 {
		return nil, nil
	}
	answer, err := s.Testify(r.MayBeOld).Sign(s.Ledger.Scope(), key, r.Nonces)
	return wire.Encode(answer), err
}

func rotate(s *signer.Session) error {
	item, err := s.Prepare(signer.Proposal{Change: roster.Change{Secret: &secret.Envelope{}}})
	if err != nil {
		return err
	}
	return s.Approve(item)
}

// Vouching returns the card that answers some restored vouchers, for an admin who may have nothing else to tap.
func (t *Table) Vouching(open []challenge.Challenge) Card {
	var names []string
	for _, c := range open {
		names = append(names, t.ledger.Roster().Label(c.Voucher))
	}
	slices.Sort(names)
	return Card{
		Name: "vouch", Title: "A gateway was restored from a backup, and waits for the admins", Needs: 1, Lines: slices.Compact(names),
		Status:  []string{"Tell it which changes you have signed and seen, so that it can find out whether it has lost any. This approves nothing."},
		Approve: &Tap{Label: "Tell it", Votes: true},
	}
}

// OwesAProposal reports whether the admin's record bears the mark of a recovery, and no proposal that would end it waits.
func (t *Table) OwesAProposal() bool { return t.session.Record.OwesAProposal() }

// Rotation returns the card that makes such a proposal.
func Rotation() Card {
	return Card{
		Name: "rotate", Title: "Finish the recovery of your desk", Needs: 1,
		Status: []string{"Until the other admins approve a change that you have proposed, your word counts for less if a gateway is restored or lost. " +
			"This proposes a fresh group secret, which changes nobody's access."},
		Approve: &Tap{Label: "Propose it", Votes: true, Restore: Restore{Rotates: true}},
	}
}
