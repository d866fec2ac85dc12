package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
	"qmesh/internal/people/outcome"
)

// A pendingError says that what a command asked for has not happened yet, and still may.
type pendingError struct{ error }

func (e pendingError) Unwrap() error { return e.error }

// An untoldError says that this device cannot tell whether what a command asked for has happened.
type untoldError struct{ error }

func (e untoldError) Unwrap() error { return e.error }

// gapPatience is how long a device that has caught up by a checkpoint gets to fetch the entries before that.
const gapPatience = 5 * time.Second

// A followUp is what --wait and --json add to every signing command.
type followUp struct {
	cmd      *cobra.Command
	patience time.Duration
	json     bool
	report   outcome.Report
	// confirmed is outcome.Facts.Confirmed.
	confirmed map[wire.Hash]outcome.Stage
}

func (a *app) withFollowUp(cmd *cobra.Command) *followUp {
	f := &followUp{cmd: a.withJSON(cmd), confirmed: map[wire.Hash]outcome.Stage{}}
	cmd.Flags().DurationVar(&f.patience, "wait", 0, "wait up to `TIME` for it to take effect, and exit with 3 if it still waits")
	return f
}

func (f *followUp) open() bool {
	return f.report.State == outcome.Pending || f.report.State == outcome.Untold
}

func (f *followUp) waits() bool { return f.cmd.Flags().Changed("wait") }

// reporting makes the report all that --json prints on standard output, whether or not the command fails.
func (f *followUp) reporting(a *app, run runFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		if f.json = a.json; !f.json {
			return run(cmd, args)
		}
		stdout := a.Stdout
		a.Stdout, a.json = a.Stderr, false
		err := run(cmd, args)
		a.Stdout, a.json = stdout, true
		if err != nil && !errors.As(err, new(pendingError)) && !f.open() {
			f.report.State, f.report.Error, f.report.Reason = outcome.Failed, failureLine(err), wire.Reason(err)
		}
		f.report.Changes = orEmpty(f.report.Changes)
		return cmp.Or(err, report(a, f.report, nil))
	}
}

// conclude follows what a sitting has signed, given how the command itself has ended. What it has left undone fails it all the same.
func (f *followUp) conclude(ctx context.Context, s *sitting, ended error) error {
	err := f.follow(ctx, s, ended)
	if err != nil && s.undone != nil && !errors.Is(err, s.undone) {
		s.notef("WARNING: %s.", failureLine(s.undone))
	}
	return cmp.Or(err, s.undone)
}

func (f *followUp) follow(ctx context.Context, s *sitting, ended error) error {
	unanswered := errors.As(ended, new(unansweredError))
	if !f.waits() && !f.json || ended != nil && len(s.subjects) == 0 {
		return ended
	}
	if len(s.subjects) == 0 { // it found nothing to sign, perhaps because of what this key has approved already
		s.trackApproved()
	}
	if unanswered {
		f.patience -= agentPatience - s.haste
	}
	err := f.look(ctx, s)
	if audit.DaemonAway(err) {
		f.report.State, err = outcome.Pending, nil
	}
	if ended != nil && s.undelivered { // an agent or a later command hands it over, so it has not failed for good
		f.report.State, f.report.Error, f.report.Reason = outcome.Untold, failureLine(ended), wire.Reason(ended)
		return ended
	}
	if ended != nil && (!unanswered || !f.waits()) {
		if !unanswered {
			f.report.State = outcome.Failed
		}
		return ended
	}
	if err == nil && f.open() && f.patience > 0 && s.connected() {
		err = f.await(ctx, s)
	}
	switch {
	case err != nil:
		return fmt.Errorf("the signatures stand, but their outcome is not known: %w", err)
	case !f.waits():
		return nil
	case f.report.State == outcome.Failed:
		return withNext(errors.New(f.report.Error), "see 'qmesh log' and 'qmesh pending'")
	case f.report.State == outcome.Pending:
		return pendingError{f.stillOpen(s)}
	case f.report.State == outcome.Untold:
		return untoldError{f.stillOpen(s)}
	}
	for _, c := range f.report.Changes {
		s.notef("%s: %s", c.ID, c.Stage)
	}
	return nil
}

