package cli

import (
	"context"
	"errors"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
)

// introduce lets an admin sign at their own device before it is admitted. Members tell
// such a device nothing, and take no signatures from it, until an admin vouches for it.
// An agent that serves a desk never does, since the desk's user could pose as the daemon and name any key.
func (s *sitting) introduce(ctx context.Context) error {
	if !s.connected() || s.isAgent {
		return nil
	}
	w, err := s.svc.Introduce(ctx, nil)
	if errors.Is(err, wire.ErrNeedsUpgrade) { // a daemon of an earlier version
		return nil
	} else if err != nil || !w.Waiting || w.Syncs {
		return err
	}
	s.notef("This device (key %s) awaits admission to log %s.", w.Key.Short(), w.Log.Short())
	if err := s.confirm(ctx, "Let it read the log and pass on signatures meanwhile?"); err != nil {
		return err
	}
	if err := s.key.Unlock(); err != nil {
		return err
	}
	pass, err := replica.SignPass(wire.Scope{Log: w.Log}, s.key, w.Key)
	if err == nil {
		w, err = s.svc.Introduce(ctx, wire.Encode(pass))
	}
	if err == nil && w.Waiting && !w.Syncs {
		s.notef("WARNING: no member has answered. Check that this is an admin's key, and see 'qmesh status'.")
	}
	return err
}
