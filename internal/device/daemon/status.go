package daemon

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/network/overlay"
)

// Status implements api.Service.
func (d *Daemon) Status(ctx context.Context) (api.Status, error) {
	var v *view.View
	var backlog signer.Backlog
	heard := map[wire.Key]time.Duration{}
	s, err := ask(d, func(r *replica.Replica, now clock.Time) (api.Status, error) {
		v = d.View()
		for _, key := range v.Roster.Authority().Vouchers {
			if at, ok := r.Heard(key); key == v.Self {
				heard[key] = 0
			} else if ok {
				heard[key] = now.Boot - at
			}
		}
		if !r.Ledger().Empty() {
			backlog = signer.Count(r.Ledger())
		}
		return d.replicaStatus(r, v, now), nil
	})
	if err != nil {
		return s, err
	}
	s.Waiting, s.Removing = backlog.Items, names(v.Roster, slices.Collect(maps.Keys(lists.Set(backlog.Removing))))
	if late := d.unsaved.awaitAll(ctx); len(late) > 0 {
		s.Warnings = append(s.Warnings, unsavedWarning(v.Roster, late))
	}
	d.describeMembership(&s, v, heard)
	if s.Removed { // it never hears how any of these ended
		s.Waiting, s.Removing, s.Reported = 0, []string{}, []string{}
	}
	if d.mesh != nil {
		d.describeNetwork(&s, v)
		d.describeFleet(&s, v)
		d.describeEnrolment(&s)
	}
	return s, nil
}

// replicaStatus fills in what needs the replica to stand still.
func (d *Daemon) replicaStatus(r *replica.Replica, v *view.View, now clock.Time) api.Status {
	stats, lease := r.Stats(), r.Lease(now)
	s := api.Status{
		Date: r.Date(now).UTC(), Position: v.Position, Head: v.Head, Saved: r.Saved(), Durable: stats.Durable, Heard: stats.Heard,
		Frozen: v.Frozen, Convicted: []string{}, Links: []api.Link{}, Warnings: []string{}, Counters: d.counters.read(),
		Lease: lease.State, LeaseLeft: lease.Left.Seconds(), LeaseLength: lease.Length.Seconds(),
	}
	if sound := lease.Left > 0 && !v.Restored; sound && lease.Settling && d.mesh != nil {
		s.Lease = api.LeaseSyncing
	}
	s.Thresholds.Liars = lease.Tolerates
	s.Counters.EntriesVerified = stats.Verified
	describeLedger(&s, r.Ledger())
	describeAlerts(&s, r)
	s.Reported = reported(r)
	for _, change := range r.Withheld() {
		s.Unsaved = append(s.Unsaved, signer.ID(&change).Short())
	}
	failing := d.attention.webhookWarnings()
	s.Warnings, s.FailingWebhooks = append(s.Warnings, failing...), len(failing)
	if err := cmp.Or(d.db.Hung(), d.disk.err); err != nil {
		s.Warnings = append(s.Warnings, diskWarning(err))
	}
	if d.disk.lost {
		s.Warnings = append(s.Warnings, store.DatabaseFile+" was missing when the daemon started, so the log is taken from other devices")
	}
	if s.Restored = v.Restored; s.Restored {
		s.Warnings = append(s.Warnings, copiedWarning)
	}
	if s.Waking = r.Waking(); s.Waking {
		s.Warnings = append(s.Warnings, wakingWarning)
	}
	if stats.Problem != "" {
		s.Warnings = append(s.Warnings, stats.Problem)
	}
	if keys := r.Outdated(); len(keys) > 0 {
		s.Outdated = names(v.Roster, keys)
		for _, device := range s.Outdated[:min(len(keys), mostNamed)] {
			s.Warnings = append(s.Warnings, signer.OutdatedWarning(device))
		}
	}
	if fork := r.Fork(); fork != nil {
		s.Forked = true
		if fork.Error() != r.Stats().Problem { // which is shown anyway
			s.Warnings = append(s.Warnings, fork.Error())
		}
	}
	if warning := signer.FormerPower(r.Ledger()); warning != "" {
		s.Warnings = append(s.Warnings, warning)
	}
	if d.mesh != nil {
		s.Warnings = append(s.Warnings, r.VoucherWarnings(now)...)
		s.Recovering = r.Recovering(now)
	}
	others := len(s.Recovering) > 0 && !slices.Contains(s.Recovering, v.Self) // which says for itself what it waits for
	if others && now.Boot-d.started.Boot > lonelyAfter && s.Lease != api.LeaseValid {
		s.Warnings = append(s.Warnings, fmt.Sprintf("%s was restored, and seals and grants nothing until it has heard from enough other vouchers; "+
			"start them, or if they were restored too, have a quorum sign a change such as 'qmesh rotate', or if they are gone for good, run 'qmesh reseat' at this device", strings.Join(names(v.Roster, s.Recovering), " and ")))
	}
	return s
}

