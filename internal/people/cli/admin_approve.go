package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
	"qmesh/internal/device/api"
	"qmesh/internal/people/outcome"
)

// minID is the least of an id that a command takes, and what commands print.
const minID = 12

var errNoSuchChange = errors.New("no such change waits on this device")

// findItems returns the items that ids name, in the order in which they wait.
func findItems(waiting []signer.Item, ids []string) ([]signer.Item, error) {
	places, err := parseSet(ids, func(id string) (int, error) {
		if len(strings.TrimSpace(id)) < minID {
			return 0, usagef("%.40q is too short for a change's id, which has %d digits", id, minID)
		}
		matches := func(item signer.Item) bool { return startsID(id, item.Hash()) }
		i := slices.IndexFunc(waiting, matches)
		if i < 0 {
			return 0, withNext(fmt.Errorf("%.70q: %w", id, errNoSuchChange), "see 'qmesh pending', or import an export from the proposer's device")
		}
		if j := slices.IndexFunc(waiting[i+1:], matches); j >= 0 {
			one, other := waiting[i], waiting[i+1+j]
			return 0, withNext(fmt.Errorf("%s starts the ids of two changes: %s (%.200s) and %s (%.200s)",
				id, one.Hash(), one.Summary, other.Hash(), other.Summary), "give the whole id")
		}
		return i, nil
	})
	slices.Sort(places)
	items := make([]signer.Item, len(places))
	for i, place := range places {
		items[i] = waiting[place]
	}
	return items, err
}

// startsID reports whether every digit of text is that of the id.
func startsID(text string, id wire.Hash) bool {
	return strings.HasPrefix(id.String(), strings.ToLower(strings.TrimSpace(text)))
}

// find looks ids up. It allows for a change that is still on its way to this
// device, and leaves out those that are accepted already.
func (s *sitting) find(ctx context.Context, ids []string) (items []signer.Item, err error) {
	failure := s.await(ctx, func() (bool, error) {
		sit := s.view.Survey()
		known := append(sit.Waiting, sit.Abandoned...)
		if items, err = findItems(known, ids); !errors.Is(err, errNoSuchChange) {
			return true, nil
		}
		entries, failure := s.svc.Log(ctx, api.LogQuery{Last: true, Limit: chain.Recent})
		ids = slices.DeleteFunc(ids, func(id string) bool {
			if _, err := findItems(known, []string{id}); !errors.Is(err, errNoSuchChange) {
				return false
			}
			found, amended := s.logged(entries, id)
			failure = cmp.Or(failure, amended)
			return found
		})
		items, err = findItems(known, ids)
		return err == nil, failure
	})
	if failure != nil {
		return nil, failure
	}
	return items, err
}

// logged looks for a change among accepted entries, and says what it did. It fails if that was not all that it asked for.
func (s *sitting) logged(entries []api.Entry, id string) (found bool, err error) {
	for _, e := range entries {
		for _, c := range e.Changes {
			if startsID(id, c.ID) {
				s.notef("%s is in the log already, at position %d: %s.", c.ID.Short(), e.Position, someOf(c.Text, 2))
				s.track(outcome.Subject{ID: c.ID, From: e.Position})
				if c.Amended {
					err = withNext(fmt.Errorf("%s was logged, but not done as written", c.ID.Short()), "see 'qmesh log --from %d'", e.Position)
				}
				return true, err
			}
		}
	}
	return false, nil
}

