package cli

import (
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/people/demo"
)

func (a *app) demoCommand() *cobra.Command {
	var (
		o    = demo.Options{Say: a.notef}
		keep bool
	)
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a small co-op, steal a phone and cut it off",
		Long: `Starts clinics of real daemons on loopback, with nine admins and traffic flowing.
A phone is stolen and keeps sending. Four signatures change nothing, and the
fifth cuts it off everywhere. The admins then allow quarantine, and its replacement
is stolen: a report, one signature that suspends it, four more that remove it, and
a verified record. It needs no root, and leaves nothing behind.`,
		Example: `  qmesh demo
  qmesh demo --keep
  qmesh demo --clinics 20 --devices 50`,
		Args: operands(),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := o.Check(); err != nil {
				return usageError{err}
			}
			if o.Binary, err = os.Executable(); err != nil {
				return err
			}
			signal.Ignore(syscall.SIGPIPE) // so that "qmesh demo | head" cleans up too
			return withNext(demo.Run(cmd.Context(), o, func(r demo.Result) error {
				err := report(a, r, func() { a.printDemo(r) })
				if keep && err == nil {
					a.suggestExploring(o.Binary, r)
					<-cmd.Context().Done()
				}
				return err
			}), "run it again with fewer --devices, or on a less busy machine")
		},
	}
	cmd.Flags().IntVar(&o.Clinics, "clinics", 3, "run `N` clinics")
	cmd.Flags().IntVar(&o.Devices, "devices", 4, "run `N` devices in each clinic, its gateway included")
	cmd.Flags().BoolVar(&keep, "keep", false, "stay up afterwards, until Ctrl-C")
	return a.withJSON(cmd)
}

func (a *app) printDemo(r demo.Result) {
	ms := func(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }
	a.notef("")
	t := newTable(a.Stdout)
	t.row("Cut-off time:", fmt.Sprintf("%s from the fifth signature to the last of %d devices (median device %s)", ms(r.CutOff), r.Daemons-1, ms(r.Median)))
	t.row("Stolen phone:", fmt.Sprintf("sent %d more packets, and %d were accepted", r.StolenSent, r.StolenAccepted))
	t.row("Other tunnels:", fmt.Sprintf("%d of %d packets lost, on %s", r.OtherLost, r.OtherSent, count(r.OtherTunnels, "stream")))
	t.row("With quarantine:", fmt.Sprintf("%s from the first signature to the last device", ms(r.Suspension)))
	t.flush()
}

func (a *app) suggestExploring(binary string, r demo.Result) {
	for _, line := range []string{
		"",
		"The co-op stays up until Ctrl-C. In another terminal, try:",
		fmt.Sprintf("  cd %q", r.Dir),
		fmt.Sprintf("  export QMESH_STATE=%s PATH=%q", r.Gateway, filepath.Dir(binary)+":$PATH"),
		"  qmesh status",
		"  qmesh receipts " + r.Phone,
		"  qmesh why " + r.Phone + " " + r.Gateway,
		"  qmesh log",
		"  head -n 45 " + r.Record,
		"  qmesh console",
		"The admins' keys are there too, for --key admin1 to admin9.",
	} {
		a.notef("%s", line)
	}
}
