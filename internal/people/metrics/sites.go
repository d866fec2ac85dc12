package metrics

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/device/api"
)

// sites writes what a voucher knows of each site. A site with several vouchers has a row for each, and those are adjacent.
func (p *page) sites(rows []api.Site) {
	rows = lists.Filter(rows, func(s api.Site) bool { return s.Health != "" })
	sites := slices.CompactFunc(slices.Clone(rows), func(a, b api.Site) bool { return a.Network == b.Network })

	p.family("site_health", "gauge", "Always 1. The health is ok, degraded, dark or lapsed.")
	for _, s := range sites {
		p.sample("site_health", 1, label("site", s.Network), label("health", s.Health))
	}
	p.family("site_devices", "gauge", "The members whose home the site is.")
	for _, s := range sites {
		p.sample("site_devices", float64(s.Devices), label("site", s.Network))
	}
	p.family("site_devices_up", "gauge", "Those that are running, if the site says.")
	for _, s := range sites {
		if s.Up != nil {
			p.sample("site_devices_up", float64(*s.Up), label("site", s.Network))
		}
	}
	p.family("site_lease_remaining_seconds", "gauge", "The longest that the site's leases can last if it is cut off.")
	for _, s := range sites {
		if s.LeaseLeft != nil {
			p.sample("site_lease_remaining_seconds", *s.LeaseLeft, label("site", s.Network))
		}
	}
	p.family("site_heard_seconds", "gauge", "At most how long ago the voucher was last heard.")
	for _, s := range rows {
		if s.Heard != nil {
			p.sample("site_heard_seconds", *s.Heard, label("site", s.Network), label("voucher", s.Voucher))
		}
	}
	p.family("site_release_info", "gauge", "Always 1. The version is the voucher's.")
	for _, s := range rows {
		if s.Release != "" {
			p.sample("site_release_info", 1, label("site", s.Network), label("voucher", s.Voucher), label("version", s.Release))
		}
	}
}
