package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/spelling"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
)

const quarantineNotice = "this device is in quarantine, and has no tunnels, because an admin has signed its removal; if that is a mistake, tell the admins"

// Ordinary users share these limits, which keep any of them from occupying the replica or the disk.
const (
	userBurst = 20
	userEvery = 2 * time.Second
)

// Of a device's open reports, one ordinary user may file them on so many devices, and none the last, which is left to the daemon's owner.
const userReports = 3

// A reception serves the other users of this machine.
type reception struct {
	daemon *Daemon
	// searches and checks have their own limits, so that looking for a device, or asking who has heard, never uses up the reporting of it.
	limiter, searches, checks *rate.Limiter
	// turn is held by an import, which reads a copy of the membership.
	turn sync.Mutex

	filing sync.Mutex
	// filers holds who filed the reports that may be open, since the daemon started.
	filers map[wire.Hash]api.User
}

func (d *Daemon) receiveUsers() {
	l, err := api.ListenForUsers(d.cfg.Dir)
	if err != nil {
		if !errors.Is(err, errors.ErrUnsupported) {
			d.cfg.Logger.Warn("other users of this machine can report no theft, and will not be told of a lapse", "cause", err)
		}
		return
	}
	d.closers = append(d.closers, api.ServeUsers(l, &reception{daemon: d, limiter: userLimiter(), searches: userLimiter(), checks: userLimiter()}))
}

func userLimiter() *rate.Limiter { return rate.NewLimiter(rate.Every(userEvery), userBurst) }

var errCrowded = fmt.Errorf("%w: this machine's users have asked too much; try again in a minute, or use %s or another computer", wire.ErrRateLimited, api.Elevation)

func (r *reception) Report(ctx context.Context, q api.ReportQuery) (api.Filed, error) {
	if !r.limiter.Allow() {
		return api.Filed{}, errCrowded
	}
	report, err := r.file(ctx, q)
	if errors.Is(err, roster.ErrNotMember) {
		err = fmt.Errorf("%w: no device is called %.80q; %s", roster.ErrNotMember, q.Device, r.suggest(q.Device))
	}
	return api.Filed{Report: report, Linked: len(r.daemon.mesh.Peers()) > 0}, err
}

// file keeps any one ordinary user, and all of them together, from using up the device's reports.
func (r *reception) file(ctx context.Context, q api.ReportQuery) (api.Report, error) {
	r.filing.Lock()
	defer r.filing.Unlock()
	user, admitted := api.Caller(ctx), map[wire.Hash]api.User(nil)
	report, err := r.daemon.reportIf(ctx, q, func(device wire.Key, open []reports.Claim) error {
		known, own := map[wire.Hash]api.User{}, []wire.Key(nil)
		for _, c := range open {
			if filer, ok := r.filers[c.ID()]; ok {
				if known[c.ID()] = filer; filer == user {
					own = append(own, c.Device)
				}
			}
		}
		used := len(own)
		if !slices.Contains(own, device) { // saying a thing twice must not keep a user from reporting another theft
			used = len(lists.Set(own))
		}
		if used >= userReports || len(open) >= reports.Quota-1 {
			return fmt.Errorf("%w: %d reports from this computer wait for the admins, so nothing was sent; use %s or another computer, or phone an admin", reports.ErrQuota, len(open), api.Elevation)
		}
		admitted = known
		return nil
	})
	if admitted != nil {
		admitted[report.Hash], r.filers = user, admitted
	}
	return report, err
}

// suggest stands in for "qmesh devices", and names only devices of this one's own site.
func (r *reception) suggest(text string) string {
	const most = 20
	v := r.daemon.View()
	self, admitted := v.Member(v.Self)
	if !admitted {
		return "phone an admin"
	}
	here := func(m *roster.Member) bool { return m.Networks[0] == self.Networks[0] && !v.IsBarred(m.Key) }
	if owned := r.daemon.personsDevices(text); len(owned) > 0 && lists.Every(owned, here) {
		return nameOneOf(owned)
	}
	var names []string
	for m := range v.Roster.Scan() {
		if here(m) {
			names = append(names, m.Name)
		}
	}
	if alike := lists.Filter(names, func(name string) bool { return strings.Contains(name, strings.ToLower(text)) }); len(alike) > 0 {
		names = alike
	}
	if slices.Sort(names); len(names) > most {
		names = append(names[:most], fmt.Sprintf("and %d more, so give part of its name", len(names)-most))
	}
	return self.Networks[0] + " has " + strings.Join(names, ", ")
}