// stillOpen says why there is no outcome yet, and what to do about that.
func (f *followUp) stillOpen(s *sitting) error {
	for i, c := range f.report.Changes {
		switch c.Stage {
		case outcome.Unconfirmed:
			if time.Now().Before(c.OpenUntil) {
				return withNext(fmt.Errorf("request %s is ended here, but some daemon has not confirmed that, and agents there can approve it until %s", c.ID, c.OpenUntil.UTC().Format(time.RFC3339)),
					"look at 'qmesh log' then, or stop the delegate now with 'qmesh delegate remove %s'", s.subjects[i].Change.Warrant.Name)
			}
			return withNext(fmt.Errorf("%s is %s on this device, but too few others have confirmed that", c.ID, c.Here),
				"run this again at a connected member of the mesh, or carry the signatures there with 'qmesh export FILE'")
		case outcome.Unknown:
			return withNext(fmt.Errorf("%s no longer waits, and this device lacks the entries that would show whether it is in the log", c.ID),
				"see 'qmesh log --from %d' at a voucher", s.subjects[i].From)
		}
	}
	return withNext(errors.New("it still waits"), "%s", f.goingOn(s))
}

// goingOn says how to wait longer. An admin's first command would fail, with nothing to do, once its change is accepted.
func (f *followUp) goingOn(s *sitting) string {
	switch {
	case s.delegated():
		return "run this again to go on waiting"
	case slices.ContainsFunc(s.subjects, func(o outcome.Subject) bool { return o.Rejected }):
		return "see 'qmesh pending'"
	}
	ids := lists.Map(s.subjects, func(o outcome.Subject) string { return o.ID.Short() })
	return fmt.Sprintf("to go on waiting, run 'qmesh approve %s --wait %s'", strings.Join(ids, " "), f.patience)
}

// await waits out a restart of the daemon too.
func (f *followUp) await(ctx context.Context, s *sitting) (err error) {
	limited, stop := context.WithTimeout(ctx, f.patience)
	defer stop()
	waited := time.Now()
	for news := audit.News(limited, s.svc); f.open() && time.Since(waited) < gapPatience && news() == nil; {
		if err = f.look(ctx, s); err != nil && !audit.DaemonAway(err) {
			return err
		}
		if f.report.State == outcome.Pending {
			waited = time.Now()
		}
	}
	return ctx.Err()
}

// look judges the subjects, and asks other devices to confirm what only this one knows.
func (f *followUp) look(ctx context.Context, s *sitting) error {
	if err := f.judge(ctx, s); err != nil {
		return err
	}
	if s.askAgain(ctx, f.report) {
		return f.judge(ctx, s)
	}
	confirmed := outcome.Confirm(ctx, s.svc, f.report)
	if len(confirmed) == 0 {
		return nil
	}
	maps.Copy(f.confirmed, confirmed)
	return f.judge(ctx, s)
}

func (f *followUp) judge(ctx context.Context, s *sitting) error {
	facts := outcome.Facts{Confirmed: f.confirmed}
	if s.delegated() {
		requests, err := s.svc.Requests(ctx)
		if facts.Requests = requests.Open; err != nil {
			return err
		}
	}
	err := s.refresh(ctx)
	if facts.Ledger, facts.Queue = s.ledger, s.view.Survey().Waiting; err == nil && len(s.subjects) > 0 {
		first := slices.MinFunc(s.subjects, func(a, b outcome.Subject) int { return cmp.Compare(a.From, b.From) })
		facts.Entries, err = s.svc.Log(ctx, api.LogQuery{From: first.From, Actions: true})
	}
	if err == nil && len(s.ledger.Roster().Authority().Vouchers) == 1 {
		facts.Alone, _ = s.lacksNews(ctx) // the rest of its answer is for a command that has yet to sign
	}
	if err == nil {
		f.report = facts.Judge(s.subjects)
	}
	return err
}

// track notes a change whose outcome is the command's.
func (s *sitting) track(subject outcome.Subject) {
	if !slices.ContainsFunc(s.subjects, func(o outcome.Subject) bool { return o.ID == subject.ID }) {
		s.subjects = append(s.subjects, subject)
	}
}

func (s *sitting) trackItems(items []signer.Item, rejected bool) {
	for _, item := range items {
		s.track(outcome.Subject{ID: item.Hash(), Change: item.Change(), From: s.began + 1, Rejected: rejected})
	}
}

// trackApproved notes all that waits with this key's approval, or for its vote.
func (s *sitting) trackApproved() {
	s.trackItems(lists.Filter(s.view.Survey().Waiting, func(item signer.Item) bool { return item.Approved || s.view.Owes(item) }), false)
}