func (a *app) approveCommand() *cobra.Command {
	var all, destroyed bool
	cmd := a.signing(&cobra.Command{
		Use:   "approve {ID... | --all}",
		Short: "Sign changes that other admins proposed",
		Long: `Sign waiting changes. One command covers any number of them, and it finds its
own way after a race or a split vote. It also votes for whatever a quorum has
approved, to give that a place in the log. --all leaves out what you have rejected.

A removal takes effect the moment enough admins have approved it, whatever else
is waiting. So --all asks about the removals and signs them before it looks at the
rest. The id of a report signs the removal that it asks for. --all covers no report.`,
		Example: "  qmesh approve 4be1c07a92d3 --key admin2.key\n  qmesh approve --all --key admin2.key",
		PreRun:  a.verified.hurry,
		Args: func(_ *cobra.Command, ids []string) error {
			if all == (len(ids) > 0) {
				return errors.New("give either the ids of changes or --all")
			}
			return nil
		},
	}, func(ctx context.Context, s *sitting, ids []string) error {
		s.destroyed = destroyed && s.callTheRoll(ctx)
		ids, err := s.approveReports(ctx, ids)
		if err != nil || len(ids) == 0 && !all {
			return err
		}
		if all {
			return s.approveAll(ctx)
		}
		if err := s.readForIDs(ctx, ids); err != nil {
			return err
		}
		items, err := s.find(ctx, ids)
		if err != nil {
			return err
		}
		if others := slices.DeleteFunc(slices.Clone(items), signer.Item.AddsByCode); len(others) < len(items) && slices.ContainsFunc(others, removes) {
			if err := cmp.Or(s.approve(ctx, decision{approve: others}, false, 0), s.refresh(ctx)); err != nil { // a removal must not wait for the hubs
				return err
			}
			items = lists.Filter(items, signer.Item.AddsByCode)
		}
		return s.approve(ctx, decision{approve: items}, false, 0)
	})
	cmd.Flags().BoolVar(&all, "all", false, "approve everything that waits")
	destroyedFlag(cmd, &destroyed)
	return cmd
}

// nothingToApprove fails unless this device knows that nothing is wanted of the key.
func (s *sitting) nothingToApprove(ctx context.Context, all bool, leftOut int) error {
	if leftOut > 0 {
		return withNext(errUnpublished, "see above why what waits was left out")
	}
	if all {
		if err := s.inTouch(ctx); err != nil {
			return withNext(fmt.Errorf("nothing waits for this key on this device, but changes may wait elsewhere: %w", err),
				"run this at a connected device, or import an export from the proposer's")
		}
	}
	s.notef("Nothing waits for this key on this device.")
	return nil
}

// approve signs those of a decision's items that pass every check. LeftOut counts what "approve --all" has passed over so far.
func (s *sitting) approve(ctx context.Context, d decision, all bool, leftOut int) (err error) {
	var refused int
	if d.approve, refused, err = s.approvable(ctx, d.approve, all); err != nil {
		return err
	}
	if len(d.approve)+len(d.begun) == 0 && !s.view.Unsent() && !slices.ContainsFunc(s.view.Survey().Waiting, s.view.Owes) {
		return s.nothingToApprove(ctx, all, leftOut+refused)
	}
	return s.decide(ctx, d)
}

func (s *sitting) approveAll(ctx context.Context) error {
	if err := s.recallDismissals(ctx); err != nil {
		return err
	}
	begun, err := s.approveRemovalsFirst(ctx)
	if err != nil {
		return err
	}
	s.trackApproved()
	items, leftOut := s.routine()
	err = s.approve(ctx, decision{approve: items, begun: begun}, true, leftOut)
	if err != nil && len(begun) > 0 {
		return fmt.Errorf("the removals are signed, but as for the other changes: %w", err)
	}
	return err
}

// approveRemovalsFirst signs the orders of the removals that "approve --all" covers, if other changes wait too, and returns their ids.
// It passes over in silence what it cannot sign, which is judged again with the rest.
func (s *sitting) approveRemovalsFirst(ctx context.Context) (begun []wire.Hash, err error) {
	if lists.Every(s.view.Beside(), func(item signer.Item) bool { return item.Urgent(s.ledger) && !item.AddsByCode() }) {
		return nil, nil
	}
	items, _ := s.view.RoutineRemovals()
	items = lists.Filter(items, func(item signer.Item) bool {
		return !item.Approved && !item.AddsByCode() && s.checkVouchers(ctx, item, false) == nil
	})
	if len(items) == 0 {
		return nil, nil
	}
	items = append(items, s.stragglers(items)...)
	s.notef("Removals come first. The other changes follow once these are signed.")
	if err := s.decide(ctx, decision{approve: items, ordersOnly: true}); err != nil {
		return nil, err
	}
	if err := s.refresh(ctx); err != nil {
		return nil, err
	}
	return lists.Map(items, signer.Item.Hash), s.recallDismissals(ctx)
}