func (r *reception) Reportable(ctx context.Context, text string) (found []api.Reportable, _ error) {
	v := r.daemon.View()
	self, admitted := v.Member(v.Self)
	switch {
	case v.IsBarred(v.Self):
		return nil, errReporterRemoved
	case !admitted:
		return nil, errNotAdmitted
	case !r.searches.Allow():
		return nil, errCrowded
	}
	open, err := r.daemon.Reports(ctx)
	reported := lists.Set(lists.Map(open, func(r api.Report) wire.Key { return r.Key }))
	meant, person := lists.Set(lists.Map(r.daemon.meantBy(text), func(m *roster.Member) wire.Key { return m.Key })), spelling.Fold(text)
	for m := range v.Roster.Scan() {
		named := meant[m.Key] || m.Owner != "" && spelling.Names(person, m.Owner) && !v.Roster.IsGateway(m)
		if named || m.Networks[0] == self.Networks[0] {
			found = append(found, api.Reportable{
				Name: m.Name, Key: m.Key, Owner: m.Owner, Site: m.Networks[0], Named: named, Reported: reported[m.Key], Removed: v.IsBarred(m.Key),
			})
		}
	}
	if gone := policy.Candidates(v.Roster, text); len(gone) > 0 && !v.Roster.Has(gone[0].Key) {
		found = append(found, api.Reportable{Name: gone[0].Name, Key: gone[0].Key, Named: true, Removed: true})
	}
	return found, err
}

// Connection reads only the view and the list of links, so it needs no limit.
func (r *reception) Connection(ctx context.Context) (api.Connection, error) {
	d, v := r.daemon, r.daemon.View()
	n, err := r.Notice(ctx, api.WhyQuery{})
	c := api.Connection{Name: d.id.Name, Refusal: strings.Join(n.Warnings, "; "), Touch: d.touch(v)}
	if self, ok := v.Member(v.Self); ok {
		c.Name = self.Name
	}
	return c, err
}

func (r *reception) Confirm(ctx context.Context, n api.News) (bool, error) {
	if !r.checks.Allow() {
		return false, errCrowded
	}
	if n.At == api.Everywhere {
		return false, fmt.Errorf("%w: asking every device takes %s", wire.ErrOversized, api.Elevation)
	}
	return r.daemon.Confirm(ctx, n)
}

func admitOrders(lines []string, limiter *rate.Limiter) error {
	switch {
	case len(lines) > api.MaxUserOrders:
		return fmt.Errorf("%w: more than %d orders; import fewer at a time, or use %s", wire.ErrOversized, api.MaxUserOrders, api.Elevation)
	case !limiter.Allow():
		return errCrowded
	}
	return nil
}

func (r *reception) ReadOrders(ctx context.Context, lines []string) (api.Orders, error) {
	if err := admitOrders(lines, r.searches); err != nil {
		return api.Orders{}, err
	}
	r.turn.Lock()
	defer r.turn.Unlock()
	return readOrders(ctx, r.daemon, lines)
}

func (r *reception) ImportOrders(ctx context.Context, lines []string) (api.Outcome, error) {
	if err := admitOrders(lines, r.limiter); err != nil {
		return api.Outcome{}, err
	}
	r.turn.Lock()
	defer r.turn.Unlock()
	r.daemon.fetchWaiting(ctx) // a light device lacks the signatures that these may complete
	return ImportOrders(ctx, r.daemon, lines)
}

// Notice reads only the view, so it needs no limit.
func (r *reception) Notice(_ context.Context, q api.WhyQuery) (api.NoticeFor, error) {
	d := r.daemon
	v, now := d.View(), d.cfg.Clock.Now()
	n := api.NoticeFor{Blocked: true}
	n.Notice = api.Notice{Name: d.id.Name, Running: true, Removed: v.IsBarred(v.Self), Voucher: v.IsVoucher(v.Self), Lease: api.LeaseLapsed}
	self, member := v.Member(v.Self)
	var cause string
	switch {
	case n.Removed:
		cause = "the admins have removed this device from the mesh; ask them"
	case !member:
		cause = "this device is not known to be in the mesh yet: the admins have not added it, or it has reached no other device"
	case v.IsSuspended(v.Self):
		n.Member, n.Warnings = true, []string{quarantineNotice}
		return n, nil
	case v.Settled(now) && v.Expired(self, now):
		n.Member, n.Warnings = true, []string{policy.WhyExpired(v, now, self)}
		return n, nil
	case v.Leased(now):
		return api.NoticeFor{}, nil
	case v.Restored:
		cause = copiedWarning
	case !v.Settled(now):
		n.Lease, cause = api.LeaseSyncing, "this device has just started or woken, and is catching up; try again in a few seconds"
	default:
		cause = "this device's lease has lapsed, because it has been out of touch with the other sites for too long, so it refuses connections " +
			"except between a voucher and its site; check the internet connection, and it renews by itself"
	}
	if member {
		q.From, n.Member, n.Name = self.Addr.String(), true, self.Name
		steps := d.explain(q).Steps
		last := steps[len(steps)-1]
		n.Blocked = last.Topic == "lease" && !last.OK
	}
	n.Warnings = []string{cause}
	return n, nil
}
