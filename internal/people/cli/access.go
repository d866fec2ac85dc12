package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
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
					return a.printAccess(audit.AccessNow(ctx, svc, q, "add '--at now' on a voucher"))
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

// printAccess formats a long answer in shares, on many processors.
func (a *app) printAccess(answer access.Answer, err error) error {
	if err != nil {
		return err
	}
	shares := slices.Collect(slices.Chunk(answer.Devices, 1+len(answer.Devices)/runtime.GOMAXPROCS(0)))
	if a.json {
		return a.printAccessJSON(answer, shares)
	}
	a.printf("%s", audit.AccessHeading(answer))
	if len(answer.Devices) > 0 {
		t := newTable(a.Stdout, audit.AccessColumns...)
		for _, part := range lists.MapAtOnce(shares, accessTable) {
			t.extend(part)
		}
		t.flush()
	}
	a.printf("log %s, up to entry %d", answer.Log, answer.Position)
	for _, d := range answer.Doubts {
		a.printf("note: %s", d.Text)
	}
	return nil
}

func accessTable(devices []*access.Device) *table {
	t := new(table)
	for _, d := range devices {
		t.row(audit.AccessRow(d)...)
	}
	return t
}

func (a *app) printAccessJSON(answer access.Answer, shares [][]*access.Device) error {
	answer.Devices = []*access.Device{}
	frame, err := json.Marshal(answer)
	type encoded struct {
		list []byte
		err  error
	}
	parts := lists.MapAtOnce(shares, func(devices []*access.Device) (e encoded) {
		e.list, e.err = json.Marshal(devices)
		return e
	})
	const opening = `"devices":[` // which no string can hold, since its quotes would be escaped
	before, after, _ := bytes.Cut(frame, []byte(opening))
	pieces := net.Buffers{before, []byte(opening)}
	for i, part := range parts {
		if err = cmp.Or(err, part.err); err != nil {
			break
		} else if i > 0 {
			pieces = append(pieces, []byte(","))
		}
		pieces = append(pieces, part.list[1:len(part.list)-1])
	}
	if pieces = append(pieces, after, []byte("\n")); err == nil {
		_, err = pieces.WriteTo(a.Stdout)
	}
	return err
}
