package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/device/api"
	"qmesh/internal/people/search"
	"qmesh/internal/people/words"
)

func (a *app) statusCommand() *cobra.Command {
	var sites bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show this device's membership, lease and links",
		Long: `Shows this device's view: its address, the accepted entry, the time left on its
lease, and anything that needs a person. It also works while the daemon is down.
Other users of the machine see only whether it is connected, and if not, why.`,
		Example: `  qmesh status
  qmesh status --sites
  qmesh status --json`,
		Args: operands(),
		RunE: func(cmd *cobra.Command, args []string) error {
			err := a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
				s, err := svc.Status(ctx)
				if err != nil {
					return err
				}
				s.Convicted = orEmpty(s.Convicted)
				return report(a, s, func() {
					a.printStatus(&s)
					if sites {
						a.printSites(words.Sites(s.Sites))
					}
					if sites && !s.Voucher {
						a.notef("This device is not a voucher, so it is not told which sites are dark. Run this command on a voucher.")
					}
				})
			})(cmd, args)
			if errors.Is(err, fs.ErrPermission) && !sites {
				return a.userStatus(cmd.Context(), err)
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&sites, "sites", false, "also list each site, and on a voucher how it is doing")
	return a.withJSON(cmd)
}

// userStatus answers a user who was refused the daemon's socket, and has no sudo.
func (a *app) userStatus(ctx context.Context, refusal error) error {
	n, err := api.Visit(a.state).Notice(ctx, api.WhyQuery{})
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) {
		return refusal
	} else if err != nil {
		return err
	}
	if len(n.Warnings) > 0 {
		return report(a, n.Notice, func() { a.printNotice(n.Notice) })
	}
	return report(a, api.Notice{Running: true, Member: true, Lease: api.LeaseValid, Warnings: []string{}}, func() {
		a.printf("qmesh is running. This computer is a member of the mesh, and has a lease.")
	})
}

func (a *app) printNotice(n api.Notice) {
	t := newTable(a.Stdout)
	t.row("device", n.Name)
	if n.Member {
		t.row("lease", strings.ToUpper(n.Lease))
	}
	t.row("warning", n.Warnings[0])
	t.flush()
	a.notef("To see more, run this as the daemon's owner, or with %s.", api.Elevation)
}

func (a *app) printStatus(s *api.Status) {
	t := newTable(a.Stdout)
	t.row("device", fmt.Sprintf("%s (%s), key %s", s.Name, standing(s), s.Key.Short()))
	if s.Member {
		t.row("address", fmt.Sprintf("%s in %s", s.Address, someOf(s.Networks, 5)))
	}
	if s.Request != nil {
		t.row("request", fmt.Sprintf("held by %d of %s", s.Request.Held, count(s.Request.Hubs, "hub")))
	}
	if s.Running {
		t.row("daemon", "running on "+s.Listen.String())
	} else {
		t.row("daemon", "not running; start it with 'qmesh up'")
	}
	if len(s.Admins) == 0 {
		t.row("log", s.Log.String()+", not held yet")
	} else {
		printLogStatus(t, s)
	}
	if s.Pair != nil {
		t.row("failover", words.Pair(s.Pair))
	}
	if len(s.StalePhones) > 0 {
		t.row("phones", someOf(s.StalePhones, 5)+stalePhones)
	}
	if s.Running && len(s.Links) == 0 {
		t.row("link", "none")
	}
	for _, link := range s.Links[:min(len(s.Links), shownLinks)] {
		t.row("link", link.Device+", "+link.Path)
	}
	if more := len(s.Links) - shownLinks; more > 0 {
		t.row("link", fmt.Sprintf("and %d more", more))
	}
	printRepairs(t, s)
	for _, warning := range s.Warnings {
		t.row("warning", warning)
	}
	t.flush()
}

const shownLinks = 8

func printRepairs(t *table, s *api.Status) {
	var losses []string
	for _, loss := range s.Losses {
		losses = append(losses, fmt.Sprintf("%.1f%% from %s", 100*loss.Share, loss.Device))
	}
	if len(losses) > 0 {
		t.row("loss", someOf(losses, 5))
	}
	r := s.Counters.Repairs
	if r.Repaired > 0 {
		t.row("repairs", fmt.Sprintf("made good %d of the %d packets that were lost on their way here", r.Repaired, r.Lost))
	}
	if r.Repeats+r.Parity > 0 {
		t.row("repairs", fmt.Sprintf("sent %d packets again, and %d of parity", r.Repeats, r.Parity))
	}
}

func printLogStatus(t *table, s *api.Status) {
	head := fmt.Sprintf("%s at position %d, head %s", s.Log, s.Position, s.Head.Short())
	if s.Frozen {
		head += ", FROZEN" // a warning says why
	}
	t.row("log", head)
	if c := s.CatchUp; c != nil {
		t.row("catching up", fmt.Sprintf("to position %d: %s, %d of %d", c.Target, c.Stage, c.Done, c.Total))
	}
	if s.Saved > s.Position {
		t.row("saved", fmt.Sprintf("up to position %d, waiting for the vouchers' seal", s.Saved))
	}
	if len(s.Reported) > 0 {
		t.row("REPORTED", someOf(s.Reported, 5)+", to be removed; see 'qmesh pending'")
	}
	if len(s.Removing) > 0 {
		t.row("REMOVAL", someOf(s.Removing, 5)+", waiting for more admins; see 'qmesh pending'")
	}
	if s.Waiting > 0 {
		t.row("waiting", count(s.Waiting, "change")+"; see 'qmesh pending'")
	}
	if len(s.Quarantined) > 0 {
		t.row("quarantine", someOf(s.Quarantined, 5)+"; see 'qmesh pending'")
	}
	if len(s.Barred) > 0 {
		t.row("cut off", someOf(s.Barred, 5)+", ahead of the log")
	}
	if s.Member {
		t.row("lease", leaseInWords(s))
	}
	th := s.Thresholds
	t.row("members", count(s.Members, "device"))
	t.row("admins", fmt.Sprintf("%d of %d must sign: %s", th.K, len(s.Admins), someOf(s.Admins, 12)))
	t.row("vouchers", fmt.Sprintf("%d; a seal needs %d and a lease %d; %d may lie", th.V, th.Q, th.M, th.Liars))
}

