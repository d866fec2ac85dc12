package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

// mostAsked bounds the devices that are asked for the sake of one record. Of more, some are always off.
const mostAsked = 256

// signCaughtUp is sign, and if that held a vote back because the record is a copy, sign again once it has caught up.
// So an order never waits for that. It is for agents, which sign only at members. A person may have signed at any computer, so only they can say.
func (s *sitting) signCaughtUp(ctx context.Context, d decision, o signer.Options) (signer.Result, api.Outcome, error) {
	result, first, err := s.signInTime(ctx, d, o)
	if err != nil || !errors.Is(result.Held, signer.ErrOldRecord) {
		return result, first, err
	}
	if why := s.catchUp(ctx); why != nil {
		result.Held = fmt.Errorf("%w; %s", result.Held, failureLine(why))
		return result, first, nil
	}
	result, outcome, err := s.signInTime(ctx, d, o)
	outcome.Barred = append(outcome.Barred, first.Barred...)
	return result, outcome, err
}

// catchUp takes a copied vote record for the original, or says why it may still lack a vote.
func (s *sitting) catchUp(ctx context.Context) error {
	if err := gatherVotes(ctx, s.svc); err != nil {
		return err
	}
	if err := s.load(ctx); err != nil {
		return err
	}
	_, err := s.key.Recover(s.log, func(record *signer.Record) error {
		session := s.begin(record, s.ledger)
		s.noteAdopted(session)
		s.forfeitUses(session)
		return nil
	})
	return err
}

// forfeitUses follows the recovery of a record that was lost, or may be old.
func (s *sitting) forfeitUses(session *signer.Session) {
	for _, name := range session.ForfeitUses() {
		s.notef("This key's agent approves nothing for %s until 'qmesh delegate add' renews that delegation, since it cannot tell which uses it has spent.", name)
	}
}

func (s *sitting) noteAdopted(session *signer.Session) {
	if session.Adopted > 0 {
		s.notef("Took back %s that the mesh held and this key's record lacked. Was it restored from a backup?", count(session.Adopted, "vote"))
	}
}

// gatherVotes is askDevices, for a record that catches up with no person's word.
func gatherVotes(ctx context.Context, svc api.Service) error {
	if err := askDevices(ctx, svc); err != nil {
		return err
	}
	return checkNotRestored(ctx, svc)
}

// askDevices has a device fetch what waits at every other, or says why some vote may not have reached it. An admin can sign at any daemon.
func askDevices(ctx context.Context, svc api.Service) error {
	status, err := svc.Status(ctx)
	if err != nil {
		return err
	}
	for heard := []wire.Key{status.Key}; ; { // again, because what it fetches may admit more
		l, err := peekLedger(ctx, svc)
		if err != nil {
			return err
		}
		var unheard []wire.Key
		for m := range l.Roster().Scan() {
			if len(unheard) > mostAsked {
				break
			}
			if isDaemon := m.Via == (wire.Key{}); isDaemon && !l.Barred(m.Key) && !slices.Contains(heard, m.Key) {
				unheard = append(unheard, m.Key)
			}
		}
		if len(unheard) == 0 {
			return askedAll(l)
		} else if len(unheard) > mostAsked {
			return errors.New("the mesh is too large to ask every device")
		}
		level, err := svc.Level(ctx, unheard)
		if err != nil && !errors.Is(err, api.ErrNotRunning) {
			return fmt.Errorf("the other devices could not be asked: %w", err)
		}
		var silent []string
		for _, key := range unheard {
			if !slices.Contains(level, key) {
				silent = append(silent, l.Roster().Label(key))
			}
		}
		if slices.Sort(silent); len(silent) > 0 {
			return fmt.Errorf("these have not shown what they hold: %s", someOf(silent, 5))
		}
		heard = append(heard, level...)
	}
}

// askedAll says why the answers of all the members may not be enough: a lost laptop holds what was signed at it.
func askedAll(l *chain.Ledger) error {
	if len(l.BarredKeys()) > 0 || l.Roster().Removals().Count > 0 {
		return errors.New("removed devices cannot be asked what they hold")
	}
	return nil
}

// vouchForVotes asks the owner whether a device holds every vote of theirs, having fetched what it can.
func (a *app) vouchForVotes(ctx context.Context, svc api.Service, question string) (allAnswered bool, err error) {
	why := askDevices(ctx, svc)
	if why != nil {
		a.notef("WARNING: a vote may wait elsewhere, since %s.", failureLine(why))
	}
	return why == nil, a.confirm(ctx, question)
}
