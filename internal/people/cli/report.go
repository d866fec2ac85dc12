package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/spelling"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

func (a *app) reportCommand() *cobra.Command {
	var reason string
	cmd := &cobra.Command{
		Use:   "report DEVICE",
		Short: "Ask the admins to remove a device that is lost or stolen",
		Long: fmt.Sprintf(`Asks the admins to remove a device, and prints the report's id. Any member can run
it, with no admin key, and on Linux or Windows as any user. It blocks nothing by itself. It
stays open, and the admins' webhooks repeat it, until the device is removed or an
admin dismisses it. A member may have %d open at once. DEVICE may also be the name
of a person who has just one.`, reports.Quota),
		Example:           `  qmesh report reception-phone --reason "taken from the front desk"`,
		Args:              operands("DEVICE"),
		ValidArgsFunction: a.completeDevices,
		RunE: a.onDeviceOrAsUser(func(ctx context.Context, svc api.Service, args []string) error {
			r, err := svc.Report(ctx, api.ReportQuery{Device: spelling.Tidy(args[0]), Reason: reason})
			if err != nil {
				return err
			}
			s, err := svc.Status(ctx)
			if err != nil {
				return err
			}
			return a.showFiled(ctx, svc, api.Filed{Report: r, Linked: len(s.Links) > 0}, s.Running)
		}, func(ctx context.Context, r api.Reception, args []string) error {
			filed, err := r.Report(ctx, api.ReportQuery{Device: spelling.Tidy(args[0]), Reason: reason})
			if err != nil {
				return err
			}
			return a.showFiled(ctx, r, filed, true)
		}),
	}
	cmd.Flags().StringVar(&reason, "reason", "", fmt.Sprintf("what happened, as `TEXT` of up to %d bytes", reports.MaxReason))
	return a.withJSON(cmd)
}

func (a *app) showFiled(ctx context.Context, others api.Confirmer, f api.Filed, running bool) error {
	a.notef("Reported %s (key %s). It keeps its access until the admins act.", f.Report.Device, f.Report.Key.Short())
	a.notef("%s", reportAdvice(ctx, others, f, running))
	return report(a, f.Report, func() { a.printf("%s", f.Report.ID) })
}

// reportAdvice never says that an admin has heard, since no device can know that.
func reportAdvice(ctx context.Context, others api.Confirmer, f api.Filed, running bool) string {
	switch {
	case !running:
		return "WARNING: no daemon is running here, so the report goes nowhere until one does. Phone an admin."
	case !f.Linked:
		return "WARNING: this device is in touch with no other, so the report goes nowhere until it is. Phone an admin."
	}
	if sent, _ := others.Confirm(ctx, api.News{At: api.Elsewhere, Report: f.Report.Hash}); !sent { // a failure is silence
		return "WARNING: no device at another site has confirmed the report yet. This one goes on sending it. Phone an admin."
	}
	return "It is on its way to the admins. Phone one as well if you hear nothing soon, or if this site's internet is down."
}

func (a *app) printReports(open []api.Report) {
	for _, r := range open {
		a.printf("%s  report: %s asks for the removal of %s (key %s)", r.ID, r.Reporter, r.Device, r.Key.Short())
		if r.Reason != "" {
			a.printf("    It says: %q", r.Reason)
		}
		if !r.Time.IsZero() {
			a.printf("    Made at %s, by its own clock.", r.Time.Local().Format(time.DateTime))
		}
		a.printf("    Next: qmesh approve %s to remove the device, or qmesh reject %[1]s for a false alarm", r.ID)
		a.printf("")
	}
}

func openReports(ctx context.Context, svc api.Service) ([]api.Report, error) {
	open, err := svc.Reports(ctx)
	return orEmpty(open), err
}

// removalsFirst puts what waits in the order in which to show it.
func removalsFirst(sit signer.Situation) signer.Situation {
	sit.Waiting = append(orEmpty(lists.Filter(sit.Waiting, removes)), slices.DeleteFunc(slices.Clone(sit.Waiting), removes)...)
	return sit
}
