package cli

import (
	"bufio"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/roster"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

func (s *sitting) show(d decision) {
	out := bufio.NewWriter(s.Stderr)
	decided := map[wire.Hash]bool{}
	r := s.view.Saved()
	for _, item := range d.reject {
		decided[item.Hash()] = true
		writeLine(out, "Withhold approval of %s: %s", item.ID, item.Summary)
	}
	for _, item := range d.approve {
		decided[item.Hash()] = true
		writeLine(out, "Approve %s:", item.ID)
		for _, line := range item.Details {
			writeLine(out, "  %s", line)
		}
		if item.Stage != "" && item.Stage != signer.Saved { // new changes were vetted
			r = warnOfProblems(out, r, item)
		}
	}
	for _, item := range s.view.Survey().Waiting {
		if !decided[item.Hash()] && s.view.Owes(item) {
			writeLine(out, "Sign again, as it is approved or saved already, %s: %s", item.ID, item.Summary)
		}
	}
	_ = out.Flush()
}

// warnOfProblems says where a change would not do what it says, and returns the roster after it.
func warnOfProblems(out *bufio.Writer, r *roster.Roster, item signer.Item) *roster.Roster {
	after, problems := r.Apply(item.Change())
	for _, problem := range problems[:min(len(problems), 5)] {
		writeLine(out, "  warning: %v", problem)
	}
	return after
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
