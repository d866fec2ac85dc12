package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/wait"
	"qmesh/internal/device/api"
	"qmesh/internal/people/words"
)

const (
	receiptPoll = 100 * time.Millisecond
	// receiptPatience covers a satellite's round trips through two vouchers.
	receiptPatience = 3 * time.Second
)

func (a *app) receiptsCommand() *cobra.Command {
	var (
		patience   time.Duration
		all, check bool
		record     string
	)
	cmd := &cobra.Command{
		Use:   "receipts DEVICE",
		Short: "Show which devices have signed that they cut a device off",
		Long: `Gathers signed receipts for a removal. It lists who has barred the key, which
sites have not been heard from, and the latest time at which their leases can
end. It stops when everyone has signed, or when nothing new has come for --wait.
A device that was added after the removal owes no receipt.

--report also writes one file that an auditor can read, and check offline: the
report, the reason, who signed and when, and each device's receipt, with when it
last accepted a packet from the removed one. On a voucher it also asks every device
what the removed one reached: machines, ports, times and bytes.`,
		Example: `  qmesh receipts reception-phone
  qmesh receipts reception-phone --wait 10m
  qmesh receipts reception-phone --report theft.txt
  qmesh receipts reception-phone --json`,
		Args: operands("DEVICE"),
		RunE: a.onDaemon(func(ctx context.Context, svc api.Service, args []string) error {
			r, err := a.gatherReceipts(ctx, svc, args[0], patience)
			if err == nil && record != "" {
				err = a.writeRecord(context.WithoutCancel(ctx), svc, r.Key, record)
			}
			if err != nil {
				return err
			}
			r.Signed, r.Missing, r.Unheard = orEmpty(r.Signed), orEmpty(r.Missing), orEmpty(r.Unheard)
			if err = report(a, r, func() { a.printReceipts(r, all) }); err == nil && check && len(r.Missing) > 0 {
				err = pendingError{fmt.Errorf("%s yet to sign; run this again later", count(len(r.Missing), "device"))}
			}
			return err
		}),
	}
	cmd.Flags().DurationVar(&patience, "wait", receiptPatience, "give up after this long with no new receipt")
	cmd.Flags().BoolVar(&all, "all", false, "list every name, however many")
	cmd.Flags().BoolVar(&check, "check", false, "exit with 3 while any receipt is missing")
	cmd.Flags().StringVar(&record, "report", "", "write the signed record of the removal to `FILE`")
	cmd.AddCommand(a.verifyRecordCommand())
	return a.withJSON(cmd)
}

// gatherReceipts polls until all have signed or none has for patience, and shows
// the count on a terminal meanwhile. An interrupt only ends the waiting.
func (a *app) gatherReceipts(ctx context.Context, svc api.Service, device string, patience time.Duration) (api.Receipts, error) {
	svc = &receiptChecker{Service: svc}
	r, err := svc.Receipts(ctx, device)
	progress := a.newProgress()
	defer progress.clear()
	for news := time.Now(); err == nil && len(r.Missing) > 0 && time.Since(news) < patience; {
		progress.show(countReceipts(r))
		if wait.For(ctx, receiptPoll) != nil {
			break
		}
		had := len(r.Signed)
		if r, err = svc.Receipts(context.WithoutCancel(ctx), r.Key.String()); len(r.Signed) > had {
			news = time.Now()
		}
	}
	return r, err
}

// stalePhones follows the names of phones whose settings may name a key that a removed device had.
const stalePhones = " may still trust a key that a removed device had; if that was stolen, see 'qmesh phone show --help'"

func countReceipts(r api.Receipts) string {
	return fmt.Sprintf("%s is cut off at %d of %s", r.Device, len(r.Signed), count(len(r.Signed)+len(r.Missing), "device"))
}

func (a *app) printReceipts(r api.Receipts, all bool) {
	few := 12
	if all {
		few = len(r.Phones) + len(r.Signed) + len(r.Missing) + len(r.Unheard)
	}
	a.printf("%s", countReceipts(r))
	t := newTable(a.Stdout)
	t.row("key", r.Key.String())
	for _, list := range []struct {
		title string
		names []string
	}{{"signed", r.Signed}, {"no receipt", r.Missing}, {"silent sites", r.Unheard}} {
		if len(list.names) > 0 {
			t.row(list.title, someOf(list.names, few))
		}
	}
	if len(r.Missing) > 0 {
		t.row("their leases", words.LeasesEnd(r).Say(time.RFC3339))
	}
	if len(r.Phones) > 0 {
		t.row("phones", someOf(r.Phones, few)+stalePhones)
	}
	if note := words.SilentSince(r); note != "" {
		t.row("note", note)
	}
	t.flush()
}

// progress is a line on standard error that is redrawn in place, on a terminal only.
type progress struct {
	*app
	live  bool
	width int
}

func (a *app) newProgress() *progress {
	_, live := terminal(a.Stderr)
	return &progress{app: a, live: live}
}

func (p *progress) show(line string) {
	if p.live {
		p.width = max(p.width, len(line))
		_, _ = fmt.Fprintf(p.Stderr, "\r%-*s\r", p.width, safe(line))
	}
}

func (p *progress) clear() { p.show("") }
