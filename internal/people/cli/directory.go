package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/people/staff"
)

// A staffSync is one run of "directory sync".
type staffSync struct {
	*sitting
	source staffSource
	limits staff.Limits
	accept string
	dryRun bool
	// alertAfter is how long the mesh waits for the next run.
	alertAfter time.Duration
	// unchecked holds the plan's owners whom the admins are to hear of.
	unchecked []string
	// outdated names the open reports that they are to dismiss.
	outdated []string
	// sound is set once the run has a plan that it may carry out.
	sound bool
	// unreachable means that the server could not be read.
	unreachable bool
	// declined means that a person has not said yes to it, which is no matter for the admins.
	declined bool
	// memory is as the file at memoryFile holds it.
	memory     staff.Memory
	memoryFile string
}

func (a *app) directoryCommand() *cobra.Command {
	y, install, alertAfter := &staffSync{sitting: &sitting{app: a}}, false, ""
	var cmd *cobra.Command
	cmd = &cobra.Command{
		Use:   "sync {--csv FILE | --ldap URL --base DN...}",
		Short: "Remove the devices of people who have left the staff directory",
		Long: `Compares the devices' owners with the current staff, and asks the admins' agents
to remove the devices of those who have left. --key is a delegate's key, best one
from "qmesh delegate add --remove-only".

A leaver is someone whose account is disabled, or whom an earlier run saw and the
directory no longer has. Devices with no owner, or with one that the directory
has never had, are listed and left alone. Any doubt waits for a person.

A list that is empty, cut short or past the limits removes nobody, and alerts the
admins. So does any other failure, and so does every device if the runs stop.`,
		Example: `  qmesh directory sync --csv staff.csv --key leavers.key --dry-run
  sudo qmesh directory sync --ldap ldaps://dc1.example.org --base dc=example,dc=org \
    --bind qmesh@example.org --password-file password --key leavers.key --install`,
		Args: operands(),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
			for _, share := range []float64{y.limits.Share, y.limits.NetworkShare} {
				if valid := share >= 0 && share <= 100; !valid {
					return usagef("a share is a percentage, from 0 to 100")
				}
			}
			if install && !cmd.Flags().Changed("alert-after") {
				alertAfter = timersAlertAfter
			}
			if y.alertAfter, _ = parseSpan(alertAfter); y.alertAfter < time.Second || y.alertAfter > maxAlertAfter {
				return usagef("--alert-after takes a time such as 4h or 8d, of at most 40 days")
			}
			if y.svc = svc; install {
				return y.install(ctx)
			}
			return y.run(ctx)
		}),
	}
	y.source.addFlags(cmd)
	flags := a.withJSON(a.withYes(cmd)).Flags()
	flags.StringVar(&y.keyFile, "key", "", "the delegate's key `FILE`")
	flags.Float64Var(&y.limits.Share, "max-share", staff.DefaultLimits.Share, "refuse a run that loses over this `PERCENT` of the staff or of their devices")
	flags.Float64Var(&y.limits.NetworkShare, "max-network-share", staff.DefaultLimits.NetworkShare, "refuse a run that removes over this `PERCENT` of the staff's devices in a network")
	flags.StringVar(&y.accept, "accept", "", "accept the plan with this `ID`, once you have checked it")
	flags.StringVar(&alertAfter, "alert-after", usualAlertAfter, "alert the admins if no run follows within this `TIME`; "+timersAlertAfter+" with --install")
	flags.BoolVar(&y.dryRun, "dry-run", false, "show the plan, and change nothing")
	flags.BoolVar(&install, "install", false, "show the plan, and have the package's timer run this now and every 15 minutes")
	require(cmd, "key")
	cmd.MarkFlagsMutuallyExclusive("install", "dry-run")
	cmd.MarkFlagsMutuallyExclusive("install", "accept")
	return family("directory", "Cut leavers off by the staff directory", "", cmd)
}

// arguments returns the flags that would repeat this run from any directory.
func (y *staffSync) arguments() []string {
	args := append([]string{"--key", absolute(y.keyFile)}, y.source.arguments()...)
	if y.limits != staff.DefaultLimits {
		args = append(args, "--max-share", fmt.Sprint(y.limits.Share), "--max-network-share", fmt.Sprint(y.limits.NetworkShare))
	}
	if usual, _ := parseSpan(usualAlertAfter); y.alertAfter != usual {
		args = append(args, "--alert-after", y.alertAfter.String())
	}
	return args
}

func absolute(file string) string {
	if abs, err := filepath.Abs(file); err == nil && file != "-" {
		return abs
	}
	return file
}

// alertsFormat is the first format in which every hub knows alerts.
const alertsFormat = 6

