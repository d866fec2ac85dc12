package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/paste"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/inventory"
)

func (a *app) reseatCommand() *cobra.Command {
	var defaults inventory.Row
	var destroyed bool
	cmd := a.signing(&cobra.Command{
		Use:   "reseat {DEVICE | REQUEST}...",
		Short: "Propose new vouchers in place of a quorum that is gone for good",
		Long: `Replace all the vouchers when too few are left to seal the log, and print the id
for the others to approve. Name the whole new set: members, or with --network the
requests of new devices. It takes two rounds of approvals (7 of 9, and then 5),
and is refused while a quorum of the old vouchers answers.

This is for vouchers that are destroyed, never for ones that are only cut off:
those may have sealed something that this device has not seen.`,
		Example:           "  qmesh reseat clinic-a-spare clinic-b-gateway clinic-c-spare --key admin1.key",
		Args:              operands("DEVICE..."),
		ValidArgsFunction: a.completeDevices,
	}, func(ctx context.Context, s *sitting, args []string) error {
		s.destroyed = destroyed && s.callTheRoll(ctx)
		r := s.view.Saved()
		for _, item := range s.view.Survey().Waiting {
			if err := obstructs(item, r.Authority()); err != nil {
				return err
			}
		}
		var added []roster.Member
		var keys []wire.Key
		for _, arg := range args {
			var m *roster.Member
			var err error
			if paste.Orders(arg) == nil {
				m, err = a.findDevice(r, arg)
			} else {
				m = new(roster.Member)
				*m, err = rowMember(s.ledger.Scope(), inventory.Row{Request: arg}, defaults)
				added = append(added, *m)
			}
			if err != nil {
				return err
			}
			keys = append(keys, m.Key)
		}
		if len(added) == 0 && len(defaults.Networks) > 0 {
			return usagef("--network is only for devices given by request, and moves no member")
		}
		c := s.view.Reseating(keys)
		c.Add = added
		return s.propose(ctx, signer.Proposal{Change: c, Reseat: true})
	})
	cmd.Flags().StringSliceVar(&defaults.Networks, "network", nil, "the `NET`work of devices given by request; repeatable")
	destroyedFlag(cmd, &destroyed)
	return cmd
}

// obstructs refuses to pass over a change unasked, if so many admins have signed
// it that not every reseating quorum could deny it.
func obstructs(item signer.Item, a *roster.Authority) error {
	undecided := item.Stage == signer.Waiting && !item.Approved && !item.Rejected
	deniable := a.ReseatK()-len(item.Signed) > len(a.Admins)-a.K
	if !undecided || item.Reseat || deniable {
		return nil
	}
	advice := "approve it first, or reject it"
	if item.Change().Format != 0 { // nobody can approve a switch until the vouchers answer
		advice = "have its signers reject it, and switch after the reseat"
	}
	return withNext(fmt.Errorf("%s waits with %s, and only a reseat that follows it can be signed by any %d admins",
		item.ID, count(len(item.Signed), "signature"), a.ReseatK()), "%s", advice)
}

