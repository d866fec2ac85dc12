package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

func (a *app) closeCommand() *cobra.Command {
	var force bool
	cmd := a.signing(&cobra.Command{
		Use:   "close",
		Short: "Propose ending the former admins' power to remove devices",
		Long: `After a change of the admins or their quorum, the former quorum can still remove
devices, because a site that was cut off may have obeyed it. This ends that power.
So does any other change that is proposed once every site knows today's admins.

It is refused until every voucher has answered that it holds the change, and every
complete removal is logged. If you force it, a removal that the former quorum
completed at a cut-off site is in force only there, until today's admins approve it.`,
		Example: "  qmesh admin close --key admin1.key",
		Args:    operands(),
	}, func(ctx context.Context, s *sitting, _ []string) error {
		return s.proposeBuilt(ctx, func(r *roster.Roster) (roster.Change, error) {
			c := roster.Change{Close: true}
			switch err := r.CheckFormat(&c); {
			case err != nil:
				return c, err
			case signer.FormerPower(s.ledger) == "":
				return c, fmt.Errorf("%w: only today's admins can remove a device", signer.ErrNoEffect)
			case force:
				return c, nil
			}
			return c, s.checkSitesKnowTheAdmins(ctx, "add --force")
		})
	})
	cmd.Flags().BoolVar(&force, "force", false, "close even if a site is cut off, as after the theft of retired admins' keys")
	return cmd
}

// checkSitesKnowTheAdmins refuses a closing that could leave a removal in force at some sites only. Otherwise says how to close all the same.
func (s *sitting) checkSitesKnowTheAdmins(ctx context.Context, otherwise string) error {
	if !s.connected() {
		return withNext(errors.New("closing needs a check that every site knows today's admins"), "start the daemon with 'qmesh up'")
	}
	here, err := s.svc.Status(ctx)
	if err != nil {
		return err
	}
	r := s.ledger.Roster()
	vouchers := lists.Without(r.Authority().Vouchers, []wire.Key{here.Key})
	level, err := s.svc.Level(ctx, vouchers)
	if err == nil {
		here, err = s.svc.Status(ctx) // Level has fetched any removal that they hold
	}
	if err != nil {
		return err
	}
	if len(here.Barred) > 0 {
		return withNext(fmt.Errorf("the removal of %s is not logged yet", someOf(here.Barred, 20)), "see 'qmesh pending', and run this again once it is")
	}
	var behind []string
	for _, key := range lists.Without(vouchers, level) {
		behind = append(behind, r.Label(key))
	}
	if slices.Sort(behind); len(behind) > 0 {
		return withNext(fmt.Errorf("these vouchers did not answer that they know today's admins: %s", someOf(behind, 20)), "wait until they are back, or %s", otherwise)
	}
	return nil
}

// checkStepCloses refuses a change of admins that would leave a quorum open which the owner means to close.
func (s *sitting) checkStepCloses(item signer.Item) error {
	c := item.Change()
	leavesKept := !c.Close && len(s.ledger.Roster().KeptOpen()) > 0 && s.view.RetiresAQuorum(c)
	if s.force && (len(c.KeepOpen) > 0 || leavesKept) {
		return withNext(fmt.Errorf("this waits already as %s, which keeps the former quorum open", item.ID),
			"have its signers reject that and run this again, or approve it and then run 'qmesh admin close --force'")
	}
	return nil
}

// mostCalled is the most daemons that a command asks one by one whether they know today's admins.
const mostCalled = 256

// withClosing keeps the rule that a former quorum ends when every site knows its successor. It adds to a new
// change either that closing, if it is due, or the word that the change is to close nothing while a site is dark.
func (s *sitting) withClosing(ctx context.Context, c roster.Change) (_ roster.Change, amended bool, err error) {
	outgrown := s.view.Outgrows(c)
	if s.force && (len(outgrown) > 0 || s.view.RetiresAQuorum(c)) { // which also ends what was kept open, and shows the approvers that it is meant
		c.Close = true
		return c, true, nil
	}
	// No removal waits for a roll call.
	due := signer.FormerPower(s.ledger) != "" && !c.Close && len(c.Remove) == 0
	if !due && len(outgrown) == 0 {
		return c, false, nil
	}
	var level bool
	if s.view.RetiresAQuorum(c) { // retired keys must not keep their power for the sake of a laptop that is off
		level = s.checkSitesKnowTheAdmins(ctx, "") == nil
	}
	switch {
	case level || s.everySiteIsLevel(ctx, len(outgrown) == 0):
		c.Close = c.Close || due
		return c, due, nil
	case !s.force:
		c.KeepOpen = outgrown
	}
	return c, len(c.KeepOpen) > 0, nil
}

// everySiteIsLevel reports whether every daemon answers that it holds this device's log. Some laptop is always off, so if
// patient, the vouchers are enough once today's admins have served for a lease: a device that has missed them has lapsed by then.
func (s *sitting) everySiteIsLevel(ctx context.Context, patient bool) bool {
	here, err := s.svc.Status(ctx)
	if err != nil {
		return false
	}
	others := s.otherDaemons(here.Key)
	switch {
	case len(others) == 0:
		return len(here.Barred) == 0
	case !s.connected():
		return false
	case patient && s.adminsHaveServedALease(ctx):
		others = lists.Without(s.ledger.Roster().Authority().Vouchers, []wire.Key{here.Key})
	case len(others) > mostCalled:
		return false
	}
	if patient { // a later change can close it, so a run of proposals waits only once for a device that is off
		if lagging, _ := s.svc.Lagging(ctx, others); len(lagging) > 0 { // an earlier release's daemon cannot tell
			return false
		}
	}
	moment, cancel := context.WithTimeout(ctx, linkPatience) // the proposal waits for this, and does without it
	defer cancel()
	if !allAnswer(moment, others, s.svc.Level) {
		return false
	}
	here, err = s.svc.Status(ctx) // Level has fetched any removal that they hold
	return err == nil && len(here.Barred) == 0
}

// otherDaemons lists the members that run a daemon, less one. It stops once there are more than mostCalled.
func (s *sitting) otherDaemons(here wire.Key) (others []wire.Key) {
	for m := range s.ledger.Roster().Members() {
		if !m.Phone() && m.Key != here {
			others = append(others, m.Key)
		}
		if len(others) > mostCalled {
			break
		}
	}
	return others
}

// allAnswer reports whether a roll call of some devices is whole.
func allAnswer(ctx context.Context, keys []wire.Key, call func(context.Context, []wire.Key) ([]wire.Key, error)) bool {
	answered, err := call(ctx, keys)
	return err == nil && len(answered) == len(keys)
}

func (s *sitting) adminsHaveServedALease(ctx context.Context) bool {
	entries, err := s.svc.Log(ctx, api.LogQuery{From: s.ledger.Head().AdminsEntry().Position, Limit: 1})
	if err != nil || len(entries) == 0 {
		return false
	}
	since := cmp.Or(entries[0].Accepted, entries[0].Time)
	return !since.IsZero() && time.Since(since) > s.ledger.Roster().Authority().Lease
}