func (s *sitting) approvable(ctx context.Context, candidates []signer.Item, all bool) (items []signer.Item, leftOut int, err error) {
	for _, item := range candidates {
		err := s.checkVouchers(ctx, item, false)
		if err == nil {
			err = s.checkRivals(ctx, item)
		}
		switch {
		case err == nil:
			items = append(items, item)
		case all && ctx.Err() == nil:
			s.notef("Leaving out %s: %s.", item.ID, failureLine(err))
			leftOut++
		default:
			return nil, 0, err
		}
	}
	return append(items, s.stragglers(items)...), leftOut, nil
}

// stragglers returns the removals that finish those of leavers among some items, and says so.
func (s *sitting) stragglers(items []signer.Item) []signer.Item {
	stragglers, err := s.view.Stragglers(items)
	for _, item := range stragglers {
		s.notef("This also signs %s, since the leaver was given more devices while the removal waited.", item.ID)
	}
	s.undone = cmp.Or(s.undone, err)
	return stragglers
}

// routine returns what "approve --all" covers, says what it leaves out, and counts how much of that wants a decision.
func (s *sitting) routine() (items []signer.Item, open int) {
	items, exceptions := s.view.Routine()
	for _, e := range exceptions {
		s.notef("Leaving out %s: %s. See 'qmesh pending %[1]s', and approve it by id if you want it.", e.ID, e.Why)
		if e.Open {
			open++
		}
	}
	return items, open
}

var errPastRejecting = withNext(errors.New("a quorum has signed it, so it cannot be stopped"), "propose the opposite change")

func (a *app) rejectCommand() *cobra.Command {
	cmd := a.signing(&cobra.Command{
		Use:   "reject ID...",
		Short: "Take back or withhold your approval of a change",
		Long: `Sign that you are against a change. No device that hears of it counts your
signature again, and "approve --all" leaves the change out. Once nobody backs it,
it no longer waits. Changes that you approved and that were queued behind it are
proposed again without it. To change your mind, approve it by its id.

A removal that was completed before your word arrived stands all the same.

A change that a quorum rejects is left out of the log. If you voted for it, a
device that is cut off may have saved it. Your key then votes for nothing ahead of
it, until every device has answered or you pass --never-saved.

The id of a report dismisses it as a false alarm, for every admin, and takes back
your own signature on the removal that it asked for. So does rejecting that removal.`,
		Example: "  qmesh reject 4be1c07a92d3 --key admin2.key",
		Args:    operands("ID..."),
	}, func(ctx context.Context, s *sitting, ids []string) error {
		ids, err := s.rejectReports(ctx, ids)
		if err != nil || len(ids) == 0 {
			return err
		}
		items, err := s.find(ctx, ids)
		if err != nil {
			return err
		}
		logged := func(id string) bool {
			return !slices.ContainsFunc(items, func(item signer.Item) bool { return startsID(id, item.Hash()) })
		}
		if slices.ContainsFunc(ids, logged) || slices.ContainsFunc(items, s.pastRejecting) {
			return errPastRejecting
		}
		behind, err := s.reportsBehind(ctx, items)
		if err != nil {
			return err
		}
		if err := s.decide(ctx, decision{reject: items}); err != nil {
			return err
		}
		return s.dismiss(ctx, behind)
	})
	cmd.Flags().Bool("undo", false, "has no effect, and is kept for scripts")
	return cmd
}

// pastRejecting goes by the device's ledger, since a signature that has not left this key's record can still be kept back.
func (s *sitting) pastRejecting(item signer.Item) bool {
	decided := func(held signer.Item) bool {
		return held.Hash() == item.Hash() && (held.Stage == signer.Saved || held.Ordered())
	}
	if c := item.Change(); item.Needs > 1 && safety.Read(s.ledger).Decided(c.ID()) {
		return true
	}
	return decided(item) && (item.Needs == 1 || slices.ContainsFunc(signer.Survey(s.ledger).Waiting, decided))
}