func (y *staffSync) run(ctx context.Context) error {
	failure := y.open(ctx)
	if y.ledger == nil {
		return failure
	}
	if _, ok := y.ledger.Roster().Delegation(y.key.Public()); !ok || y.ledger.Roster().Authority().IsAdmin(y.key.Public()) {
		return withNext(fmt.Errorf("%w: %s holds no delegation", roster.ErrUndelegated, y.keyFile), "give it one with 'qmesh delegate add --remove-only'")
	}
	keyFile, err := realPath(y.keyFile)
	if err != nil {
		return err
	}
	y.memoryFile = adminkey.RecordPath(keyFile) + ".staff"
	switch {
	case failure == nil && y.dryRun:
		return y.sync(ctx)
	case y.dryRun:
		return failure
	case !y.connected():
		return api.ErrNotRunning
	case y.ledger.Roster().Format() < alertsFormat:
		return fmt.Errorf("%w: a sync needs format %d, since hubs of earlier releases pass none of its alerts on", roster.ErrOldFormat, alertsFormat)
	}
	ran := false
	err = store.Exclusively(y.memoryFile+".lock", keyFile, 0, func() error {
		if ran = true; failure == nil {
			failure = y.sync(ctx)
		}
		return y.tellAdmins(ctx, failure)
	})
	switch {
	case ran:
		return err
	case errors.Is(err, store.ErrBusy):
		return withNext(errors.New("another sync with this key is running, so this one did nothing"), "run it again once that has ended")
	}
	return y.tellAdmins(ctx, err)
}

func (y *staffSync) sync(ctx context.Context) error {
	plan, stale, err := y.plan(ctx)
	if err != nil {
		return fmt.Errorf("nobody was removed: %w", err)
	}
	if len(plan.Objections) == 0 && y.accept == plan.ID { // to accept a refused plan says only that its people have left
		plan.Settle()
	}
	if err := y.show(plan); err != nil {
		return err
	}
	if len(plan.Objections) > 0 && y.accept != plan.ID {
		return together(y.refuse(plan), y.withdraw(ctx, plan))
	}
	if claims := plan.Claims(); len(claims) > 0 && len(plan.Objections) == 0 {
		y.offer(plan, strings.Join(claims, ", and "))
	}
	y.sound, y.unchecked = true, plan.Unchecked
	if !y.dryRun {
		err = together(y.carryOut(ctx, plan), y.findOutdatedReports(ctx, plan))
	}
	return together(err, leftAlone(plan), stale)
}

// together is errors.Join for a failure that is shown as one line.
func together(errs ...error) (all error) {
	for _, err := range errs {
		if all == nil {
			all = err
		} else if err != nil {
			all = fmt.Errorf("%w; also, %s", all, failureLine(err))
		}
	}
	return all
}

// plan also says if the list may lack some leavers.
func (y *staffSync) plan(ctx context.Context) (p staff.Plan, stale, err error) {
	recalled := sync.OnceValue(y.recall)
	go func() { _ = recalled() }() // since that takes as long as all that is read meanwhile
	defer func() { err = cmp.Or(recalled(), err) }()
	list, err := y.source.read(ctx, y.app)
	if err != nil {
		y.unreachable = recalled() == nil && y.source.changesAsItIsRead()
		return p, nil, err
	}
	if err := y.catchUp(ctx); err != nil {
		return p, nil, err
	}
	g, ok := y.view.Delegation()
	if !ok {
		return p, nil, y.checkAdmin()
	} else if time.Now().After(g.Expires.Time()) {
		return p, nil, withNext(g.Expired(), "renew it with 'qmesh delegate add'")
	}
	removable, err := y.removable(ctx)
	if err != nil {
		return p, nil, err
	}
	dismissals, err := y.dismissals(ctx)
	if err != nil {
		return p, nil, err
	}
	mesh := staff.Mesh{Now: time.Now(), Dismissals: dismissals, Given: givenIn(y.ledger)}
	mesh.Devices, mesh.Removable = y.devices(removable)
	if err := recalled(); err != nil {
		return p, nil, err
	}
	p, err = staff.Compare(y.memory, list, mesh, y.limits)
	if p.RestsOnAbsence && y.source.changesAsItIsRead() {
		var again staff.List
		if again, err = y.source.read(ctx, y.app); err == nil {
			list.Join(again)
			p, err = staff.Compare(y.memory, list, mesh, y.limits)
		}
	}
	return p, cmp.Or(list.Unread, staleness(list)), err
}

// dismissals counts the reports on each device that any admin has dismissed.
func (y *staffSync) dismissals(ctx context.Context) (map[wire.Key]int, error) {
	all := map[wire.Key]int{}
	for _, admin := range y.ledger.Roster().Authority().Admins {
		keys, err := y.svc.Spared(ctx, admin.Key)
		if err != nil {
			return nil, err
		}
		for _, key := range keys { // which has a device once for each report
			all[key]++
		}
	}
	return all, nil
}

