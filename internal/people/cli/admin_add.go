package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/people/inventory"
)

// shownProblems is how many bad rows a refusal names.
const shownProblems = 20

func (a *app) addCommand() *cobra.Command {
	var defaults inventory.Row
	var csv, keyDir string
	var voucher, waiting bool
	var cmd *cobra.Command
	cmd = a.signing(&cobra.Command{
		Use:   "add {REQUEST... | --csv FILE [--waiting]} {--network NET | --replace DEVICE}",
		Short: "Propose adding devices",
		Long: `Propose and sign the addition of devices, as one change, and print its id. A
REQUEST is the line that "qmesh join" printed, or a file of such lines. Networks
that are new are created.

An inventory is a CSV file with a "request" column, and optionally name, owner,
network, tags, routes, expires, voucher and replace. Separate several values in a cell
with ";". The flags fill in empty cells. If any row is bad, nothing is proposed.
Rows that are enrolled already are skipped, so a file can be run again.
A row with a name, no request and a gateway under "via" is a stock WireGuard phone,
whose key is written to --phone-keys for "qmesh phone show".

With --waiting, the rows have codes from "qmesh invite --csv" in place of requests.
The devices that have asked are proposed, and the rest are named. Each further admin
runs the same command, which approves the proposal only if the file bears it out.

With --replace, one new device takes the place of an old one, as a voucher too
unless you pass --voucher=false. The other flags add to what it takes over.`,
		Example: `  qmesh add qmesh-request1:hVgg... --network clinic-a --key admin1.key
  qmesh add new-laptop.request --replace clinic-a-laptop --key admin1.key
  qmesh add --csv inventory.csv --key admin1.key
  qmesh add --csv inventory.csv --waiting --key admin1.key`,
		Args: func(_ *cobra.Command, args []string) error {
			switch {
			case (csv == "") == (len(args) == 0):
				return errors.New("give either requests or --csv")
			case waiting && (csv == "" || defaults.Name != ""):
				return errors.New("--waiting needs --csv, and takes the names from it")
			case csv == "" && defaults.Replace == "" && len(defaults.Networks) == 0:
				return errors.New("--network is missing")
			}
			return nil
		},
	}, func(ctx context.Context, s *sitting, args []string) error {
		if cmd.Flags().Changed("voucher") {
			defaults.Voucher = &voucher
		}
		o := rollout{sitting: s, defaults: defaults, csv: csv, keyDir: keyDir}
		if waiting {
			return o.runWaiting(ctx)
		}
		table, err := a.readInventory(csv, args)
		if err != nil {
			return err
		}
		if defaults.Replace != "" && len(table.Rows) != 1 {
			return usagef("--replace takes one new device")
		}
		if err = o.run(ctx, table); err == nil && slices.ContainsFunc(o.change.Add, func(m roster.Member) bool { return m.Phone() }) {
			a.notef("Once it is accepted, run 'qmesh phone show %s --png-dir DIR' for the phones' codes.", filepath.Join(keyDir, "*.phone"))
		}
		return err
	})
	cmd.Flags().StringVar(&defaults.Replace, "replace", "", replaceHelp)
	cmd.Flags().StringVar(&defaults.Owner, "owner", "", ownerHelp)
	cmd.Flags().StringSliceVar(&defaults.Networks, "network", nil, "the devices' `NET`work, home network first; repeatable")
	cmd.Flags().StringSliceVar(&defaults.Tags, "tag", nil, "a `TAG` for access rules; repeatable")
	cmd.Flags().StringVar(&defaults.Name, "name", "", "a `NAME` in place of the one in the request")
	cmd.Flags().BoolVar(&voucher, "voucher", false, "also make them vouchers")
	cmd.Flags().StringVar(&csv, "csv", "", "read the devices from an inventory `FILE`")
	cmd.Flags().BoolVar(&waiting, "waiting", false, "take the requests from the hubs, by the inventory's codes")
	cmd.Flags().StringVar(&defaults.Expires, "expires", "", expiresHelp)
	cmd.Flags().StringVar(&keyDir, "phone-keys", "phones", phoneKeysHelp)
	cmd.MarkFlagsMutuallyExclusive("expires", "replace")
	cmd.MarkFlagsMutuallyExclusive("csv", "replace")
	return cmd
}

