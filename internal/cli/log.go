package cli

import (
	"context"
	"encoding/csv"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/api"
)

const (
	shownEntries = 20
	shownLines   = 10 // of one entry
	// logPage keeps each request short, so that an audit never holds up the daemon.
	logPage = 1000
)

func (a *app) logCommand() *cobra.Command {
	var (
		q        api.LogQuery
		last     uint16
		all, csv bool
	)
	cmd := &cobra.Command{
		Use:   "log",
		Short: "Show the accepted history, and who signed what",
		Long: `Shows the newest accepted entries, oldest first. With --all, --json or --csv it
prints all that this device holds. Vouchers hold the whole log, and other
devices its recent part.`,
		Example: `  qmesh log
  qmesh log --from 120
  qmesh log --csv > audit.csv`,
		Args: operands(),
	}
	cmd.RunE = a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
		brief := !all && !csv && !a.json && last == 0 && !cmd.Flags().Changed("from")
		if q.Limit = int(last); brief {
			q.Limit = shownEntries
		}
		q.Last = q.Limit > 0
		entries, err := readLog(ctx, svc, q)
		if err != nil {
			return err
		}
		if csv {
			err = a.printLogCSV(entries)
		} else {
			err = report(a, entries, func() { a.printLog(entries, brief) })
		}
		a.noteGaps(entries, q, brief)
		return err
	})
	cmd.Flags().Uint64Var(&q.From, "from", 0, "start at `POSITION`")
	cmd.Flags().Uint16VarP(&last, "last", "n", 0, "only the newest `N` entries")
	cmd.Flags().BoolVar(&all, "all", false, "every entry, in full")
	cmd.Flags().BoolVar(&csv, "csv", false, "print CSV, with a row for each thing that an entry did")
	a.withJSON(cmd)
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	cmd.MarkFlagsMutuallyExclusive("from", "last", "all")
	cmd.AddCommand(a.verifyCommand())
	return cmd
}

func readLog(ctx context.Context, svc api.Service, q api.LogQuery) ([]api.Entry, error) {
	if q.Last {
		entries, err := svc.Log(ctx, q)
		return orEmpty(entries), err
	}
	entries := []api.Entry{}
	for q.Limit = logPage; ; q.From = entries[len(entries)-1].Position + 1 {
		page, err := svc.Log(ctx, q)
		if entries = append(entries, page...); err != nil || len(page) == 0 {
			return entries, err
		}
	}
}

// noteGaps keeps a part of the history from passing for the whole.
func (a *app) noteGaps(entries []api.Entry, q api.LogQuery, brief bool) {
	if len(entries) == 0 {
		a.notef("This device holds no such entries.")
		return
	}
	wanted := entries[len(entries)-1].Position + 1 - q.From
	if q.Last {
		wanted = min(wanted, uint64(q.Limit))
	}
	switch held := uint64(len(entries)); {
	case held < wanted:
		a.notef("This device holds only %d of these %d entries. A voucher holds them all.", held, wanted)
	case brief && entries[0].Position > 0:
		a.notef("See earlier entries with --from or --all.")
	}
}

func (a *app) printLog(entries []api.Entry, brief bool) {
	t := newTable(a.Stdout)
	for _, e := range entries {
		signed := "signed by " + strings.Join(e.Signers, ", ")
		if e.Position == 0 {
			signed = "genesis"
		}
		t.row(fmt.Sprint(e.Position), e.Hash.Short()+"  "+signed)
		var lines []string
		for _, change := range e.Changes {
			lines = append(lines, change.Text...)
		}
		if brief && len(lines) > shownLines {
			lines = append(lines[:shownLines-1], fmt.Sprintf("and %d more; see --from %d", len(lines)-shownLines+1, e.Position))
		}
		for _, line := range lines {
			t.row("", "  "+line)
		}
	}
	t.flush()
}

func (a *app) printLogCSV(entries []api.Entry) error {
	rows := [][]string{{"position", "entry", "term", "step", "signers", "change", "action"}}
	for _, e := range entries {
		row := func(change, action string) {
			rows = append(rows, []string{
				fmt.Sprint(e.Position), e.Hash.String(), fmt.Sprint(e.Term), fmt.Sprint(e.Step),
				inert(strings.Join(e.Signers, " ")), change, inert(action),
			})
		}
		before := len(rows)
		for _, change := range e.Changes {
			for _, line := range change.Text {
				row(change.ID.String(), line)
			}
		}
		if len(rows) == before {
			row("", "")
		}
	}
	return csv.NewWriter(a.Stdout).WriteAll(rows)
}

// inert keeps a spreadsheet from taking a cell for a formula.
func inert(cell string) string {
	if cell = safe(cell); strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
		return "'" + cell
	}
	return cell
}