// checkReseat refuses a reseat while the old vouchers can seal, or if the new ones could not.
func (s *sitting) checkReseat(ctx context.Context, item signer.Item, proposer bool) error {
	before := s.view.Saved()
	if proposer {
		before = s.view.Roster()
	}
	after, _ := before.Apply(item.Change())
	old, next := s.ledger.Roster().Authority().Sealing(), after.Authority().Sealing()
	asked := slices.Concat(next.Vouchers, lists.Without(old.Vouchers, next.Vouchers))
	answering, err := s.svc.Answering(ctx, slices.DeleteFunc(asked, s.ledger.Barred))
	if err != nil {
		return err
	}
	if n := len(lists.Filter(answering, old.IsVoucher)); !item.Binding && n >= old.Q() {
		return withNext(fmt.Errorf("%d of the %d vouchers answer, which is a quorum", n, len(old.Vouchers)),
			"change them with 'qmesh voucher' instead of a reseat")
	}
	status, err := s.svc.Status(ctx)
	if err != nil {
		return err
	}
	// A device that a reseat enrols cannot be asked before the reseat is saved.
	members := lists.Filter(next.Vouchers, func(key wire.Key) bool { _, member := before.Member(key); return member })
	enough := func(able []wire.Key) error {
		var silent []string
		for _, key := range lists.Without(members, able) {
			silent = append(silent, signer.DeviceName(after, key))
		}
		if need := mustAnswer(next, status.Recovering); len(next.Vouchers)-len(silent) < need {
			return fmt.Errorf("%w: the new vouchers need %d of %d to answer, and these do not: %s",
				roster.ErrLockout, need, len(next.Vouchers), someOf(silent, 10))
		}
		return nil
	}
	answering = slices.Concat(answering, status.Recovering)
	able, format := lists.Filter(members, func(key wire.Key) bool { return slices.Contains(answering, key) }), s.view.SwitchedFormat(after)
	if err = enough(able); err == nil {
		err = signer.CheckReaders(ctx, s.svc, format, able, enough)
	}
	if err == nil && format != 0 && len(members) < len(next.Vouchers) {
		s.notef("qmesh cannot check that the new devices read format %d. Make sure that they run this release.", format)
	}
	return seatingAdvice(err)
}

// rollCallBatch is how many devices are asked at once.
const rollCallBatch = 256

// callTheRoll reports whether every device has shown that it holds nothing which this one lacks, or is removed, or is an old sealer
// that gives no sign of life. Only then can no member have accepted an entry that a reseat passes over on the admins' word.
func (s *sitting) callTheRoll(ctx context.Context) bool {
	silent, err := s.silentDevices(ctx)
	if err != nil {
		s.notef("WARNING: --vouchers-destroyed does not count, since the other devices could not be asked: %s.", failureLine(err))
		return false
	}
	names := func(keys []wire.Key) string {
		return someOf(slices.Sorted(slices.Values(lists.Map(keys, s.ledger.Roster().Label))), 20)
	}
	if missing := lists.Without(silent, s.unheard); len(missing) > 0 {
		s.notef("WARNING: --vouchers-destroyed does not count until every other device has shown what it holds. Switch on or remove each of these: %s.", names(missing))
		return false
	}
	if len(silent) > 0 {
		s.notef("You vouch that these are destroyed: %s. One that is only off may hold another log, so switch that on first.", names(silent))
	}
	return true
}

// silentDevices returns the daemons that have not shown what they hold, and notes the old sealers among them that answer nothing at all.
func (s *sitting) silentDevices(ctx context.Context) (silent []wire.Key, _ error) {
	status, err := s.svc.Status(ctx)
	if err != nil {
		return nil, err
	}
	var unasked []wire.Key
	for m := range s.ledger.Roster().Scan() {
		if exempt := m.Phone() || m.Key == status.Key || s.ledger.Barred(m.Key); !exempt {
			unasked = append(unasked, m.Key)
		}
	}
	for batch := range slices.Chunk(unasked, rollCallBatch) {
		level, err := s.svc.Level(ctx, batch)
		if err != nil && !errors.Is(err, api.ErrNotRunning) {
			return nil, err
		}
		silent = append(silent, lists.Without(batch, level)...)
	}
	s.unheard = lists.Filter(silent, s.ledger.Roster().Authority().IsSealer)
	if len(s.unheard) < len(silent) {
		return silent, nil
	}
	alive, err := s.svc.Answering(ctx, s.unheard)
	if err != nil && !errors.Is(err, api.ErrNotRunning) {
		return nil, err
	}
	s.unheard = lists.Without(s.unheard, alive)
	head := s.ledger.Head().Hash
	if err := s.refresh(ctx); err != nil || s.ledger.Head().Hash == head {
		return silent, err
	}
	return s.silentDevices(ctx) // what it has fetched may admit more
}