// readInventory returns the rows of a CSV file, or else one row for each request.
func (a *app) readInventory(csv string, args []string) (table inventory.Table, err error) {
	if csv != "" {
		text, err := a.readText(csv)
		if err != nil {
			return table, err
		}
		if table, err = a.parseInventory(csv, text, inventory.Parse); err == nil && len(table.Problems) == 0 {
			return table, nil
		}
		if coded, _ := inventory.ParseForCodes(text); slices.ContainsFunc(coded.Rows, func(r inventory.Row) bool { return r.ByCode() && r.Code != "" }) {
			a.notef("If the column \"code\" is from 'qmesh invite', add --waiting.")
		}
		return table, err
	}
	for _, arg := range args {
		tokens := pastedRequests(arg)
		if tokens == nil {
			text, err := a.readText(arg)
			if tokens = pastedRequests(text); tokens == nil {
				err = cmp.Or(err, errors.New("it holds none"))
				return table, withNext(fmt.Errorf("%.60q is neither a request nor a file of them: %.200w", arg, err),
					"give the line that 'qmesh join' printed")
			}
		}
		for _, token := range tokens {
			table.Rows = append(table.Rows, inventory.Row{Line: len(table.Rows) + 1, Request: token})
		}
	}
	return table, nil
}

func (a *app) parseInventory(csv, text string, parse func(string) (inventory.Table, error)) (inventory.Table, error) {
	table, err := parse(text)
	if err != nil {
		return table, withNext(fmt.Errorf("%s: %w", csv, err), "see 'qmesh add --help'")
	}
	if len(table.Ignored) > 0 {
		a.notef("Ignoring these columns: %s.", strings.Join(table.Ignored, ", "))
	}
	return table, nil
}

func indices(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}

func rowMember(scope wire.Scope, row, defaults inventory.Row) (roster.Member, error) {
	if tokens := pastedRequests(row.Request); len(tokens) == 1 {
		row.Request = tokens[0]
	}
	request, err := roster.ParseRequest(scope, row.Request)
	if err != nil {
		return roster.Member{}, err
	}
	return fillMember(request.Member(), row, defaults)
}

// fillMember gives a member what its row says.
func fillMember(m roster.Member, row, defaults inventory.Row) (_ roster.Member, err error) {
	names := func(cell, flag []string) []string {
		if len(cell) == 0 {
			cell = flag
		}
		lowered, _ := parseSet(cell, func(name string) (string, error) { return strings.ToLower(name), nil })
		return lowered
	}
	m.Networks = names(row.Networks, defaults.Networks)
	m.Name, m.Tags = strings.ToLower(cmp.Or(row.Name, defaults.Name, m.Name)), names(row.Tags, defaults.Tags)
	if m.Owner, err = parseOwner(cmp.Or(row.Owner, defaults.Owner)); err != nil {
		return m, err
	}
	if m.Expires, err = firstExpiry(cmp.Or(row.Expires, defaults.Expires), time.Now()); err != nil {
		return m, err
	}
	m.Routes, err = parseSet(row.Routes, parseSubnet)
	return m, err
}

// parseSubnet reads a subnet, or one host's address.
func parseSubnet(text string) (netip.Prefix, error) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return addr.Prefix(addr.BitLen())
	}
	p, err := netip.ParsePrefix(text)
	if err != nil {
		return p, fmt.Errorf("%.60q is not a subnet such as 192.168.10.0/24", text)
	}
	return p, nil
}

func (a *app) refuseRows(problems []inventory.Problem, rows int, csv string) error {
	lists.Sort(problems, func(x, y inventory.Problem) int { return x.Line - y.Line })
	switch {
	case len(problems) == 0 && rows == 0:
		return withNext(fmt.Errorf("%s lists no device", csv), "add a row for each")
	case len(problems) == 0:
		return nil
	case csv == "":
		return fmt.Errorf("request %d: %w", problems[0].Line, problems[0].Err)
	}
	for _, p := range problems[1:min(len(problems), shownProblems)] {
		a.notef("%s: %v", csv, p)
	}
	if len(problems) > shownProblems {
		a.notef("%s: more rows are bad too", csv)
	}
	return withNext(fmt.Errorf("%s: %w", csv, problems[0]), "nothing was proposed, so correct the file and run this again")
}
