package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// heldAdvice gives the next step for each reason why an approval is not yet a vote.
var heldAdvice = map[wire.Refusal]string{
	signer.ErrBehind:        "let it catch up, or import a newer export, and run this again",
	signer.ErrUnsealed:      "run this again once 'qmesh pending' no longer lists that",
	signer.ErrFrozen:        "see 'qmesh pending'",
	signer.ErrUndroppable:   "a quorum must approve or reject it",
	signer.ErrMayBeSaved:    "ask the other admins, and if none completed it, run this again with --never-saved and its id",
	signer.ErrUnforeseen:    "approve the change again if you mean that, or have the signers reject the removal",
	signer.ErrTrustsDenials: "if you know that their keys are destroyed, run this again with --vouchers-destroyed",
	signer.ErrOldRecord:     "wait until every device at which this key has signed has been online, then run 'qmesh recover' and repeat this command",
	signer.ErrReseat:        "see 'qmesh pending'",
	chain.ErrUntraced:       "run this at a voucher; if that says the same, run it again with --leave-out and that id",
	chain.ErrQuota:          "have the other admins run 'qmesh approve --all' first",
}

// advised adds the next step to a refusal by the signing rules.
func advised(held error) error {
	if advice, ok := heldAdvice[wire.Reason(held)]; ok {
		return withNext(held, "%s", advice)
	}
	return held
}

func (s *sitting) conclude(ctx context.Context, d decision, held error, barred []string, linked bool) error {
	held = advised(held)
	if d.refused(s.view, held) {
		return held
	}
	waiting, told := s.view.Survey().Waiting, false
	for _, asked := range d.approve {
		if i := slices.IndexFunc(waiting, func(item signer.Item) bool { return item.Hash() == asked.Hash() }); i >= 0 {
			s.notef("%s: %s", asked.ID, signatures(waiting[i]))
			if waiting[i].Stage != signer.Saved && len(d.approve) == 1 {
				told = len(waiting[i].WaitsFor) > 0
				s.advise(waiting[i])
			}
		}
	}
	for _, rejected := range d.reject {
		if s.view.TookEffect(rejected) {
			return fmt.Errorf("%s: %w", rejected.ID, errPastRejecting)
		}
		if i := slices.IndexFunc(waiting, func(item signer.Item) bool { return item.Hash() == rejected.Hash() }); i >= 0 {
			s.notef("%s still waits: %s", rejected.ID, signatures(waiting[i]))
			if names := waiting[i].Suspended; len(names) > 0 {
				s.notef("Still in quarantine: %s, by the signature of %s.", someOf(names, 5), strings.Join(waiting[i].SuspendedBy, ", "))
			}
		} else if note := s.view.StillCounts(rejected); note != "" && rejected.Clears() != nil {
			s.notef("%s no longer waits. %s", rejected.ID, note)
		} else {
			s.notef("Nobody backs %s any more, as far as this device has heard.", rejected.ID)
		}
	}
	if i := slices.IndexFunc(waiting, func(item signer.Item) bool { return item.Or != "" && !item.Seating }); i >= 0 && !told {
		s.notef("%s: %s", waiting[i].ID, signatures(waiting[i]))
		s.advise(waiting[i])
	}
	for _, line := range adviseOnDoubts(s.view.Survey().Doubts) {
		s.notef("%s", line)
	}
	if held != nil {
		s.notef("Not everything could be signed: %s.", failureLine(held))
	}
	switch {
	case !s.connected():
		s.notef("No daemon is running here. Start it and run this again, or carry the signatures to another device with 'qmesh export FILE'.")
	case !linked && s.ledger.Roster().Len() > 1:
		s.notef("WARNING: this device reaches no other, so nobody else has these signatures. %s", carryThem)
	default:
		s.followOrders(ctx, s.completed(d, barred))
	}
	return nil
}

// advise says what has happened to an item, and what moves it on.
func (s *sitting) advise(item signer.Item) {
	if item.Holdup != "" && s.hasAgent() {
		s.notef("%s", item.Holdup)
		s.notef("If most admins have agents, those land it in a few seconds. Otherwise see 'qmesh pending %s'.", item.ID)
		return
	}
	for _, note := range item.Notes {
		s.notef("%s", note)
	}
	switch {
	case item.Or != "":
		s.notef("Next, the admins agree on '%s' or '%s'.", item.Next, item.Or)
	case item.NeedsOnlyVotes() || item.Seating:
		s.notef("Next, each admin runs '%s', until it is saved.", item.Next)
	case item.Next != "":
		s.notef("Next, each other admin runs '%s'.", item.Next)
	}
}

