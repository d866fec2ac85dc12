package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/base/paste"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
)

func (a *app) exportCommand() *cobra.Command {
	var history bool
	cmd := &cobra.Command{
		Use:   "export FILE",
		Short: "Write this device's signed objects to a file",
		Long: `Writes what another device or an admin needs in order to be up to date: a
checkpoint, removal orders, waiting changes, and lease requests or grants. FILE
may be - for standard output. It holds no secret key, but it names every member.`,
		Example: `  qmesh export /media/usb/clinic-a.qmesh
  qmesh export --history history.qmesh`,
		Args: operands("FILE"),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
			what := api.Everything
			if history {
				what = api.History
			}
			if err := checkNotNewer(ctx, svc, args[0], history); err != nil {
				return err
			}
			if history {
				a.warnIfRestored(ctx, svc)
			}
			return svc.Stream(ctx, what, func(file io.Reader, size int) error {
				err := a.writeBundle(args[0], file)
				if err == nil && args[0] != "-" {
					a.notef("Wrote %s to %s.", count(size, "byte"), args[0])
				}
				return err
			})
		}),
	}
	cmd.Flags().BoolVar(&history, "history", false, "the whole log from genesis, which vouchers keep")
	return cmd
}

// warnIfRestored keeps the log of an old disk from passing for the whole.
func (a *app) warnIfRestored(ctx context.Context, svc api.Service) {
	if status, err := svc.Status(ctx); err == nil && status.Restored { // the command meets any failure itself
		a.notef("WARNING: this device was restored and has not caught up, so its log may lack entries after %d. Use another voucher, or wait until it has a lease.", status.Position)
	}
}

// checkNotNewer refuses to replace an export that may be the only copy of some entries: a history with less than that, or
// any export with an older one that is a history or from a restored device.
func checkNotNewer(ctx context.Context, svc api.Service, name string, history bool) error {
	if info, err := os.Stat(name); name == "-" || err != nil || !info.Mode().IsRegular() {
		return nil //nolint:nilerr // there is no export to lose
	}
	status, err := svc.Status(ctx)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	old, _ := chain.DecodeSnapshot(data) // a damaged one holds nothing
	if !history && len(old.Past) > 0 && old.Past[0].Entry.Header.Position == 0 {
		return withNext(fmt.Errorf("%s holds a whole history, and this export would not", name), "add --history, or choose another name")
	}
	if guarded := history || status.Restored; !guarded || old.Log != status.Log || old.Checkpoint == nil || old.Checkpoint.Head == nil {
		return nil
	}
	if position := old.Checkpoint.Head.Entry.Header.Position; position > status.Position {
		return withNext(fmt.Errorf("%s holds the log up to position %d, and this device only up to %d", name, position, status.Position),
			"import that file first, or choose another name")
	}
	return nil
}

func (a *app) writeBundle(name string, file io.Reader) error {
	if name == "-" {
		if _, ok := terminal(a.Stdout); ok {
			return usagef("an export is not text, so give a file or redirect it")
		}
		_, err := io.Copy(a.Stdout, file)
		return err
	}
	if err := mayReplace(name, "export", isBundle); err != nil {
		return err
	}
	err := store.CopyToFile(name, file)
	if cause, ok := errors.AsType[*fs.PathError](err); ok { // which names a temporary file
		return fmt.Errorf("writing %s: %w", name, cause.Err)
	}
	if err == nil {
		giveToCaller(name, a.Getenv)
	}
	return err
}

// mayReplace refuses a file that exists, unless its first bytes show it to be an earlier one of a kind. So a slip of the hand can't destroy a key.
func mayReplace(name, kind string, starts func([]byte) bool) error {
	if info, err := os.Stat(name); err == nil && (!info.Mode().IsRegular() || !startsLike(name, starts)) {
		return withNext(fmt.Errorf("%s exists, and is not an earlier %s", name, kind), "choose another name")
	}
	return nil
}

