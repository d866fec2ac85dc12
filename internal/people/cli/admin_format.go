package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
)

func (a *app) formatCommand() *cobra.Command {
	var force bool
	cmd := a.signing(&cobra.Command{
		Use:     "format N",
		Short:   "Propose switching the log to a newer format, once the devices are upgraded",
		Example: fmt.Sprintf("  qmesh set format %d --key admin1.key", roster.LatestFormat),
		Args:    operands("N"),
	}, func(ctx context.Context, s *sitting, args []string) error {
		format, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil || format == 0 {
			return usagef("%.40q is not the number of a format, such as %d", args[0], roster.LatestFormat)
		}
		s.force = force
		return s.proposeBuilt(ctx, func(r *roster.Roster) (c roster.Change, err error) {
			if c.Format = format; format > r.Format() {
				s.warnOfSupport(r, format)
				c.Remove, err = s.forgottenTunnels(ctx, r)
			}
			return c, err
		})
	})
	cmd.Flags().BoolVar(&force, "force", false, "switch even if a site is cut off, where a removal by former admins then stands alone, or if the early history is lost")
	return cmd
}

// warnOfSupport names the devices to which a switch gives power, since a delegate may have tagged them.
func (s *sitting) warnOfSupport(r *roster.Roster, format uint64) {
	if r.Format() >= roster.SupportFormat || format < roster.SupportFormat {
		return
	}
	var tagged []string
	for m := range r.Scan() {
		if slices.Contains(m.Tags, roster.SupportTag) {
			tagged = append(tagged, m.Name)
		}
	}
	if slices.Sort(tagged); tagged != nil {
		s.notef("WARNING: after the switch, the tag %s lets these have other devices try connections: %s.", roster.SupportTag, someOf(tagged, 20))
	}
}

// checkSwitchCloses refuses a switch that would close a former quorum while a site is dark. An approver asks only
// about a change of admins that the proposer cannot have checked, and with no daemon relies on the others.
func (s *sitting) checkSwitchCloses(ctx context.Context, c roster.Change, proposer bool) error {
	if s.force || s.ledger.Roster().Format() >= chain.CertificateFormat || c.Format < chain.CertificateFormat || !s.connected() {
		return nil
	}
	checked := c.Base
	if proposer {
		checked = 0
	}
	if !s.view.AdminsChangeAfter(checked) {
		return nil
	}
	s.notef("The switch closes the former admins' authority, as 'qmesh admin close' does.")
	if proposer {
		return s.checkSitesKnowTheAdmins(ctx, "add --force")
	}
	return s.checkSitesKnowTheAdmins(ctx, fmt.Sprintf("approve it with 'qmesh set format %d --force'", c.Format))
}

// tunnelsBarredIn is the first format whose switch has always done the work of forgottenTunnels.
const tunnelsBarredIn = 3

// forgottenTunnels returns what the switch must remove so that no WireGuard key returns. Format 1
// kept only the device key of a removed daemon, and the other is in the entry that added it.
func (s *sitting) forgottenTunnels(ctx context.Context, r *roster.Roster) (keys []wire.Key, err error) {
	if s.ledger.FirstFormat() > 1 || r.Format() >= tunnelsBarredIn || r.Removals().Count == 0 {
		return nil, nil
	}
	data, err := s.svc.Export(ctx, api.History)
	if err != nil && s.force {
		s.notef("WARNING: without the early history the switch cannot bar the WireGuard keys of the devices removed so far. Enrol no phone with a key that it brings along from one.")
		return nil, nil //nolint:nilerr // the owner has chosen to do without
	} else if err != nil {
		return nil, withNext(fmt.Errorf("the switch bars the WireGuard keys of removed devices, which are in the whole history: %w", err), "propose it at a voucher, or add --force if none holds that history")
	}
	history, err := chain.DecodeBundle(data)
	if err != nil {
		return nil, err
	}
	_, err = chain.VerifyHistory(history, nil, func(n *chain.Node) {
		for _, c := range n.Changes {
			for _, m := range c.Add {
				_, gone := r.Removed(m.Key)
				_, barred := r.Removed(roster.PhoneKey(m.Tunnel))
				if _, inUse := r.ByTunnel(m.Tunnel); gone && !barred && !inUse {
					keys = append(keys, roster.PhoneKey(m.Tunnel))
				}
			}
		}
	})
	slices.SortFunc(keys, wire.Key.Compare)
	return slices.Compact(keys), err
}

// checkReaders refuses a switch of format that too few vouchers could follow, and lists the
// devices that would lapse. An approver with no daemon cannot ask, and relies on the proposer, who must.
func (s *sitting) checkReaders(ctx context.Context, format uint64, proposer bool) error {
	if !s.connected() && proposer {
		return withNext(errors.New("a switch of format needs a check of which devices can follow"), "start the daemon with 'qmesh up'")
	} else if !s.connected() {
		s.notef("With no daemon running, nothing here can check which devices read format %d.", format)
		return nil
	}
	r, err := s.gatherReceipts(ctx, s.svc, receipt.ReadsFormat(format).String(), receiptPatience)
	if err != nil {
		return err
	}
	members := s.ledger.Roster()
	a := members.Authority()
	if len(r.Missing) > 0 {
		s.notef("WARNING: %s did not say that they read format %d. Any that runs an older release stops renewing at the switch, "+
			"and lapses within %s with the phones behind it, until it is upgraded: %s.",
			count(len(r.Missing), "device"), format, a.Lease, someOf(r.Missing, cmp.Or(s.mostNamed, len(r.Missing))))
	}
	if proposer {
		s.notef("Upgrade every admin's tool, desk and agent first. An older one cannot see this change, and can sign nothing once it lands, not even a removal.")
	}
	if len(r.Missing) > 0 && members.Format() < chain.CertificateFormat && format >= chain.CertificateFormat {
		s.notef("WARNING: until it is upgraded, such a device obeys a removal only once a quorum has signed its entry, never by text, and not at all after the next change of admins.")
	}
	// The present sealers seal the switch, which may leave fewer to seal what follows.
	after, _ := members.Apply(roster.Change{Format: format})
	for _, a := range []*roster.Authority{a.Sealing(), after.Authority().Sealing()} {
		behind := slices.DeleteFunc(slices.Clone(a.Vouchers), func(key wire.Key) bool {
			_, reads := slices.BinarySearch(r.Signed, members.Name(key))
			return reads
		})
		if ready := len(a.Vouchers) - len(behind); ready < a.Q() {
			names := make([]string, len(behind))
			for i, key := range behind {
				names[i] = members.Label(key)
			}
			slices.Sort(names)
			return withNext(fmt.Errorf("%w: %d of the %d vouchers read format %d, and sealing it takes %d", roster.ErrLockout, ready, len(a.Vouchers), format, a.Q()),
				"upgrade or start these first: %s", someOf(names, 20))
		}
	}
	return nil
}