func describeLedger(s *api.Status, l *chain.Ledger) {
	if target, missing := l.Progress(); target > 0 {
		s.CatchUp = &api.CatchUp{Target: target, Stage: "membership", Done: roster.Parts - missing, Total: roster.Parts}
	}
	if l.Empty() {
		return
	}
	for _, key := range l.Convicted() {
		s.Convicted = append(s.Convicted, signer.AdminName(l.Roster().Authority(), key))
	}
	if s.Frozen {
		s.Warnings = append(s.Warnings, fmt.Sprintf("the log is frozen because %s signed twice; tunnels and removals still work; see 'qmesh pending'", strings.Join(s.Convicted, " and ")))
	}
}

func (d *Daemon) describeMembership(s *api.Status, v *view.View, heard map[wire.Key]time.Duration) {
	r, a := v.Roster, v.Roster.Authority()
	s.Name, s.Key, s.Log, s.Running = d.id.Name, v.Self, d.id.Invitation.Log, d.mesh != nil
	s.Removed, s.Voucher, s.Barred = v.IsBarred(v.Self), v.IsVoucher(v.Self), names(r, slices.Collect(maps.Keys(v.Barred)))
	if len(v.Suspended) > 0 {
		s.Quarantined = names(r, slices.Collect(maps.Keys(v.Suspended)))
	}
	if v.IsSuspended(v.Self) {
		s.Warnings = append(s.Warnings, quarantineNotice)
	}
	if m, ok := v.Member(v.Self); ok {
		s.Member, s.Name, s.Address, s.Networks = true, m.Name, m.Addr, m.Networks
		s.StalePhones = namesOf(r.StalePhones(r.Principal(m).Key))
		if now := d.cfg.Clock.Now(); v.Expired(m, now) {
			s.Warnings = append(s.Warnings, policy.WhyExpired(v, now, m))
		}
	}
	if len(v.Secrets) > 0 {
		s.SecretEpoch = v.Secrets[0].Epoch
	}
	if r.Len() == 0 {
		return
	}
	s.Thresholds = api.Thresholds{K: a.K, V: len(a.Vouchers), M: a.M(), F: a.F(), Q: a.Q(), Liars: s.Thresholds.Liars}
	for _, admin := range a.Admins {
		s.Admins = append(s.Admins, admin.Name)
	}
	slices.Sort(s.Admins)
	for _, g := range r.Delegations() { // agents go by their own clocks too
		s.Delegations = append(s.Delegations, api.Delegation{Name: g.Name, Left: g.Expires.Time().Sub(d.cfg.Clock.Now().Wall).Seconds(), Uses: g.Uses, UsesLeft: g.Uses - g.NextUse()})
	}

	homes := maps.Collect(r.Homes())
	s.Members = r.Len()
	for key := range v.Barred {
		if m, ok := r.Member(key); ok {
			s.Members--
			homes[m.Networks[0]]--
		}
	}
	maps.DeleteFunc(homes, func(_ string, devices int) bool { return devices == 0 })
	for _, key := range a.Vouchers {
		if m, ok := v.Member(key); ok {
			site := api.Site{Network: m.Networks[0], Voucher: m.Name, Key: key, Devices: homes[m.Networks[0]]}
			if ago, ok := heard[key]; ok {
				site.Heard = new(ago.Seconds())
			}
			s.Sites = append(s.Sites, site)
		}
	}
	for _, site := range s.Sites {
		delete(homes, site.Network)
	}
	for network, devices := range homes {
		s.Sites = append(s.Sites, api.Site{Network: network, Devices: devices})
	}
	lists.Sort(s.Sites, func(a, b api.Site) int {
		return cmp.Or(cmp.Compare(a.Network, b.Network), cmp.Compare(a.Voucher, b.Voucher))
	})
	s.Warnings = append(s.Warnings, limitWarnings(r)...)
}

