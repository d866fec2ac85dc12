package cli

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/roster"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

func (a *app) removeCommand() *cobra.Command {
	var stolen bool
	cmd := a.signing(&cobra.Command{
		Use:   "remove DEVICE...",
		Short: "Propose cutting devices off for good",
		Long: `Propose and sign the removal of devices, and print its id. They are cut off
everywhere as soon as a quorum of admins has run this command or approved its id,
even while the log is frozen or the vouchers are out of reach. A removed key
never returns. A DEVICE is a name, an address or a key.

To retire a voucher, run "qmesh voucher remove" first.`,
		Example:           "  qmesh remove clinic-a-phone-3 --key admin1.key",
		Args:              operands("DEVICE..."),
		ValidArgsFunction: a.completeDevices,
	}, func(ctx context.Context, s *sitting, args []string) error {
		keys, err := parseSet(args, s.findRemovable)
		if err != nil {
			return err
		}
		left := slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool {
			_, gone := s.ledger.Roster().Removed(key)
			return gone
		})
		if len(left) == 0 {
			s.notef("The log has removed %s already.", strings.Join(args, ", "))
			s.printf("%s", signer.ID(&roster.Change{Remove: keys}).Short())
			return nil
		}
		item, err := s.view.Prepare(signer.Proposal{Change: roster.Change{Remove: left}, Stolen: stolen})
		if errors.Is(err, roster.ErrLockout) {
			return withNext(err, "retire it first with 'qmesh voucher remove', or if it is stolen pass --stolen and then run 'qmesh reseat'")
		} else if err != nil {
			return err
		}
		return s.publish(ctx, item)
	})
	cmd.Flags().BoolVar(&stolen, "stolen", false, "remove a voucher even if that stops the log and the leases until a reseat")
	return cmd
}

// findRemovable also finds a device whose addition is saved, and one that is removed already.
func (s *sitting) findRemovable(text string) (wire.Key, error) {
	m, err := findDevice(s.ledger.Roster(), text)
	if err != nil {
		m, err = findDevice(s.view.Saved(), text)
	}
	if err == nil {
		return m.Key, nil
	}
	for gone := range s.ledger.Roster().AllRemoved() {
		if gone.Name == text || gone.Key.Matches(text) {
			return gone.Key, nil
		}
	}
	var key wire.Key
	if key.UnmarshalText([]byte(text)) == nil {
		return key, nil
	}
	return key, err
}
