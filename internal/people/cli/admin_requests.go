package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/outcome"
)

// A delegate's request may land from outside the queue, so it can be seen and rejected there.

// unanswered returns the open requests, and the removals that have lapsed.
func unanswered(ctx context.Context, svc api.Service) ([]delegation.Request, error) {
	requests, err := svc.Requests(ctx)
	lapsed, _ := svc.Lapsed(ctx) // release 9ee9c0cb keeps none
	return append(lapsed, requests.Open...), err
}

// requestsOutside returns the unanswered requests that are neither in the queue nor in force.
func requestsOutside(ctx context.Context, svc api.Service, l *chain.Ledger, waiting []signer.Item) ([]delegation.Request, error) {
	requests, err := unanswered(ctx, svc)
	return lists.Filter(requests, func(r delegation.Request) bool {
		return !r.InForce(l) && !slices.ContainsFunc(waiting, func(item signer.Item) bool { return item.Hash() == r.Tally.Change })
	}), err
}

// requestsAmong returns the requests that some ids name, and the other ids.
func requestsAmong(open []delegation.Request, ids []string) (named []delegation.Request, others []string) {
	others = slices.Clone(ids)
	for _, r := range open {
		before := len(others)
		if others = slices.DeleteFunc(others, func(id string) bool { return len(id) >= minID && startsID(id, r.Tally.Change) }); len(others) < before {
			named = append(named, r)
		}
	}
	return named, others
}

func describeRequest(l *chain.Ledger, r delegation.Request, full bool) string {
	c := *r.Change
	c.Warrant = nil
	what := signer.Summary(l.Roster(), &c)
	if full {
		what = lists.Few(signer.Describe(l.Roster(), &c), delegation.MaxBytes)
	}
	if time.Since(c.Proposed()) > roster.RequestLifetime {
		return fmt.Sprintf("Request %s by %s has lapsed: %s.", r.Tally.Change.Short(), r.Change.Warrant.Name, what)
	}
	return fmt.Sprintf("Request %s by %s is open outside the queue, and may still land: %s. %d of the %d agents that it needs have approved. To end it, run 'qmesh reject %[1]s'.",
		r.Tally.Change.Short(), r.Change.Warrant.Name, what, min(len(r.Tally.Approvals), l.Roster().Authority().K), l.Roster().Authority().K)
}

// rejectRequests ends each request among ids, as an admin or as its own delegate. It returns the other ids.
func (s *sitting) rejectRequests(ctx context.Context, ids []string) (others []string, _ error) {
	if len(ids) == 0 || !s.connected() {
		return ids, nil
	}
	open, err := requestsOutside(ctx, s.svc, s.ledger, s.view.Survey().Waiting)
	named, others := requestsAmong(open, ids)
	if err != nil || len(named) == 0 {
		return others, err
	}
	for _, r := range named {
		if err := s.checkAdmin(); err != nil && r.Change.Warrant.Key != s.key.Public() {
			return nil, err
		}
		s.notef("End request %s: %s", r.Tally.Change.Short(), signer.Summary(s.ledger.Roster(), r.Change))
	}
	if err := s.confirm(ctx, "Sign?"); err != nil {
		return nil, err
	}
	if err := s.key.Unlock(); err != nil {
		return nil, err
	}
	for _, r := range named {
		if err := s.endRequest(ctx, r); err != nil {
			return nil, err
		}
	}
	return others, nil
}

func (s *sitting) endRequest(ctx context.Context, r delegation.Request) error {
	id := r.Tally.Change
	d, err := reports.Dismiss(s.ledger.Scope(), s.key, id)
	if err == nil {
		err = s.svc.Dismiss(ctx, d)
	}
	if err == nil {
		err = s.refresh(ctx)
	}
	if err != nil {
		return err
	}
	queued := slices.ContainsFunc(s.view.Survey().Waiting, func(item signer.Item) bool { return item.Hash() == id })
	if queued || r.InForce(s.ledger) || s.ledger.Fate(id, r.Change.Base, s.ledger.Head().Hash) == chain.Landed {
		return errPastRejecting
	}
	requests, err := s.svc.Requests(ctx)
	if err != nil {
		return err
	} else if still, _ := requestsAmong(requests.Open, []string{id.String()}); len(still) > 0 {
		return withNext(fmt.Errorf("this device's daemon has not ended request %s", id.Short()), "restart it with this release")
	}
	s.track(outcome.Subject{ID: id, Change: *r.Change, From: s.began + 1, Rejected: true, Request: true})
	s.notef("Ended request %s here. Agents that this does not reach, as on daemons of release 9ee9c0cb, can still land it if they are a quorum. --wait tells when none can.", id.Short())
	for _, key := range lists.Filter(r.Change.Remove, s.ledger.Barred) {
		s.notef("But %s is cut off already, and stays so.", s.ledger.Roster().Label(key))
	}
	return nil
}