// givenIn dates each device's owner by the newest entries. One that none of them names was given before them all.
func givenIn(l *chain.Ledger) func(wire.Key) time.Time {
	read := sync.OnceValues(func() (given map[wire.Key]int64, before int64) {
		given, before = map[wire.Key]int64{}, time.Now().UnixMilli()
		for entry := range l.Lately() {
			body, err := entry.Open()
			if err != nil {
				break
			}
			for _, c := range body.Changes {
				before = cmp.Or(c.Made, before)
				for _, m := range c.Add {
					given[m.Key] = max(given[m.Key], before)
				}
				for _, e := range lists.Filter(c.Edit, func(e roster.MemberEdit) bool { return e.Owner != nil }) {
					given[e.Key] = max(given[e.Key], before)
				}
			}
		}
		return given, before
	})
	return func(key wire.Key) time.Time {
		given, before := read()
		return time.UnixMilli(cmp.Or(given[key], before))
	}
}

// catchUp makes sure that the device knows each owner as it is now. The agents do not check that.
func (y *staffSync) catchUp(ctx context.Context) error {
	if !y.connected() {
		return nil
	}
	if err := y.upToDate(ctx); err != nil {
		return withNext(fmt.Errorf("this device may not know who has each device now: %w", err), "see 'qmesh status' there")
	}
	return y.refresh(ctx)
}

// devices returns the members, and what a check has said of each.
func (y *staffSync) devices(check func(*roster.Member) error) ([]staff.Device, func(wire.Key) error) {
	all, refusals := make([]staff.Device, 0, y.ledger.Roster().Len()), map[wire.Key]error{}
	for m := range y.ledger.Roster().Scan() {
		if !y.ledger.Barred(m.Key) {
			all = append(all, staff.Device{Name: m.Name, Key: m.Key, Owner: m.Owner, Networks: m.Networks})
			if err := check(m); err != nil {
				refusals[m.Key] = err
			}
		}
	}
	return all, func(key wire.Key) error { return refusals[key] }
}

func (y *staffSync) show(p staff.Plan) error {
	return report(y.app, p, func() {
		t := newTable(y.Stdout)
		if len(p.Remove)+len(p.Keep) > 0 {
			t.row("ACTION", "DEVICE", "OWNER", "WHY")
		}
		for _, f := range p.Keep {
			t.row("keep", f.Name, f.Owner, f.Why)
		}
		for _, f := range p.Remove { // last, where a prompt leaves them in sight
			t.row("remove", f.Name, f.Owner, f.Why)
		}
		t.flush()
		y.notef("The directory has %d current staff. Leavers have %s to remove.", p.Staff, count(len(p.Remove), "device"))
	})
}

// offer prints the command that accepts a plan.
func (y *staffSync) offer(p staff.Plan, condition string) {
	args := lists.Map(y.arguments(), func(arg string) string {
		if plainArgument.MatchString(arg) {
			return arg
		}
		return "'" + strings.ReplaceAll(arg, "'", `'\''`) + "'"
	})
	y.notef("If %s, run: qmesh directory sync %s --accept %s", condition, strings.Join(args, " "), p.ID)
	if y.accept != "" {
		y.notef("The plan is no longer %s.", strconv.Quote(y.accept))
	}
}

func (y *staffSync) refuse(p staff.Plan) error {
	y.offer(p, "the list is right, and all of these people have left")
	return withNext(fmt.Errorf("nobody was removed: %s", strings.Join(p.Objections, ", and ")), "mend the export, or check the plan and accept it")
}

// leftAlone names the devices that stay although their owners may have left.
func leftAlone(p staff.Plan) error {
	open := lists.Filter(p.Keep, staff.Finding.NeedsAPerson)
	if len(open) == 0 {
		return nil
	}
	names := lists.Map(open, func(f staff.Finding) string { return fmt.Sprintf("%s (%.40q: %s)", f.Name, f.Owner, f.Why) })
	return fmt.Errorf("NOT removed: %s; have the admins remove each, or give it another owner with 'qmesh edit --owner', or run the sync by hand for its advice", someOf(names, 2))
}

func (y *staffSync) recall() error {
	data, err := store.ReadFile(y.memoryFile)
	if err == nil {
		y.memory, err = staff.DecodeMemory(data)
	}
	if err != nil {
		return withNext(fmt.Errorf("%s, which holds the earlier lists: %w", y.memoryFile, err), "restore it, or delete it and check the owners that the next run lists")
	}
	return nil
}

func (y *staffSync) remember(m staff.Memory) error {
	data, err := m.Encode()
	if err == nil {
		err = store.WriteFile(y.memoryFile, data)
	}
	if err != nil {
		return fmt.Errorf("saving what this run has learnt: %w", err)
	}
	store.ShareOwner(y.keyFile, y.memoryFile)
	y.memory = m
	return nil
}
