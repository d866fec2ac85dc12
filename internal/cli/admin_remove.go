package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"qmesh/internal/policy"
	"qmesh/internal/roster"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

func (a *app) removeCommand() *cobra.Command {
	var stolen bool
	var reason string
	cmd := a.signing(&cobra.Command{
		Use:   "remove DEVICE...",
		Short: "Propose cutting devices off for good",
		Long: `Propose and sign the removal of devices, and print its id. They are cut off
everywhere as soon as a quorum of admins has run this command or approved its id,
even while the log is frozen or the vouchers are out of reach. A removed key
never returns. A DEVICE is a name, an address or a key. A name that more than one
device has had is refused, with their keys to choose from.

To retire a voucher, run "qmesh voucher remove" first.`,
		Example:           "  qmesh remove clinic-a-phone-3 --reason 'left on a bus' --key admin1.key",
		Args:              operands("DEVICE..."),
		ValidArgsFunction: a.completeDevices,
	}, func(ctx context.Context, s *sitting, args []string) error {
		keys, err := parseSet(args, s.findAny)
		if err = cmp.Or(roster.CheckReason(reason), err); err != nil {
			return err
		}
		left := slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool {
			_, gone := s.ledger.Roster().Removed(key)
			return gone
		})
		if len(left) == 0 {
			return s.removedAlready(ctx, args, keys)
		}
		c := roster.Change{Remove: left, Reason: reason}
		if reason != "" && s.ledger.Roster().Format() < 2 { // which must not hold up a removal
			s.notef("WARNING: the reason is not logged, because that needs format 2 of the log.")
			c.Reason = ""
		}
		item, err := s.view.Prepare(signer.Proposal{Change: c, Stolen: stolen})
		if errors.Is(err, roster.ErrLockout) {
			return withNext(err, "retire it first with 'qmesh voucher remove', or if it is stolen pass --stolen and then run 'qmesh reseat'")
		} else if err != nil {
			return err
		}
		if c.Reason != "" && !item.Explain(c.Reason) {
			s.notef("Another admin has proposed this removal. The log keeps the proposer's reason, so yours is not logged.")
		}
		return s.publish(ctx, item)
	})
	cmd.Flags().BoolVar(&stolen, "stolen", false, "remove a voucher even if that stops the log and the leases until a reseat")
	cmd.Flags().StringVar(&reason, "reason", "", "say why, in `TEXT` that is signed and logged")
	return cmd
}

// removedAlready ends a removal that has nothing to sign. A key is removed for
// good, but a name may have gone to a new device of which this one has not heard.
func (s *sitting) removedAlready(ctx context.Context, args []string, keys []wire.Key) error {
	r := s.ledger.Roster()
	for _, key := range keys {
		s.notef("The log has removed %s already (key %s).", signer.DeviceName(r, key), key.Short())
	}
	if slices.ContainsFunc(args, func(arg string) bool { return policy.Keyed(r, arg) == nil }) {
		if err := s.upToDate(ctx); err != nil {
			return withNext(fmt.Errorf("nothing was signed, and a newer device may have taken the name: %w", err),
				"run this at a connected device, or give the whole key of the device to remove")
		}
		if _, err := parseSet(args, s.findAny); err != nil {
			return err
		}
	}
	s.printf("%s", signer.ID(&roster.Change{Remove: keys}).Short())
	return nil
}
