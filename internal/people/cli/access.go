package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/access"
	"qmesh/internal/core/chain"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
)

func (a *app) accessCommand() *cobra.Command {
	var (
		at, history string
		log         wire.Hash
	)
	cmd := &cobra.Command{
		Use:   "access TARGET[:PORT[/PROTO]]",
		Short: "List the devices that can reach a target, or could at some time",
		Long: `Lists the devices that the gates let open a connection to TARGET, with their
owners and the rules that allow each. TARGET is a device or a routed machine.
With no port, any traffic counts.

With --at it answers from the signed history, on a voucher or from a FILE that
"qmesh export --history" wrote. WHEN is a time, a whole day, now, or FIRST..LAST.
Each device is then "allowed", "uncertain" if a change was taking effect just
then, or "if-cut-off" if it had lost its access less than a lease before.`,
		Example: `  qmesh access records:443
  qmesh access records:443 --at 2027-03-03
  qmesh access 192-168-1-50.clinic-b --at '2027-03-03 14:30' --history history.qmesh --json`,
		Args:              operands("TARGET"),
		ValidArgsFunction: a.completeDevices,
		RunE: func(cmd *cobra.Command, args []string) error {
			q, badTarget := audit.ParseQuestion(args[0])
			period, badTime := audit.ParsePeriod(cmp.Or(at, "now"), time.Now())
			if err := cmp.Or(badTarget, badTime); err != nil {
				return usageError{err}
			} else if history == "" && cmd.Flags().Changed("log") {
				return usagef("--log goes with --history")
			}
			if history != "" {
				deferCollection()
				file, err := a.readFile(history, chain.MaxBundle)
				if err != nil {
					return err
				}
				return a.printAccess(audit.AccessByExport(file, log, q, period))
			}
			return a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
				if at == "" {
					return a.printAccess(audit.AccessNow(ctx, svc, q))
				}
				return a.printAccess(audit.AccessAtVoucher(ctx, svc, q, period))
			})(cmd, args)
		},
	}
	cmd.Flags().StringVar(&at, "at", "", "answer for `WHEN`, such as 2027-03-03, '2027-03-03 14:30' or 2027-03-01..2027-03-07")
	cmd.Flags().StringVar(&history, "history", "", "verify an exported `FILE` and answer from it, with no daemon")
	cmd.Flags().TextVar(&log, "log", wire.Hash{}, "fail unless the file's log has this `ID`, in full")
	cmd.Flags().Lookup("log").DefValue = ""
	return a.withJSON(cmd)
}

func (a *app) printAccess(answer access.Answer, err error) error {
	if err != nil {
		return err
	}
	return report(a, answer, func() {
		a.printf("%s", audit.AccessHeading(answer))
		if len(answer.Devices) > 0 {
			t := newTable(a.Stdout, audit.AccessColumns...)
			for i := range answer.Devices {
				t.row(audit.AccessRow(&answer.Devices[i])...)
			}
			t.flush()
		}
		a.printf("log %s, up to entry %d", answer.Log, answer.Position)
		for _, d := range answer.Doubts {
			a.printf("note: %s", d.Text)
		}
	})
}
