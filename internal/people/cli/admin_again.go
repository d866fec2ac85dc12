package cli

import (
	"context"
	"io"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// An admin who has signed at a device that is out of touch is told to run the command again at a connected one.

// proposeBuilt proposes the change that build makes of the membership, or else finds the one that it made before.
func (s *sitting) proposeBuilt(ctx context.Context, build func(*roster.Roster) (roster.Change, error)) error {
	var item signer.Item
	c, err := build(s.view.Roster())
	if err == nil {
		item, err = s.check(ctx, signer.Proposal{Change: c})
	}
	if err == nil {
		return s.publish(ctx, item)
	}
	stderr := s.Stderr
	s.Stderr = io.Discard // build has given its warnings
	c, repeated := s.view.Repeated(build)
	if s.Stderr = stderr; repeated {
		if item, err := s.check(ctx, signer.Proposal{Change: c}); err == nil && item.Stage != "" {
			return s.publish(ctx, item)
		}
	}
	return err
}

// sendKept follows a command that was refused, perhaps because of what its first run did. It hands the device
// the signatures that the key's record holds and the device lacks, and makes none.
func (s *sitting) sendKept(ctx context.Context) {
	if kept := s.view.Kept(); kept.Empty() || s.view.IsAdmin() != nil {
		return
	}
	var kept chain.Bundle
	err := s.key.Update(s.log, func(record *signer.Record) error {
		kept = s.begin(record.Clone(), s.ledger).Kept()
		return nil
	})
	if err == nil {
		_, err = s.svc.Import(ctx, kept.Encode())
	}
	if err == nil {
		s.notef("This device lacked signatures that you had made before, and now has them. See 'qmesh pending'.")
	}
}
