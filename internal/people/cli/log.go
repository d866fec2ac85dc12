package cli

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/device/api"
)

const (
	shownEntries = 20
	shownLines   = 10 // of one entry
	// A history is read in pages, a few at a time, or as one file if it is whole and long.
	longLog    = 4 * logPage
	logPage    = 500
	logReaders = 8
)

func (a *app) logCommand() *cobra.Command {
	var (
		q                api.LogQuery
		last             uint16
		all, csv, follow bool
		after            string
	)
	cmd := &cobra.Command{
		Use:   "log",
		Short: "Show the accepted history, and who signed what",
		Long: `Shows the newest accepted entries, oldest first. With --all, --json or --csv it
prints all that this device holds. Vouchers hold the whole log, and other
devices its recent part.

With --follow and --json it prints a line for each entry, until interrupted. To
resume, give --from the last position that you stored, plus one, and --after that
entry's hash. It fails if it would have to skip an entry, or if a restore has put
another in that one's place. It waits while the daemon restarts.`,
		Example: `  qmesh log
  qmesh log --from 120
  qmesh log --follow --from 120 --after HASH --json
  qmesh log --csv > audit.csv`,
		Args: operands(),
	}
	var resumed wire.Hash
	show := func(ctx context.Context, svc api.Service, _ []string) error {
		ranged := all || last != 0 || cmd.Flags().Changed("from")
		brief := !ranged && !csv && !a.json
		if q.Limit = int(last); brief {
			q.Limit = shownEntries
		}
		if q.Last, q.Actions = q.Limit > 0, a.json; follow {
			return a.followLog(ctx, svc, q, cmd.Flags().Changed("from"), resumed)
		}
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
		a.warnIfRestored(ctx, svc)
		return err
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("after") && (!follow || q.From == 0 || resumed.UnmarshalText([]byte(after)) != nil) {
			return usagef("--after takes the whole hash of the entry before --from, and goes with --follow")
		}
		if follow {
			return serve(a.awaitedDaemon, show)(cmd, args)
		}
		return a.onDevice(show)(cmd, args)
	}
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "go on printing entries as they are accepted")
	cmd.Flags().Uint64Var(&q.From, "from", 0, "start at `POSITION`")
	cmd.Flags().StringVar(&after, "after", "", "follow only a log whose entry before --from has this `HASH`")
	cmd.Flags().Uint16VarP(&last, "last", "n", 0, "only the newest `N` entries")
	cmd.Flags().BoolVar(&all, "all", false, "every entry, in full")
	cmd.Flags().BoolVar(&csv, "csv", false, "print CSV, with a row for each thing that an entry did")
	a.withJSON(cmd)
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	cmd.MarkFlagsMutuallyExclusive("follow", "csv")
	cmd.MarkFlagsMutuallyExclusive("from", "last", "all")
	cmd.AddCommand(a.verifyCommand())
	return cmd
}

func readLog(ctx context.Context, svc api.Service, q api.LogQuery) ([]api.Entry, error) {
	if q.Older = true; q.Last {
		entries, err := svc.Log(ctx, q)
		return orEmpty(entries), err
	}
	last, err := svc.Log(ctx, api.LogQuery{Last: true, Limit: 1})
	if err != nil || len(last) == 0 {
		return orEmpty(last), err
	}
	from, end := q.From, last[0].Position+1
	if from == 0 && end > longLog {
		if entries, err := wholeLog(ctx, svc, q.Actions); wire.Reason(err) == "" {
			return entries, err
		}
	}
	if end > longLog { // most of its pages may not be held
		first, err := svc.Log(ctx, api.LogQuery{From: from, Limit: 1, Older: true})
		if err != nil || len(first) == 0 {
			return orEmpty(first), err
		}
		from = first[0].Position
	}
	pages := make([][]api.Entry, (end-min(from, end)+logPage-1)/logPage)
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(min(logReaders, runtime.GOMAXPROCS(0)))
	for i := range pages {
		start := from + uint64(i)*logPage
		readers.Go(func() error {
			page, err := svc.Log(ctx, api.LogQuery{From: start, Limit: logPage, Actions: q.Actions, Older: true})
			// A device that has dropped old entries meanwhile begins further on.
			pages[i] = slices.DeleteFunc(page, func(e api.Entry) bool { return e.Position >= start+logPage })
			return err
		})
	}
	err = readers.Wait()
	return orEmpty(slices.Concat(pages...)), err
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
		a.notef("This device holds only %d of these %d entries, and lacks %s. Vouchers fetch all that any device has kept.",
			held, wanted, someOf(gaps(entries, entries[len(entries)-1].Position+1-wanted), 5))
	case brief && entries[0].Position > 0:
		a.notef("See earlier entries with --from or --all.")
	}
}

// gaps names the runs of positions, from one on, that some entries skip.
func gaps(entries []api.Entry, from uint64) (runs []string) {
	for _, e := range entries {
		if e.Position == from+1 {
			runs = append(runs, fmt.Sprint(from))
		} else if e.Position > from {
			runs = append(runs, fmt.Sprintf("%d to %d", from, e.Position-1))
		}
		from = e.Position + 1
	}
	return runs
}

func (a *app) printLog(entries []api.Entry, brief bool) {
	t := newTable(a.Stdout)
	for _, e := range entries {
		signed := "signed by " + strings.Join(e.Signers, ", ")
		if e.Position == 0 {
			signed = "genesis"
		}
		if !e.Time.IsZero() {
			signed = stamp(e.Time) + "  " + signed
		}
		t.row(fmt.Sprint(e.Position), e.Hash.Short()+"  "+signed)
		var lines []string
		for _, change := range e.Parts() {
			if lines = append(lines, change.Text...); change.Reason != "" {
				lines = append(lines, "reason: "+change.Reason)
			}
			if change.Carried {
				lines = append(lines, carriedLine(change.SavedBy))
			} else if approvers := (account.Removal{Signers: change.Approvals}).Names(); len(approvers) > 0 && !slices.Equal(approvers, e.Signers) {
				lines = append(lines, carriedLine(change.Approvals))
			}
			for _, r := range change.Removals {
				lines = append(lines, accountLines(r, e.Signers)...)
			}
		}
		for _, s := range e.Suspensions {
			lines = append(lines, "later, at "+stamp(s.From.Time())+", "+s.String())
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

// carriedLine says who decided a change that an entry may only have carried.
func carriedLine(savedBy []account.Signature) string {
	if len(savedBy) == 0 {
		return "this device did not see who decided that"
	}
	return "that was decided by " + strings.Join(account.Removal{Signers: savedBy}.Names(), ", ")
}

// accountLines gives what the votes on a removal's entry do not say.
func accountLines(r account.Removal, voters []string) (lines []string) {
	if !r.CutOff.IsZero() {
		lines = append(lines, "cut off here at "+stamp(r.CutOff))
	}
	if signers := r.Names(); r.SignersUnknown {
		lines = append(lines, "this device did not see who decided it")
	} else if !slices.Equal(signers, voters) {
		lines = append(lines, "decided by "+strings.Join(signers, ", "))
	}
	if lines = append(lines, r.Notes()...); len(lines) == 0 {
		return nil
	}
	return []string{r.Device + ": " + strings.Join(lines, "; ")}
}
