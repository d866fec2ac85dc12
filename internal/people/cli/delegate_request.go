package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
	"qmesh/internal/people/outcome"
)

// A delegate runs the admins' own commands. Where an admin would sign an approval, it signs a request, and waits for the agents.

// agentPatience is how long a delegate's command waits for its change to be accepted.
const agentPatience = 20 * time.Second

func (s *sitting) delegated() bool {
	_, ok := s.view.Delegation()
	return ok
}

// awaitGrant gives a delegation that the admins have just signed the time to be accepted.
func (s *sitting) awaitGrant(ctx context.Context) error {
	return s.await(ctx, func() (bool, error) {
		_, waits := s.view.AwaitedGrant()
		return !waits || s.delegated(), nil
	})
}

// checkAdmin refuses any key but an admin's.
func (s *sitting) checkAdmin() error {
	err := s.view.IsAdmin()
	if errors.Is(err, roster.ErrUndelegated) {
		return withNext(err, "see 'qmesh delegate list' and 'qmesh pending'")
	}
	return withNext(err, "see 'qmesh admin list'")
}

// checkDelegated refuses a change that the sitting's key could not ask for, if that is a delegate's.
func (s *sitting) checkDelegated(item signer.Item) error {
	if !s.delegated() {
		return nil
	}
	if !s.connected() {
		return api.ErrNotRunning
	}
	if item.Change().Warrant != nil {
		return nil
	}
	_, err := s.view.DraftRequest(item.Change(), nil)
	if c := item.Change(); c.OnlyAsksToRemove() {
		return withNext(err, "nothing was signed, so see 'qmesh delegate list', or ask the admins with 'qmesh report %s'", s.ledger.Roster().Label(c.Remove[0]))
	}
	return withNext(err, "nothing was signed, so see 'qmesh delegate list', or ask an admin")
}

// request asks the agents for a change, and prints its id.
func (s *sitting) request(ctx context.Context, item signer.Item) error {
	s.asked = true
	effects, _ := signer.Preview(s.view.Saved(), item.Change())
	s.notef("Ask the admins' agents to:")
	for _, line := range slices.Concat(item.Brief(), effects) {
		s.notef("  %s", line)
	}
	if err := s.confirm(ctx, "Sign?"); err != nil {
		return err
	}
	if err := s.key.Unlock(); err != nil {
		return err
	}
	err := s.signAndFollow(ctx, item.Change())
	if errors.Is(err, errUsesForgotten) {
		s.notef("This computer had forgotten an earlier request with the same uses, as after a restore. Asking again.")
		s.subjects = s.subjects[:len(s.subjects)-1]
		err = s.signAndFollow(ctx, item.Change())
	}
	return err
}

var errUsesForgotten = withNext(errors.New("an earlier request has taken the same uses"), "run this again")

func (s *sitting) signAndFollow(ctx context.Context, c roster.Change) error {
	r, err := s.signRequest(ctx, c)
	if errors.Is(err, chain.ErrQuota) && len(c.Remove) > 0 {
		return withNext(err, "nothing is cut off; this device reports that to the admins, but phone one too")
	} else if err != nil {
		return withNext(err, "nothing was asked for")
	}
	s.printf("%s", r.Tally.Change.Short())
	s.track(outcome.Subject{ID: r.Tally.Change, Change: *r.Change, From: r.Change.Base + 1})
	return s.followRequest(ctx, r)
}

// signRequest signs and spreads a request, unless the delegate has asked for the same already.
func (s *sitting) signRequest(ctx context.Context, c roster.Change) (r delegation.Request, err error) {
	if c.Warrant != nil { // it waits in the queue
		requests, err := s.svc.Requests(ctx)
		if err != nil || s.view.IsLast(&c, requests.Open) {
			return delegation.Request{Change: &c, Tally: chain.Tally{Change: c.ID()}}, err
		}
	}
	err = s.key.Update(s.log, func(record *signer.Record) error {
		requests, err := s.svc.Requests(ctx)
		if err == nil && time.Since(s.loaded) > freshFor {
			err = s.load(ctx)
		}
		if err == nil {
			r, err = s.begin(record, s.ledger).Request(c, requests.Open, requests.Taken)
		}
		return err
	})
	queued := func(item signer.Item) bool { return item.Hash() == r.Tally.Change }
	if err != nil || slices.ContainsFunc(s.view.Survey().Waiting, queued) {
		return r, err
	}
	return r, s.svc.Request(ctx, r)
}