func standing(s *api.Status) string {
	switch {
	case s.Removed:
		return "REMOVED"
	case s.Voucher:
		return "voucher"
	case s.Member:
		return "member"
	case len(s.Links) > 0:
		return "waiting for the admins to add it"
	default:
		return "not known to be added, as it is in touch with no other device"
	}
}

func leaseInWords(s *api.Status) string {
	switch {
	case s.Lease == api.LeaseValid:
		return fmt.Sprintf("valid for %s of %s", span(s.LeaseLeft), span(s.LeaseLength))
	case s.Lease == api.LeaseSyncing:
		return fmt.Sprintf("%s left; it has just started or woken, and opens its tunnels once it has asked for news", span(s.LeaseLeft))
	case !s.Running:
		return "lapsed, as the daemon is not running"
	case s.Restored:
		return "LAPSED: it was restored, and refuses every connection until it renews"
	case s.Voucher:
		return "LAPSED: it lets its own members in, and forwards nothing"
	default:
		return "LAPSED: it refuses every connection but those with its own networks' vouchers, until it renews"
	}
}

func (a *app) printSites(sites []words.Site) {
	a.printf("")
	t := newTable(a.Stdout, "SITE", "VOUCHER", "DEVICES", "UP", "LAST HEARD", "LEASES END WITHIN", "RELEASE", "HEALTH")
	for _, site := range sites {
		health := cmp.Or(site.Health, "-")
		if site.Why != "" {
			health += ": " + site.Why
		}
		t.row(site.Network, cmp.Or(strings.Join(site.Vouchers, ","), "none"), fmt.Sprint(site.Devices), cmp.Or(site.Up, "-"),
			cmp.Or(site.Heard, "-"), cmp.Or(site.Leases, "-"), cmp.Or(site.Release, "-"), health)
	}
	t.flush()
}

var span = words.Span

func (a *app) devicesCommand() *cobra.Command {
	var network, tag, owner string
	var sightings seenFlags
	cmd := &cobra.Command{
		Use:   "devices",
		Short: "List the current members",
		Long:  "Lists the members at this device's accepted entry, less any that an order has cut off.",
		Example: `  qmesh devices
  qmesh devices --network clinic-a --json
  qmesh devices --seen
  qmesh devices --unseen 60d`,
		Args: operands(),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
			devices, err := svc.Devices(ctx)
			if err != nil {
				return err
			}
			if len(devices) == 0 {
				a.notef("This device holds no log until the admins add it. See 'qmesh status'.")
			}
			if err := checkLabels(ctx, svc, devices, network, tag); err != nil {
				return err
			}
			devices = orEmpty(words.Select(devices, search.Labels{Network: network, Tag: tag, Owner: owner}))
			if sightings.asked() {
				if devices, err = a.addSightings(ctx, svc, devices, sightings); err != nil {
					return err
				}
			}
			return report(a, devices, func() { a.printDevices(devices, sightings.asked()) })
		}),
	}
	cmd.Flags().StringVar(&network, "network", "", "only the members of network `NET`")
	cmd.Flags().StringVar(&tag, "tag", "", "only the members with `TAG`")
	cmd.Flags().StringVar(&owner, "owner", "", "only the devices of a `PERSON`")
	sightings.register(cmd)
	return a.withJSON(cmd)
}

// checkLabels refuses a network that does not exist or a tag that no device has, since an empty list would pass for an answer.
func checkLabels(ctx context.Context, svc api.Service, devices []api.Device, network, tag string) error {
	none := func(l search.Labels) bool { return len(devices) > 0 && len(words.Select(devices, l)) == 0 }
	if none(search.Labels{Tag: tag}) {
		return withNext(fmt.Errorf("no device has the tag %.80q", tag), "check its spelling in 'qmesh devices'")
	}
	if !none(search.Labels{Network: network}) {
		return nil
	}
	l, err := peekLedger(ctx, svc)
	if err != nil {
		return err
	}
	if _, exists := l.Roster().Network(strings.ToLower(network)); !exists {
		return withNext(fmt.Errorf("no device is in the network %.80q", network), "check its spelling in 'qmesh devices'")
	}
	return nil
}

func (a *app) printDevices(devices []api.Device, seen bool) {
	columns := func(cells ...string) []string {
		if seen {
			return cells
		}
		return slices.Delete(cells, 4, 6)
	}
	t := newTable(a.Stdout, columns("NAME", "ADDRESS", "KEY", "NETWORKS", "LAST SEEN", "RELEASE", "NOTES")...)
	for _, d := range devices {
		notes := lists.Map(words.Notes(d), func(n words.Note) string { return n.Say("2006-01-02 15:04 MST") })
		t.row(columns(d.Name, d.Address.String(), d.Key.Short(), someOf(d.Networks, 3), words.LastSeen(d.Sighting).Say("2006-01-02 15:04"), cmp.Or(d.Release, "-"), strings.Join(notes, ", "))...)
	}
	t.flush()
}
