package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func (a *app) closeCommand() *cobra.Command {
	var force bool
	cmd := a.signing(&cobra.Command{
		Use:   "close",
		Short: "Propose ending the former admins' power to remove devices",
		Long: `After a change of the admins or their quorum, the former quorum can still remove
devices, because a site that was cut off may have obeyed it. This ends that power.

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
			return c, s.checkSitesKnowTheAdmins(ctx)
		})
	})
	cmd.Flags().BoolVar(&force, "force", false, "close even if a site is cut off, as after the theft of retired admins' keys")
	return cmd
}

// checkSitesKnowTheAdmins refuses a closing that could leave a removal in force at some sites only.
func (s *sitting) checkSitesKnowTheAdmins(ctx context.Context) error {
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
		return withNext(fmt.Errorf("these vouchers did not answer that they know today's admins: %s", someOf(behind, 20)), "wait until they are back, or add --force")
	}
	return nil
}
