package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/api"
	"qmesh/internal/lists"
	"qmesh/internal/reports"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

func (a *app) reportCommand() *cobra.Command {
	var reason string
	cmd := &cobra.Command{
		Use:   "report DEVICE",
		Short: "Ask the admins to remove a device that is lost or stolen",
		Long: fmt.Sprintf(`Asks the admins to remove a device, and prints the report's id. Any member can run
it, with no admin key. It blocks nothing by itself. It stays open, and the admins'
webhooks repeat it, until the device is removed or an admin dismisses it. A member
may have %d open at once.`, reports.Quota),
		Example:           `  qmesh report reception-phone --reason "taken from the front desk"`,
		Args:              operands("DEVICE"),
		ValidArgsFunction: a.completeDevices,
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
			r, err := svc.Report(ctx, api.ReportQuery{Device: args[0], Reason: reason})
			if err != nil {
				return err
			}
			s, err := svc.Status(ctx)
			if err != nil {
				return err
			}
			a.notef("Reported %s (key %s). It keeps its access until the admins act.", r.Device, r.Key.Short())
			a.notef("%s", reportAdvice(&s))
			return report(a, r, func() { a.printf("%s", r.ID) })
		}),
	}
	cmd.Flags().StringVar(&reason, "reason", "", fmt.Sprintf("what happened, as `TEXT` of up to %d bytes", reports.MaxReason))
	return a.withJSON(cmd)
}

// reportAdvice never says that an admin has heard, since no device can know that.
func reportAdvice(s *api.Status) string {
	switch {
	case !s.Running:
		return "WARNING: no daemon is running here, so the report goes nowhere until one does. Phone an admin."
	case len(s.Links) == 0:
		return "WARNING: this device is in touch with no other, so the report goes nowhere until it is. Phone an admin."
	}
	return "It is on its way to the admins. If 'qmesh pending' shows no signature soon, or this site's internet is down, phone one."
}

func (a *app) printReports(open []api.Report) {
	for _, r := range open {
		a.printf("%s  report: %s asks for the removal of %s (key %s)", r.ID, r.Reporter, r.Device, r.Key.Short())
		if r.Reason != "" {
			a.printf("    It says: %q", r.Reason)
		}
		a.printf("    Made at %s, by its own clock.", r.Time.Local().Format(time.DateTime))
		a.printf("    Next: qmesh approve %s to remove the device, or qmesh reject %[1]s for a false alarm", r.ID)
		a.printf("")
	}
}

// openReports lists none for a daemon of an earlier release, so that its admin can still sign.
func openReports(ctx context.Context, svc api.Service) ([]api.Report, error) {
	open, err := svc.Reports(ctx)
	if errors.Is(err, wire.ErrNeedsUpgrade) {
		err = nil
	}
	return orEmpty(open), err
}

// removalsFirst puts what waits in the order in which to show it.
func removalsFirst(sit signer.Situation) signer.Situation {
	removes := func(item signer.Item) bool { return len(item.Change().Remove) > 0 }
	sit.Waiting = append(orEmpty(lists.Filter(sit.Waiting, removes)), slices.DeleteFunc(slices.Clone(sit.Waiting), removes)...)
	return sit
}