// limitWarnings names each limit of which four fifths are used.
func limitWarnings(r *roster.Roster) (warnings []string) {
	warn := func(what string, used, limit int) {
		if used*5 >= limit*4 {
			warnings = append(warnings, fmt.Sprintf("%d of at most %d %s are in use; additions fail at the limit, and removals never do", used, limit, what))
		}
	}
	warn("members", r.Len(), roster.MaxMembers)
	warn("networks", r.NetworkCount(), roster.MaxNetworks)
	warn("admins", len(r.Authority().Admins), roster.MaxAdmins)
	warn("vouchers", len(r.Authority().Vouchers), r.VoucherLimit())
	newest := map[string]bool{}
	for _, pool := range slices.Backward(r.Pools()) {
		if !newest[pool.Network] {
			newest[pool.Network] = true
			what := "addresses of " + pool.Range.String()
			used, all := r.Addresses(pool.Network)
			if all > 1<<(32-pool.Range.Bits()) {
				what += " and the older ranges"
			}
			warn(what, used, all)
		}
	}
	return warnings
}

// lonelyAfter is how long a daemon has to make its first link.
const lonelyAfter = 10 * time.Second

// hasCompany reports whether there is some other daemon to link to.
func hasCompany(v *view.View) bool {
	for m := range v.Roster.Scan() {
		if m.Key != v.Self && !m.Phone() && !v.IsBarred(m.Key) {
			return !v.IsBarred(v.Self)
		}
	}
	return v.Roster.Len() == 0
}

func (d *Daemon) describeNetwork(s *api.Status, v *view.View) {
	s.Listen, s.Version = d.mux.LocalAddr(), d.cfg.Version
	for _, key := range d.mesh.Peers() {
		s.Links = append(s.Links, api.Link{Device: v.Roster.Label(key), Key: key, Voucher: v.IsVoucher(key), Path: d.describeRoute(key)})
	}
	unheard := d.mesh.Unheard()
	s.Unheard = unheard.Seconds()
	if touch := d.touch(v); touch == api.TouchNone && d.cfg.Clock.Now().Boot-d.started.Boot > lonelyAfter {
		s.Warnings = append(s.Warnings, "this device is in touch with no other device, so it hears of no change; "+
			"check its internet connection and firewall, or give it an address with 'qmesh peer'")
	} else if touch == api.TouchSite {
		s.Warnings = append(s.Warnings, fmt.Sprintf("this device has had no news from enough of the hubs for %v, so it may have missed a removal; "+
			"either several of those gateways are down, or its own site's internet connection is", unheard.Round(time.Second)))
	}
	t, c := d.tunnel.Stats(), &s.Counters
	c.Tunnels, c.Handshakes, c.Drops = t.Peers, t.Handshakes, t.Drops
	c.PacketsIn, c.PacketsOut, c.BytesIn, c.BytesOut = t.RxPackets, t.TxPackets, t.RxBytes, t.TxBytes
	c.Repairs = api.Repairs{Expected: t.Repairs.Sent, Lost: t.Repairs.Lost, Repaired: t.Repairs.Repaired, Repeats: t.Repeated, Parity: t.Parity}
	for _, loss := range d.tunnel.Losses() {
		s.Losses = append(s.Losses, api.Loss{Device: v.Roster.Label(loss.Peer), Share: loss.Share})
	}
	s.Warnings = append(s.Warnings, d.tunnel.Warnings()...)
	s.Warnings = append(s.Warnings, d.side.Warnings()...)
	d.describePair(s)
	if d.missesItsPhones(v) {
		s.Warnings = append(s.Warnings, "none of this gateway's phones has been heard since it was rebuilt; "+
			"if it once replaced another gateway they know it by that one's key, so run 'qmesh phone restore' again")
	}
	for _, name := range names(v.Roster, d.mux.Stats().Twins) {
		s.Warnings = append(s.Warnings, fmt.Sprintf("two daemons are using the key of %s, as happens when a disk is cloned; remove it and enrol each machine by itself", name))
	}
}

func (d *Daemon) touch(v *view.View) api.Touch {
	switch {
	case len(d.mesh.Peers()) == 0 && hasCompany(v):
		return api.TouchNone
	case d.mesh.Unheard() > overlay.Promise && !d.fleet.hearsMost():
		return api.TouchSite
	}
	return api.TouchAll
}

// missesItsPhones reports whether a gateway that was rebuilt may lack the keys that its phones know it by. The mesh never holds those.
func (d *Daemon) missesItsPhones(v *view.View) bool {
	phones := v.Roster.Phones(v.Self)
	heard := func(m *roster.Member) bool { return !d.tunnel.LastAccepted(m.Key).IsZero() }
	if !d.disk.lost || len(phones) == 0 || slices.ContainsFunc(phones, heard) {
		return false
	}
	former, _ := store.LoadFormerKeys(d.cfg.Dir) // one that cannot be read is as good as none
	return len(former) == 0
}
