package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

// A key votes for nothing ahead of a rejected change that it has voted for, until it has the word that the change was never saved.
// A whole roll call does in place of that word, and the record keeps its outcome. Otherwise the word is the owner's to give.

// A word holds the changes that, in one sitting, the owner or a roll call has said were never saved.
type word struct {
	byOwner    []signer.Item
	byRollCall []signer.Doubt
	// leftOut holds the changes of unknown fate that the owner lets later ones pass.
	leftOut []signer.Item
}

func (w word) give(session *signer.Session) {
	session.NeverSaved(w.byOwner...)
	session.Clear(w.byRollCall...)
	session.LeaveOut(w.leftOut...)
}

func holds(items []signer.Item, one signer.Item) bool {
	return slices.ContainsFunc(items, func(item signer.Item) bool { return item.Hash() == one.Hash() })
}

func wordFlags(cmd *cobra.Command, neverSaved, leaveOut *[]string) {
	cmd.Flags().StringSliceVar(leaveOut, "leave-out", nil,
		"let later changes pass the one with this `ID`, whose fate no device can tell because old entries are lost")
	cmd.Flags().StringSliceVar(neverSaved, "never-saved", nil,
		"state that no admin completed the change with this `ID` at any device, so that later changes may go ahead of your vote for it")
}

// takeWord looks up the changes that --never-saved names, and refuses one for which the word is plainly false.
func (s *sitting) takeWord(ctx context.Context, ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	sit := s.view.Survey()
	known := slices.Concat(sit.Waiting, sit.Abandoned)
	for _, doubt := range s.view.Doubts() { // which only this key's record may hold
		if !holds(known, doubt.Item) {
			known = append(known, doubt.Item)
		}
	}
	items, err := findItems(known, ids)
	if err != nil {
		return fmt.Errorf("--never-saved: %w", err)
	}
	for _, item := range items {
		switch {
		case item.Settled():
			return fmt.Errorf("--never-saved %s: %w", item.ID, errPastRejecting)
		case !item.KeepsItsPlace(), item.Reseat:
			return withNext(fmt.Errorf("--never-saved %s: no vote waits for that word", item.ID), "to take back your approval, run 'qmesh reject %s'", item.ID)
		}
	}
	s.word.byOwner = items
	return s.refresh(ctx)
}

// takeLeaveOut looks up the changes that --leave-out names.
func (s *sitting) takeLeaveOut(ctx context.Context, ids []string) (err error) {
	if len(ids) == 0 {
		return nil
	}
	if s.word.leftOut, err = findItems(s.view.Untraced(), ids); err != nil {
		return fmt.Errorf("--leave-out is only for a change of unknown fate that is in the way: %w", err)
	}
	return s.refresh(ctx)
}

// showWord says what the owner vouches for, and refuses to approve a change and disown it at once.
func (s *sitting) showWord(d decision) error {
	if d.proposal && s.view.Record.Abstains() {
		s.notef("WARNING: proposing makes this recovered key vote again. If a device that is off holds a vote that the key has forgotten, the log will freeze.")
	}
	for _, item := range s.word.leftOut {
		s.notef("Leave %s out of the log, though it may never have landed: %s", item.ID, item.Summary)
		s.notef("    If it is still wanted, propose it afresh.")
	}
	for _, item := range s.word.byOwner {
		if holds(d.approve, item) {
			return withNext(errors.New("this would approve "+item.ID+", and --never-saved rejects it"), "run 'qmesh reject %s' first", item.ID)
		}
		s.notef("Reject %s, and vouch that no admin completed it at any device: %s", item.ID, item.Summary)
		s.notef("    If one did, it still takes effect, but later changes are logged ahead of it.")
	}
	return nil
}

// signPastDoubts signs, and calls the roll if that could free this key's vote. No removal waits for that.
func (s *sitting) signPastDoubts(ctx context.Context, d decision) (signer.Result, api.Outcome, error) {
	removes := slices.ContainsFunc(d.approve, func(item signer.Item) bool { return len(item.Change().Remove) > 0 })
	called := len(d.approve) > 0 && !removes
	if called {
		s.callRoll(ctx)
	}
	result, first, err := s.signInTime(ctx, d, signer.Options{})
	if err != nil || called || d.refused(s.view, result.Held) || len(s.view.Doubts()) == 0 {
		return result, first, err
	}
	if s.refresh(ctx) != nil || !s.callRoll(ctx) { // the device holds this round's withdrawals only now
		return result, first, nil
	}
	result, outcome, err := s.signInTime(ctx, decision{}, signer.Options{})
	outcome.Barred = append(outcome.Barred, first.Barred...)
	return result, outcome, err
}

// callRoll clears the doubts that a whole roll call settles, and reports whether there were any.
func (s *sitting) callRoll(ctx context.Context) bool {
	doubts := lists.Filter(s.view.Doubts(), s.view.RollCallSettles)
	if len(doubts) == 0 || !s.everyMemberIsAware(ctx) {
		return false
	}
	settled := lists.Filter(s.view.Doubts(), func(now signer.Doubt) bool {
		return s.view.RollCallSettles(now) && holds(signer.Doubted(doubts), now.Item)
	})
	for _, doubt := range settled {
		s.notef("Every device has heard that you rejected %s, and none has saved it.", doubt.ID)
	}
	s.word.byRollCall = append(s.word.byRollCall, settled...)
	return len(settled) > 0
}

// everyMemberIsAware reports whether every daemon answers that it holds this device's withdrawals, and has handed over its votes.
// The sitting's view then includes those.
func (s *sitting) everyMemberIsAware(ctx context.Context) bool {
	here, err := s.svc.Status(ctx)
	if err != nil {
		return false
	}
	others := s.otherDaemons(here.Key)
	if len(others) > mostCalled || len(others) > 0 && !allAnswer(ctx, others, s.svc.Aware) {
		return false
	}
	grown := func() bool { return len(lists.Without(s.otherDaemons(here.Key), others)) > 0 }
	return s.refresh(ctx) == nil && !grown()
}

// adviseOnDoubts says how the owner can free its vote.
func adviseOnDoubts(doubts []signer.Doubt) (lines []string) {
	const shown = 8
	for _, doubt := range doubts[:min(len(doubts), shown)] {
		lines = append(lines, fmt.Sprintf("Your vote may have saved the rejected change %s at a device that is cut off: %.200s.", doubt.ID, doubt.Summary))
	}
	if len(doubts) == 0 {
		return nil
	}
	if more := len(doubts) - shown; more > 0 {
		lines = append(lines, fmt.Sprintf("So may your votes for %d more.", more))
	}
	ids := lists.Map(doubts, func(doubt signer.Doubt) string { return doubt.ID })
	lines = append(lines, "So your key votes for nothing ahead of it, until one of these:")
	if lists.Every(doubts, func(doubt signer.Doubt) bool { return doubt.Deniable }) {
		lines = append(lines, "    Enough admins who never voted for it approve the later change.")
	}
	if lists.Every(doubts, func(doubt signer.Doubt) bool { return doubt.Callable }) {
		lines = append(lines, fmt.Sprintf("    You run 'qmesh reject %s' while every device is on, in a mesh of up to %d. That asks them all.", strings.Join(ids, " "), mostCalled))
	}
	return append(lines,
		fmt.Sprintf("    You ask the other admins. If none completed it, approve the later change with '--never-saved %s'.", strings.Join(ids, ",")),
		"    If one did, the admins approve the rejected change again.",
		"To be spared this next time, keep 'qmesh agent' running. Your key then votes only for what a quorum has approved.")
}
