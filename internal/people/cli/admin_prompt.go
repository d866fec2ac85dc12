package cli

import (
	"bufio"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer"
)

// show prints what a decision signs, how access will differ, and what it conflicts with.
func (s *sitting) show(d decision) {
	out := bufio.NewWriter(s.Stderr)
	decided := lists.Set(d.begun)
	for _, item := range d.reject {
		decided[item.Hash()] = true
		writeLine(out, "Reject %s, and take back any signature on it: %s", item.ID, item.Summary)
	}
	r, waiting := s.view.Saved(), s.view.Survey().Waiting
	if d.proposal && !new(d.approve[0].Change()).OnlyRemoves() && d.approve[0].Stage == "" {
		r = s.view.Roster() // which it was made for
	}
	conflicts := signer.Conflicts(s.ledger, waiting, d.approve)
	for _, item := range d.approve {
		decided[item.Hash()] = true
		if item.Outvoted() {
			writeLine(out, "Vote for %s, which a quorum has approved. Your rejection stands: %s", item.ID, strings.Join(item.Brief(), "; "))
			continue
		}
		writeLine(out, "Approve %s:", item.ID)
		for _, line := range item.Brief() {
			writeLine(out, "  %s", line)
		}
		var effects []string
		if item.Stage != signer.Saved && len(d.reject) == 0 {
			effects, r = signer.PreviewIn(s.view.Saved().Authority(), r, item.Change())
		}
		effects = append(effects, s.view.PassedEnds(item.Change())...)
		if len(item.Against) > 0 {
			effects = append(effects, fmt.Sprintf("Rejected by %s.", strings.Join(item.Against, ", ")))
		}
		for _, line := range append(effects, conflictLines(conflicts[item.Hash()])...) {
			writeLine(out, "    %s", line)
		}
	}
	for _, line := range append(signer.PreviewTogether(s.view.Saved(), d.approve, waiting), s.view.Suspensions(d.approve)...) {
		writeLine(out, "%s", line)
	}
	for _, item := range s.view.UndeliveredItems() {
		if !decided[item.Hash()] {
			decided[item.Hash()] = true
			writeLine(out, "Also send the signature that you gave at another device to %s: %s", item.ID, item.Summary)
		}
	}
	for _, item := range waiting {
		switch {
		case !decided[item.Hash()] && s.view.OwesApproval(item):
			writeLine(out, "Also sign your earlier approval of %s: %s", item.ID, item.Summary)
		case decided[item.Hash()] || !s.view.Owes(item):
		case item.NeedsOnlyVotes() || item.Seating:
			writeLine(out, "Also vote for %s, which a quorum has approved: %s", item.ID, item.Summary)
		default:
			writeLine(out, "Vote again for %s, which you approved or which is saved: %s", item.ID, item.Summary)
		}
	}
	_ = out.Flush()
}

func conflictLines(conflicts []signer.Conflict) (lines []string) {
	const most = 10
	for _, c := range conflicts[:min(len(conflicts), most)] {
		lines = append(lines, "CONFLICT: "+c.Text)
	}
	if len(conflicts) > most {
		lines = append(lines, fmt.Sprintf("CONFLICT: and %d more", len(conflicts)-most))
	}
	return lines
}

// checkLog guards against a device that serves another organisation's log, with the same admins and names.
// A key's first signature in a further log is announced, and is not the one that completes a removal.
func (s *sitting) checkLog(d decision) error {
	logs, err := s.key.Logs()
	if err != nil || len(logs) == 0 || slices.Contains(logs, s.log) || s.wantLog != "" {
		return err
	}
	names := make([]string, len(logs))
	for i, log := range logs {
		names[i] = log.Short()
	}
	strange := fmt.Errorf("%w: this device serves log %s, and this key has signed only in %s", wire.ErrForeign, s.log.Short(), strings.Join(names, ", "))
	decides := func(item signer.Item) bool {
		needs := s.ledger.Roster().Authority().K
		if item.Order != nil {
			needs -= len(item.Order.Signed)
		}
		return len(item.Change().Remove) > 0 && needs <= 1
	}
	if slices.ContainsFunc(d.approve, decides) {
		return withNext(strange, "check --state, or if this is the right log run this again with --log %s", s.log.Short())
	}
	s.notef("WARNING: %v.", strange)
	return nil
}