func startsLike(name string, starts func([]byte) bool) bool {
	f, err := os.Open(name)
	if err != nil {
		return false
	}
	defer f.Close()
	start, err := io.ReadAll(io.LimitReader(f, 4))
	return err == nil && starts(start)
}

// isBundle reports whether data starts as an export of any version does.
func isBundle(data []byte) bool {
	_, err := chain.DecodeBundle(data[:min(len(data), 4)])
	return !errors.Is(err, wire.ErrMalformed)
}

func (a *app) importCommand() *cobra.Command {
	return a.withJSON(&cobra.Command{
		Use:   "import FILE",
		Short: "Take in signed objects from a file or a text message",
		Long: `Verifies signed objects and takes in those that are new, so it doesn't matter who
carried them. FILE is an export, text that holds removal orders in their short
form, - for standard input, or such a short form itself. On Linux and Windows any user
of the machine may import such a text. An export needs the daemon's owner, or ` + api.Elevation + ".",
		Example: `  qmesh import /media/usb/clinic-a.qmesh
  qmesh import message.txt`,
		Args: operands("FILE..."),
		RunE: a.onDeviceOrAsUser(func(ctx context.Context, svc api.Service, args []string) error {
			orders := func(lines []string) (api.Outcome, error) { return daemon.ImportOrders(ctx, svc, lines) }
			return a.showImport(a.importArgs(args, orders, func(file io.Reader) (api.Outcome, error) { return svc.ImportFrom(ctx, file) }))
		}, func(ctx context.Context, r api.Reception, args []string) error {
			orders := func(lines []string) (api.Outcome, error) { return r.ImportOrders(ctx, lines) }
			return a.showImport(a.importArgs(args, orders, func(io.Reader) (api.Outcome, error) { return api.Outcome{}, errNoOrder }))
		}),
	})
}

var errNoOrder = withNext(fmt.Errorf("%w: this holds no line that starts with qmesh-order", fs.ErrPermission),
	"copy the whole message, or use "+api.Elevation+" for an export")

func (a *app) showImport(o api.Outcome, err error) error {
	if err != nil {
		return err
	}
	o.Barred, o.Notes = orEmpty(o.Barred), orEmpty(o.Notes)
	return report(a, o, func() { a.printOutcome(o) })
}

// importArgs hands over the orders in a text, or else a file. It takes several arguments because a shell splits a wrapped line.
func (a *app) importArgs(args []string, orders func([]string) (api.Outcome, error), other func(io.Reader) (api.Outcome, error)) (api.Outcome, error) {
	if tokens := paste.Orders(strings.Join(args, " ")); len(tokens) > 0 {
		return orders(tokens)
	}
	if len(args) > 1 {
		return api.Outcome{}, usagef("import one file at a time")
	}
	source := a.Stdin
	if args[0] != "-" {
		f, err := os.Open(args[0])
		if err != nil {
			return api.Outcome{}, err
		}
		defer f.Close()
		source = f
	}
	file := bufio.NewReader(source)
	if start, _ := file.Peek(4); isBundle(start) && len(start) > 0 { // a failure to read comes again
		return other(file)
	}
	data, err := io.ReadAll(io.LimitReader(file, maxText))
	if err != nil {
		return api.Outcome{}, err
	}
	text, err := paste.Decode(data)
	if err != nil {
		return api.Outcome{}, err
	}
	if tokens := paste.Orders(text); len(tokens) > 0 && len(data) < maxText {
		return orders(tokens)
	}
	return other(bytes.NewReader(data)) // for the device to refuse
}

func (a *app) printOutcome(o api.Outcome) {
	a.printf("took %s and held %d already; the log is at position %d", count(o.Taken, "new object"), o.Known, o.Position)
	if len(o.Barred) > 0 {
		a.printf("cut off %s on this device", someOf(o.Barred, 20))
	}
	for _, note := range o.Notes {
		a.printf("%s", note)
	}
}