const carryThem = "Run this again at a connected device, or carry them there with 'qmesh export FILE'."

// completed returns the keys whose orders are complete, of those that a decision removes.
// Barred names the devices whose orders the device completed, perhaps with signatures that came meanwhile.
func (s *sitting) completed(d decision, barred []string) (keys []wire.Key) {
	named := lists.Set(barred)
	for _, item := range d.approve {
		for _, key := range item.Change().Remove {
			if s.ledger.Barred(key) || named[s.ledger.Roster().Label(key)] {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// followOrders says how far complete orders are known to have spread. At a terminal
// it waits for receipts. The removals stand whatever happens here, so it cannot fail.
func (s *sitting) followOrders(ctx context.Context, keys []wire.Key) {
	const followed = 3
	_, live := terminal(s.Stderr)
	confirmed := len(keys) == 0
	for _, key := range keys[:min(len(keys), followed)] {
		if !live {
			s.notef("No other device has confirmed the removal of %s yet.", s.ledger.Roster().Label(key))
		} else if r, err := s.gatherReceipts(ctx, s.svc, key.String(), receiptPatience); err == nil {
			s.notef("%s", countReceipts(r))
			if confirmed = confirmed || len(r.Signed) > 1 || len(r.Missing) == 0; len(r.Missing) == 0 {
				continue
			}
		}
		device := s.ledger.Roster().Label(key)
		if len(keys) >= roster.Remembered || s.mayMeanAnother(device) {
			device = key.String()
		}
		s.notef("Follow the cut-off with 'qmesh receipts %s'.", device)
	}
	if !confirmed && !s.anyLinkAnswers(ctx) {
		s.notef("WARNING: no other device answers, so these signatures may be on this one alone. %s", carryThem)
	}
}

// mayMeanAnother reports whether a removed device's name is another's too, or may pass to a successor.
func (s *sitting) mayMeanAnother(name string) bool {
	adds := slices.ContainsFunc(s.view.Survey().Waiting, func(item signer.Item) bool { return len(item.Change().Add) > 0 })
	return len(policy.Candidates(s.ledger.Roster(), name)) != 1 || adds && len(policy.Candidates(s.view.Roster(), name)) != 1
}

// signatures says in one line who has signed an item.
func signatures(item signer.Item) string {
	signed := func(names []string, needs int) string {
		if len(names) == 0 {
			return fmt.Sprintf("0 of %d", needs)
		}
		if len(names) > needs {
			return fmt.Sprintf("more than the %d needed (%s)", needs, strings.Join(names, ", "))
		}
		return fmt.Sprintf("%d of %d (%s)", len(names), needs, strings.Join(names, ", "))
	}
	if item.Seating {
		return fmt.Sprintf("needs no approval; its entry has %d of %d votes", min(len(item.Voted), item.Needs), item.Needs)
	}
	line := fmt.Sprintf("%s, signed by %s", item.Stage, signed(item.Signed, item.Needs))
	if item.NeedsOnlyVotes() && !item.Ordered() && len(item.Voted) >= item.Needs {
		line = fmt.Sprintf("approved, signed by %s; its entry is not saved yet", signed(item.Signed, item.Needs))
	} else if item.NeedsOnlyVotes() && !item.Ordered() {
		line = fmt.Sprintf("approved, signed by %s; its entry has %d of %d votes", signed(item.Signed, item.Needs), len(item.Voted), item.Needs)
	}
	switch o := item.Order; {
	case o != nil && o.Complete && !o.Decides && item.NeedsOnlyVotes():
		return "order complete; " + line
	case o != nil && o.Outdated:
		return "order OUTDATED, and in force ONLY where it is held; among today's admins it is signed by " + signed(o.Signed, o.Needs)
	case o != nil && o.Complete:
		return "order complete; its entry is " + line
	case o == nil || slices.Equal(o.Signed, item.Signed):
		return line
	case o.Decides:
		return "order incomplete, signed by " + signed(o.Signed, o.Needs)
	default:
		return "order incomplete, signed by " + signed(o.Signed, o.Needs) + "; its entry is " + line
	}
}

// whyUnpublished explains a proposal that found no place in an entry, although no rule refused it.
func whyUnpublished(waiting []signer.Item) error {
	for _, item := range waiting {
		if item.NeedsOnlyVotes() && new(item.Change()).TouchesAdmins() {
			return withNext(fmt.Errorf("nothing was signed, because change %s of the admins is approved and must be logged first", item.ID),
				"have the admins run 'qmesh approve %s' until it is saved", item.ID)
		}
	}
	return errOvertaken
}
