package cli

import (
	"context"
	"errors"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/seal"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

// mustAnswer returns how many of a set of sealers it takes to seal. A restored one may wait for more than a quorum.
func mustAnswer(a *roster.Authority, restored []wire.Key) int {
	return min(len(a.Sealers()), 1+seal.Witnesses(len(a.Sealers()), a.Q(), slices.ContainsFunc(restored, a.IsSealer)))
}

// attending runs a command, and then answers a restored voucher that waits for the admins. The command may have had no new vote to cast.
func (s *sitting) attending(ctx context.Context, command func() error) error {
	challenge, _ := s.svc.Challenge(ctx) // an earlier release's daemon has none
	if challenge == (wire.Hash{}) || s.delegated() {
		return command()
	}
	earlier := s.view.OpenVotes()
	outcome := command()
	if outcome != nil && !errors.Is(outcome, signer.ErrUnsealed) {
		return outcome
	}
	if err := s.answerChallenge(ctx, challenge, earlier); err != nil {
		s.notef("WARNING: this voucher was restored, and this key cannot vouch for its log: %s.", failureLine(err))
	} else {
		s.notef("This voucher was restored. It now has this key's word that it lacks nothing which the key has signed or seen.")
	}
	return outcome
}

func (s *sitting) answerChallenge(ctx context.Context, challenge wire.Hash, earlier []wire.Hash) error {
	if err := errors.Join(s.key.Unlock(), s.load(ctx)); err != nil {
		return err
	}
	var session *signer.Session
	err := s.key.Update(s.log, func(record *signer.Record) error {
		session = s.begin(record, s.ledger)
		switch {
		case s.key.Copied():
			return errors.New("its vote record was restored or copied too")
		case session.Behind():
			return errors.New("it has seen a newer log")
		}
		return nil
	})
	if err != nil {
		return err
	}
	if lacked := session.Undelivered(); !lacked.Empty() {
		if _, err := s.svc.Import(ctx, lacked.Encode()); err != nil && !errors.Is(err, wire.ErrReplayed) {
			return err
		}
	}
	attendance, err := seal.Attend(s.ledger.Scope(), s.key, challenge, lists.Among(session.OpenVotes(), earlier)...)
	if err != nil {
		return err
	}
	return s.svc.Attend(ctx, attendance)
}

// checkNotRestored keeps a restored key and a restored voucher from vouching for each other.
func checkNotRestored(ctx context.Context, svc api.Service) error {
	status, err := svc.Status(ctx)
	if err != nil || !status.Restored {
		return err
	}
	return withNext(errors.New("this device was restored too, and may lack the same votes"),
		"run this again once it has a lease; if too few admins have kept their records for that, switch on every device and add --force")
}