// followRequest waits for a request to close, and fails unless the accepted log has done all of it.
func (s *sitting) followRequest(ctx context.Context, r delegation.Request) error {
	id, open := r.Tally.Change, true
	for deadline := time.Now().Add(agentPatience - s.haste); open && time.Now().Before(deadline); {
		if err := wait.For(ctx, busyEvery/2); err != nil {
			return err
		}
		requests, err := s.svc.Requests(ctx)
		if audit.DaemonAway(err) {
			continue
		} else if err != nil {
			return err
		}
		i := slices.IndexFunc(requests.Open, func(o delegation.Request) bool { return o.Tally.Change == id })
		if open = i >= 0; open {
			r = requests.Open[i]
		}
	}
	if err := s.refresh(ctx); audit.DaemonAway(err) {
		return unansweredError{fmt.Errorf("the request may be open at other devices, but its outcome is not known: %w", err)}
	} else if err != nil {
		return err
	}
	if !open && s.view.CheckRequest(r.Change, time.Now().Unix()) == nil && errors.Is(s.svc.Request(ctx, r), roster.ErrUndelegated) {
		return errUsesForgotten
	}
	for _, key := range r.Change.Remove {
		if s.ledger.Barred(key) {
			s.notef("The order against %s is complete. Follow the cut-off with 'qmesh receipts %s'.", s.ledger.Roster().Label(key), key.Short())
		} else {
			s.notef("WARNING: %s is NOT cut off. This device reports that to the admins, who see it in 'qmesh pending'. If it is stolen, phone one too.", s.ledger.Roster().Label(key))
		}
	}
	if s.ledger.Fate(id, r.Change.Base, s.ledger.Head().Hash) == chain.Landed {
		return s.tellLogged(ctx, id, r.Change.Base)
	}
	return unansweredError{s.whyNotLogged(r, open)}
}

// askAgain hands the daemon each of the sitting's requests that it no longer holds, and reports whether it took any. A restart
// loses a request that is still open elsewhere, so only the daemon's refusal, or the request's age, shows that one has ended.
func (s *sitting) askAgain(ctx context.Context, r outcome.Report) (taken bool) {
	for i, c := range r.Changes {
		request := &s.subjects[i].Change
		lost := c.Here == outcome.Dropped && !s.subjects[i].Rejected
		if !lost || !s.delegated() || request.Warrant == nil || time.Since(time.UnixMilli(request.Made)) > roster.RequestLifetime {
			continue
		}
		err := s.svc.Request(ctx, delegation.Request{Change: request, Tally: chain.Tally{Change: c.Hash}})
		taken = taken || err == nil || audit.DaemonAway(err)
	}
	return taken
}

// An unansweredError says that a delegate's request is not in the log, so that --wait may go on waiting for it.
type unansweredError struct{ error }

func (e unansweredError) Unwrap() error { return e.error }

func notAccepted(item signer.Item) error {
	return withNext(fmt.Errorf("it is not accepted yet: %s", signatures(item)), "see 'qmesh pending %s'", item.ID)
}

func (s *sitting) whyNotLogged(r delegation.Request, open bool) error {
	waiting, k := s.view.Survey().Waiting, s.ledger.Roster().Authority().K
	if i := slices.IndexFunc(waiting, func(item signer.Item) bool { return item.Hash() == r.Tally.Change }); i >= 0 {
		return notAccepted(waiting[i])
	}
	next := fmt.Sprintf("the request stays open for %.0f minutes in all; run this again to follow it, or ask an admin", roster.RequestLifetime.Minutes())
	switch err := s.view.CheckRequest(r.Change, time.Now().Unix()); {
	case err != nil:
		return err
	case !open:
		return withNext(errors.New("an admin has dismissed the request, or this device has lost it"), "see 'qmesh log', and ask again if it is not there and is still wanted")
	case len(r.Tally.Approvals) >= k:
		return withNext(errors.New("the agents have approved it, and it waits for the vouchers, or behind the changes in 'qmesh pending'"), "%s", next)
	}
	var silent []string
	for _, admin := range s.ledger.Roster().Authority().Admins {
		if _, approved := r.Tally.By(admin.Key); !approved {
			silent = append(silent, admin.Name)
		}
	}
	slices.Sort(silent)
	return withNext(fmt.Errorf("only %d of the %d agents that it needs have approved it, and not those of %s", len(r.Tally.Approvals), k, someOf(silent, 9)), "%s", next)
}

func (s *sitting) tellLogged(ctx context.Context, id wire.Hash, base uint64) error {
	entries, err := s.svc.Log(ctx, api.LogQuery{From: base + 1})
	for _, e := range entries {
		i := slices.IndexFunc(e.Changes, func(c api.Change) bool { return c.ID == id })
		if i >= 0 && e.Changes[i].Amended {
			return withNext(errors.New("another change came first, so this one was not done as written"), "see 'qmesh log --from %d'", e.Position)
		} else if i >= 0 {
			s.notef("%s is accepted, in entry %d.", id.Short(), e.Position)
		}
	}
	return err
}
