package cli

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"qmesh/internal/core/roster"
)

func (a *app) quarantineCommand() *cobra.Command {
	var q roster.Quarantine
	cmd := &cobra.Command{
		Use:   "quarantine {N|off}",
		Short: "Propose letting the first signatures on a removal suspend a device",
		Long: `Propose that the first N signatures on a device's removal suspend it everywhere,
if it has one of the tags and is no gateway. It then has no tunnels, and keeps
syncing. That ends when a quorum removes it, when its signers reject the removal,
or when a quorum does. An admin whose signature a quorum has rejected cannot suspend that
device again.`,
		Example: "  qmesh set quarantine 1 --tag phone --key admin1.key\n  qmesh set quarantine off --key admin1.key",
		Args:    operands("{N|off}"),
	}
	cmd.Flags().StringSliceVar(&q.Tags, "tag", nil, "apply it to the devices with this `TAG`; repeatable")
	cmd.Flags().IntVar(&q.Most, "most", roster.DefaultSuspensions, "count each admin's signatures towards at most `M` devices at once")
	return a.proposing(cmd, func(r *roster.Roster, args []string) (c roster.Change, err error) {
		if args[0] == "off" {
			if cmd.Flags().Changed("tag") || cmd.Flags().Changed("most") {
				return c, usagef("off takes neither --tag nor --most")
			}
			return roster.Change{Quarantine: &roster.Quarantine{}}, nil
		}
		if q.Signatures, err = strconv.Atoi(args[0]); err != nil || q.Signatures < 1 {
			return c, usagef("%.40q is neither a number from 1 up nor \"off\"", args[0])
		}
		if k := r.Authority().K; q.Signatures >= k {
			return c, fmt.Errorf("%w: a quarantine takes fewer than the quorum's %d signatures", roster.ErrInvalid, k)
		}
		if len(q.Tags) == 0 {
			return c, usagef("name the devices that may be suspended, with --tag")
		}
		q.Tags = slices.Compact(slices.Sorted(slices.Values(q.Tags)))
		return roster.Change{Quarantine: &q}, nil
	})
}
