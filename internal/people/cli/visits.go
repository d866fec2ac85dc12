package cli

import (
	"context"
	"encoding/csv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
)

func (a *app) visitsCommand() *cobra.Command {
	var (
		q     audit.VisitQuery
		at    string
		asCSV bool
	)
	cmd := &cobra.Command{
		Use:   "visits [DEVICE]",
		Short: "Show who has connected to this machine, or through it",
		Long: `Shows this machine's own journal, oldest first: which device reached which port,
when, and how many bytes it sent and received. A gateway's covers its subnets and
phones too. The times that the journal may have missed follow the list.

The owner is the one that the log records now, or did when the device was removed.
For the owner on some day, see "qmesh access --at".`,
		Example: `  qmesh visits
  qmesh visits reception-phone --json
  qmesh visits --owner staff-0412 --at 2027-03-01..2027-03-07 --csv`,
		Args:              operands("[DEVICE]"),
		ValidArgsFunction: a.completeDevices,
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
			if q.Device = strings.Join(args, ""); at != "" {
				period, err := audit.ParsePeriod(at, time.Now())
				if q.Period = &period; err != nil {
					return usageError{err}
				}
			}
			found, err := audit.OwnVisits(ctx, svc, q)
			if err != nil {
				return err
			} else if asCSV {
				return a.printVisitsCSV(found)
			}
			return report(a, found, func() { a.printVisits(found) })
		}),
	}
	cmd.Flags().StringVar(&q.Owner, "owner", "", "only the devices of a `PERSON`")
	cmd.Flags().StringVar(&at, "at", "", "only the lines that touch `WHEN`, such as 2027-03-03 or '2027-03-03 14:00..now'")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV, and the gaps on standard error")
	a.withJSON(cmd).MarkFlagsMutuallyExclusive("json", "csv")
	return cmd
}

func (a *app) printVisits(found audit.Visits) {
	if len(found.Visits) == 0 {
		a.printf("The journal has no such visit.")
	} else {
		t := newTable(a.Stdout, audit.VisitColumns...)
		for i := range found.Visits {
			t.row(audit.VisitRow(&found.Visits[i])...)
		}
		t.flush()
	}
	for _, note := range audit.VisitNotes(found) {
		a.printf("%s", note)
	}
}

func (a *app) printVisitsCSV(found audit.Visits) error {
	rows := [][]string{lists.Map(audit.VisitColumns, strings.ToLower)}
	for i := range found.Visits {
		row := audit.VisitRow(&found.Visits[i])
		row[3] = found.Visits[i].Key.String() // a spreadsheet may take 12 digits for a number
		rows = append(rows, lists.Map(row, inert))
	}
	for _, note := range audit.VisitNotes(found) {
		a.notef("%s", note)
	}
	return csv.NewWriter(a.Stdout).WriteAll(rows)
}
