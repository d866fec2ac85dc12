package daemon

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/fleet"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/network/overlay"
)

func (d *Daemon) sites(v *view.View) (sites map[string]fleet.Site, cutOff bool) {
	d.fleet.mu.Lock()
	defer d.fleet.mu.Unlock()
	return d.fleet.node.Sites(d.cfg.Clock.Now().Boot, v)
}

func (f *fleetWatch) hearsMost() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.node.HearsMost()
}

func (f *fleetWatch) nearby() []wire.Key {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.around.Nearby
}

// describeFleet adds the vouchers of this site to a status, and on a voucher each site's health.
func (d *Daemon) describeFleet(s *api.Status, v *view.View) {
	sites, cutOff := d.sites(v)
	s.NearbyVouchers = lists.Filter(d.fleet.nearby(), v.IsVoucher)
	for i, row := range s.Sites {
		if site, known := sites[row.Network]; known {
			describeSite(&s.Sites[i], site, v)
		}
	}
	if s.CutOff = cutOff; cutOff {
		s.Warnings = append(s.Warnings, "this voucher cannot hear most other sites: its own uplink is down, or most of theirs are; see 'qmesh status --sites'")
	}
	s.Warnings = append(s.Warnings, siteWarnings(sites, v)...)
}

func describeSite(row *api.Site, site fleet.Site, v *view.View) {
	row.Health, row.Why, row.Unsure = string(site.Health), whyByName(site, v), site.Unsure
	row.LeaseLeft, row.MayHaveLapsed = new(site.LeaseLeft.Seconds()), site.MayHaveLapsed
	if site.Up > 0 {
		row.Up = new(min(site.Up, row.Devices))
	}
	if site.Heard {
		row.SiteHeard, row.OrLater = new(site.Silence.Seconds()), site.OrLater
	}
	if speaker, ok := site.Speakers[row.Key]; ok {
		row.Release = view.Escape(speaker.Release)
		if ago := speaker.Silence.Seconds(); row.Heard == nil || ago < *row.Heard {
			row.Heard = &ago
		}
	}
}

// whyByName names the gateways that a site's Why is about, and the other machine of a pair.
func whyByName(site fleet.Site, v *view.View) string {
	if site.Why != fleet.GatewaySilent && site.Why != fleet.GatewayUnheard {
		return site.Why
	}
	why := strings.Replace(site.Why, "a gateway", strings.Join(names(v.Roster, site.Silent), " and "), 1)
	if len(site.Silent) > 1 {
		return strings.Replace(why, " is not ", " are not ", 1)
	}
	standby, paired := v.Roster.Standby(site.Silent[0])
	switch {
	case !paired:
		return why
	case v.IsVoucher(standby.Key):
		return fmt.Sprintf("%s, and its standby %s answers in its place", why, standby.Name)
	}
	return fmt.Sprintf("%s, and its standby %s or another device answers in its place", why, standby.Name) // they share one voice
}

// siteWarnings has one for each kind of trouble that needs a person.
func siteWarnings(sites map[string]fleet.Site, v *view.View) (warnings []string) {
	troubles := map[string][]string{}
	for _, network := range slices.Sorted(maps.Keys(sites)) {
		if site := sites[network]; site.Pressing {
			trouble := fmt.Sprintf("%s (%s)", site.Health, site.Why)
			troubles[trouble] = append(troubles[trouble], network)
		}
	}
	for _, trouble := range slices.Sorted(maps.Keys(troubles)) {
		const mostNamed = 10
		names := troubles[trouble]
		if site := sites[names[0]]; len(names) == 1 {
			trouble = fmt.Sprintf("%s (%s)", site.Health, whyByName(site, v))
		} else if len(names) > mostNamed {
			names = append(names[:mostNamed], fmt.Sprintf("and %d more", len(names)-mostNamed))
		}
		warnings = append(warnings, fmt.Sprintf("%s: %s; see 'qmesh status --sites'", strings.Join(names, ", "), trouble))
	}
	return warnings
}

// explainSilence tells the sites that have missed a removal from those that fell silent only once it had had time to reach them.
// That counts from when the order had spread among the vouchers, since any that heard a site's last pulse may have been cut off from this one.
func (d *Daemon) explainSilence(r *api.Receipts, spread time.Duration) {
	v := d.View()
	sites, _ := d.sites(v)
	age := d.cfg.Clock.Now().Boot - spread
	r.SilentSince = lists.Filter(r.Unheard, func(network string) bool { return sites[network].FellSilentWithin(age - overlay.Promise) })
	missing, excused := lists.Set(r.Missing), lists.Set(r.SilentSince)
	for m := range v.Roster.Scan() {
		if missing[m.Name] && !excused[m.Networks[0]] {
			return
		}
	}
	r.Unconfirmed = true
}
