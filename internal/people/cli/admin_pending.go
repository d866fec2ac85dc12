package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

func (a *app) pendingCommand() *cobra.Command {
	var keyFile string
	cmd := a.withJSON(&cobra.Command{
		Use:   "pending [ID...]",
		Short: "List the changes that wait, who has signed, and what to do next",
		Long: `List every change that has not taken effect yet: who has signed it, what has
happened to it, and the one command that moves it on. Given ids, show those
changes in full. With --key, also show your own approvals and rejections, and
anything that would keep your key from voting.`,
		Example: "  qmesh pending\n  qmesh pending 4be1c07a92d3",
		Args:    operands("[ID...]"),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, ids []string) error {
			open, changes, err := findReports(ctx, svc, ids)
			if len(ids) == 0 {
				open, err = openReports(ctx, svc)
			}
			if err != nil {
				return err
			}
			if !a.json { // before the queue is even read
				a.printReports(open)
			}
			sit, l, err := a.survey(ctx, svc, keyFile)
			if err != nil {
				return err
			}
			here, err := svc.Status(ctx) // a tool's ledger holds no bar that it cannot verify
			if err != nil {
				return err
			}
			for _, device := range here.Outdated {
				sit.Notes = append(sit.Notes, "WARNING: "+signer.OutdatedWarning(device)+".")
			}
			for _, alert := range here.Alerts {
				if alert.Warning != "" {
					sit.Notes = append(sit.Notes, "WARNING: "+alert.Warning+".")
				}
			}
			stalled, err := stalledRemovals(ctx, svc, l)
			if err != nil {
				return err
			}
			sit.Notes = append(stalled, sit.Notes...)
			waiting := sit.Waiting
			requests, err := requestsOutside(ctx, svc, l, waiting)
			if err != nil {
				return err
			}
			if len(ids) > 0 {
				requests, changes = requestsAmong(requests, changes)
				if sit.Waiting, err = findItems(waiting, changes); err != nil {
					return err
				}
			}
			for _, r := range requests {
				if len(ids) > 0 || !r.Change.OnlyAsksToRemove() { // a removal has its report or its warning
					sit.Notes = append(sit.Notes, describeRequest(l, r, len(ids) > 0))
				}
			}
			sit = removalsFirst(sit)
			explain := func(items []signer.Item) { explainItems(l, waiting, items, len(ids) > 0) }
			if a.json {
				explain(sit.Waiting)
			}
			all := struct {
				signer.Situation
				Reports []api.Report `json:"reports"`
				Unsaved []string     `json:"unsaved,omitempty"`
			}{sit, orEmpty(open), here.Unsaved}
			return report(a, all, func() {
				if len(here.Unsaved) == 0 || len(sit.Notes)+len(sit.Waiting) > 0 {
					a.printSituation(sit, explain, len(ids) > 0)
				}
				a.printUnsaved(here.Unsaved)
			})
		}),
	})
	keyFlag(cmd, &keyFile)
	return cmd
}

// stalledRemovals warns of each delegate's removal that is overdue, and that no report tells of.
func stalledRemovals(ctx context.Context, svc api.Service, l *chain.Ledger) (warnings []string, _ error) {
	requests, err := unanswered(ctx, svc)
	if err != nil || len(requests) == 0 {
		return nil, err
	}
	open, err := svc.Reports(ctx)
	reported := lists.Map(open, func(r api.Report) wire.Key { return r.Key })
	for _, r := range requests {
		if text, unseen := r.Unreported(l, reported); unseen && time.Since(r.Change.Proposed()).Abs() >= agentPatience {
			warnings = append(warnings, "WARNING: "+text+".")
		}
	}
	return warnings, err
}

// explainItems adds to the notes of some items what they clash with among all that wait, and in full also their effects.
func explainItems(l *chain.Ledger, waiting, items []signer.Item, full bool) {
	signer.AdviseAgainst(l, waiting, items)
	conflicts := signer.Conflicts(l, waiting, items)
	for i := range items {
		item := &items[i]
		if full && item.Stage != signer.Saved {
			effects, _ := signer.Preview(l.Roster(), item.Change())
			item.Notes = slices.Concat(effects, signer.PassedEnds(l.Roster(), item.Change(), time.Now()), item.Notes)
		}
		item.Notes = slices.Concat(item.Notes, conflictLines(conflicts[item.Hash()]))
	}
}

func (a *app) survey(ctx context.Context, svc api.Service, keyFile string) (signer.Situation, *chain.Ledger, error) {
	if keyFile != "" {
		s, err := a.sit(ctx, svc, keyFile)
		if err != nil {
			return signer.Situation{}, nil, err
		}
		sit := s.view.Survey()
		if refusal := s.view.Refusal(); refusal != nil && !errors.Is(refusal, signer.ErrMayBeSaved) { // the doubts tell of that
			sit.Notes = append(slices.Clip(sit.Notes), fmt.Sprintf("Your key cannot vote for the approved changes: %s.", failureLine(advised(refusal))))
		}
		return sit, s.ledger, nil
	}
	l, err := peekLedger(ctx, svc)
	if err != nil {
		return signer.Situation{}, nil, err
	}
	return signer.Survey(l), l, nil
}

// printSituation prints the removals, which come first, before it has the other changes explained.
func (a *app) printSituation(sit signer.Situation, explain func([]signer.Item), full bool) {
	sit.Notes = slices.Concat(sit.Notes, adviseOnDoubts(sit.Doubts))
	for _, note := range sit.Notes {
		a.printf("%s", note)
	}
	if len(sit.Waiting) == 0 {
		a.printf("No change is waiting.")
	}
	removals, apart := len(lists.Filter(sit.Waiting, removes)), len(sit.Notes) > 0
	for _, items := range [][]signer.Item{sit.Waiting[:removals], sit.Waiting[removals:]} {
		explain(items)
		for _, item := range items {
			if apart {
				a.printf("")
			}
			a.printItem(item, full)
			apart = true
		}
	}
}

func (a *app) printItem(item signer.Item, full bool) {
	a.printf("%s  %s", item.ID, item.Summary)
	lines := append([]string{signatures(item)}, item.Notes...)
	if full && len(item.Details) > 1 {
		lines = slices.Concat(item.Details, lines)
	}
	switch {
	case item.Rejected:
		lines = append(lines, "You rejected it.")
	case item.Approved:
		lines = append(lines, "You approved it.")
	}
	if item.Next != "" && (!item.Rejected || item.Outvoted()) {
		lines = append(lines, "Next: "+item.Next)
	}
	if item.Or != "" {
		lines = append(lines, "Or: "+item.Or)
	}
	for _, line := range lines {
		a.printf("    %s", line)
	}
}

func removes(item signer.Item) bool { return len(item.Change().Remove) > 0 }
