package cli

import (
	"context"
	"io"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/outcome"
)

// An admin who has signed at a device that is out of touch is told to run the command again at a connected one.

// proposeBuilt proposes the change that build makes of the membership, or else finds the one that it made before.
func (s *sitting) proposeBuilt(ctx context.Context, build func(*roster.Roster) (roster.Change, error)) error {
	var item signer.Item
	c, err := build(s.view.Roster())
	var requests api.Requests
	if s.delegated() { // who is told to run a command again until it is accepted
		var err error
		if requests, err = s.svc.Requests(ctx); err != nil {
			return err
		}
		if logged, done := s.view.Logged(c, requests.Open, requests.Taken); done {
			s.printf("%s", logged.ID().Short())
			s.track(outcome.Subject{ID: logged.ID(), From: logged.Base + 1})
			return s.tellLogged(ctx, logged.ID(), logged.Base)
		}
	}
	if err == nil {
		item, err = s.check(ctx, signer.Proposal{Change: c})
	}
	if err == nil {
		return s.publish(ctx, item)
	}
	stderr := s.Stderr
	s.Stderr = io.Discard // build has given its warnings
	c, repeated := s.view.Repeated(build)
	correction, corrects, refusal := s.view.Correction(build, requests.Open)
	if s.Stderr = stderr; corrects {
		if refusal == nil {
			refusal = s.checkDelegated(correction)
		}
		if refusal != nil {
			return refusal
		}
		return s.publish(ctx, correction)
	}
	if repeated {
		if item, err := s.check(ctx, signer.Proposal{Change: c}); err == nil && item.Stage != "" {
			return s.publish(ctx, item)
		}
	}
	return err
}

// tellUndelivered follows a command that was refused, perhaps because of what its first run did.
// It sends nothing: the owner may have come to take that signature back, and has been asked nothing.
func (s *sitting) tellUndelivered() {
	for _, item := range s.view.UndeliveredItems() {
		s.notef("This device lacks your signature on %s: %s. To send it, run 'qmesh approve %[1]s'.", item.ID, item.Summary)
	}
}
