package cli

import (
	"context"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/outcome"
)

// findReports returns the open reports that some ids name, and the other ids.
func findReports(ctx context.Context, svc api.Service, ids []string) (named []api.Report, others []string, err error) {
	if len(ids) == 0 {
		return nil, nil, nil
	}
	open, err := openReports(ctx, svc)
	named, others = namedAmong(open, ids)
	return named, others, err
}

func namedAmong(open []api.Report, ids []string) (named []api.Report, others []string) {
	for _, id := range ids {
		i := slices.IndexFunc(open, func(r api.Report) bool { return len(id) >= minID && startsID(id, r.Hash) })
		if i < 0 {
			others = append(others, id)
		} else if !slices.Contains(named, open[i]) {
			named = append(named, open[i])
		}
	}
	return named, others
}

// dismiss closes reports as false alarms.
func (s *sitting) dismiss(ctx context.Context, open []api.Report) error {
	for _, r := range open {
		d, err := reports.Dismiss(s.ledger.Scope(), s.key, r.Hash)
		if err == nil {
			err = s.svc.Dismiss(ctx, d)
		}
		if err != nil {
			return err
		}
		s.track(outcome.Subject{ID: r.Hash, From: s.began + 1, Rejected: true, Report: true})
		s.notef("Dismissed report %s, on %s.", r.ID, r.Device)
		if left := account.Now(s.view.Ledger, r.Key).StillSigned(); left != "" {
			s.notef("But %s.", left)
		}
	}
	return nil
}

// approveReports proposes, or joins, the removal that each report among ids asks for. It returns the other ids.
// "approve --all" covers no report, since no admin has vouched for one.
func (s *sitting) approveReports(ctx context.Context, ids []string) (others []string, err error) {
	named, others, err := findReports(ctx, s.svc, ids)
	if len(others) > 0 {
		granted, _ := s.svc.Granted(ctx) // release 9ee9c0cb lacks this, and the ids are then reported as unknown
		granted, others = namedAmong(granted, others)
		named = append(named, granted...)
	}
	for _, r := range named {
		c := roster.Change{Remove: []wire.Key{r.Key}}
		if left, _ := s.skipRemoved(nil, c.Remove); left == nil {
			s.trackRemoved(c.Remove)
			continue
		}
		if s.ledger.Roster().Format() >= 2 {
			c.Reason = r.Grounds()
		}
		if err := s.remove(ctx, signer.Proposal{Change: c}); err != nil {
			return nil, err
		}
	}
	if err != nil || len(others) == 0 {
		return nil, err
	}
	return s.approveRequests(ctx, others)
}

// approveRequests does the same for the delegates' requests to cut a device off, which the agents have yet to put in the queue.
func (s *sitting) approveRequests(ctx context.Context, ids []string) (others []string, err error) {
	requests, err := unanswered(ctx, s.svc)
	for _, id := range ids {
		i := slices.IndexFunc(requests, func(r delegation.Request) bool {
			return len(id) >= minID && startsID(id, r.Tally.Change) && !lists.Every(r.Change.Remove, s.ledger.Barred)
		})
		if i < 0 || slices.ContainsFunc(s.view.Survey().Waiting, func(item signer.Item) bool { return startsID(id, item.Hash()) }) {
			others = append(others, id)
			continue
		}
		asked := requests[i].Change
		s.notef("%s asked for this, and too few agents approved. It now takes a quorum of admins.", asked.Warrant.Name)
		if err := s.remove(ctx, signer.Proposal{Change: roster.Change{Remove: asked.Remove, Reason: asked.Reason}}); err != nil {
			return nil, err
		}
	}
	return others, err
}

// rejectReports dismisses each report among ids, once it has taken back this admin's signature on the removal, and each open request.
// It returns the other ids.
func (s *sitting) rejectReports(ctx context.Context, ids []string) (others []string, err error) {
	named, others, err := findReports(ctx, s.svc, ids)
	if err == nil {
		others, err = s.rejectRequests(ctx, others)
	}
	if len(named) == 0 || err != nil {
		return others, err
	}
	var d decision
	var unsigned []wire.Key
	s.showDismissals(named)
	for _, r := range named {
		if item, signed := s.view.FalseAlarm(r.Key); !signed {
			unsigned = append(unsigned, r.Key)
		} else if !slices.ContainsFunc(d.reject, func(o signer.Item) bool { return o.ID == item.ID }) {
			d.reject = append(d.reject, item)
		}
	}
	if d.reject == nil {
		err = s.confirm(ctx, "Sign?")
	} else {
		err = s.decide(ctx, d)
	}
	if err == nil && unsigned != nil {
		err = s.spare(ctx, unsigned)
	}
	if err != nil {
		return nil, err
	}
	return others, s.dismiss(ctx, named)
}

// spare keeps the owner's word against removals that nobody has signed here.
func (s *sitting) spare(ctx context.Context, keys []wire.Key) error {
	if err := s.checkAdmin(); err != nil {
		return err
	}
	defer s.keepCheckpoint(ctx)
	return s.key.Update(s.log, func(record *signer.Record) error {
		session := s.begin(record, s.ledger)
		for _, key := range keys {
			session.Spare(key)
		}
		return nil
	})
}

// recallDismissals gives the view the dismissals that the device holds of this admin's, since a restored record may lack them.
func (s *sitting) recallDismissals(ctx context.Context) error {
	cutsOff := func(item signer.Item) bool { return len(item.CutsOff(s.ledger)) > 0 }
	if !slices.ContainsFunc(s.view.Survey().Waiting, cutsOff) {
		return nil
	}
	spared, err := s.svc.Spared(ctx, s.key.Public())
	s.view.Dismissed(spared)
	return err
}

// reportsBehind returns the open reports that ask for some removals, and would ask again if those alone were rejected.
// It says that they will be dismissed, so it comes before the prompt.
func (s *sitting) reportsBehind(ctx context.Context, rejected []signer.Item) ([]api.Report, error) {
	open, err := openReports(ctx, s.svc)
	open = slices.DeleteFunc(open, func(r api.Report) bool {
		return !slices.ContainsFunc(rejected, func(item signer.Item) bool { return slices.Contains(item.Clears(), r.Key) })
	})
	s.showDismissals(open)
	return open, err
}

func (s *sitting) showDismissals(open []api.Report) {
	for _, r := range open {
		s.notef("Dismiss as a false alarm, for every admin: the report by %s on %s (key %s)", r.Reporter, r.Device, r.Key.Short())
	}
}
