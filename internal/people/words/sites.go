package words

import (
	"slices"
	"strconv"
	"strings"

	"qmesh/internal/core/fleet"
	"qmesh/internal/device/api"
)

// Unknown is the health of a site that this device cannot judge: it is cut off itself, or has only just started.
const Unknown = "unknown"

// A Site is one row of the table of sites. What is not known is empty.
type Site struct {
	Network  string   `json:"network"`
	Vouchers []string `json:"vouchers"`
	Devices  int      `json:"devices"`
	Up       string   `json:"up"`
	Heard    string   `json:"heard"`
	Release  string   `json:"release"`
	Health   string   `json:"health"`
	Why      string   `json:"why"`
	// Leases completes "its leases end within", and LeaseLeft is the seconds in that, if it is no more than a time.
	Leases    string   `json:"leases"`
	LeaseLeft *float64 `json:"lease_left"`
}

// Sites makes one row for each site out of a status's rows, which are one for each voucher.
func Sites(rows []api.Site) (sites []Site) {
	for len(rows) > 0 {
		n := slices.IndexFunc(rows, func(row api.Site) bool { return row.Network != rows[0].Network })
		if n < 0 {
			n = len(rows)
		}
		sites, rows = append(sites, site(rows[:n])), rows[n:]
	}
	return sites
}

func site(rows []api.Site) Site {
	first := rows[0]
	s := Site{Network: first.Network, Devices: first.Devices, Health: first.Health, Why: first.Why}
	var releases []string
	heard, orLater := first.SiteHeard, first.OrLater
	for _, row := range rows {
		if row.Voucher != "" {
			s.Vouchers = append(s.Vouchers, row.Voucher)
		}
		if row.Release != "" && !slices.Contains(releases, row.Release) {
			releases = append(releases, row.Release)
		}
		if row.Heard != nil && (heard == nil || *row.Heard < *heard) {
			heard, orLater = row.Heard, false
		}
	}
	s.Release = strings.Join(releases, ",")
	if first.Up != nil {
		s.Up = strconv.Itoa(*first.Up)
	}
	if heard != nil {
		s.Heard = Span(*heard) + " ago"
	}
	if orLater {
		s.Heard += " or later"
	}
	unjudged := first.SiteHeard == nil && first.Health == string(fleet.Degraded)
	if first.Unsure || unjudged {
		s.Health = Unknown
	}
	switch {
	case first.LeaseLeft == nil, unjudged:
	case first.MayHaveLapsed && *first.LeaseLeft > 0:
		s.Leases = Span(*first.LeaseLeft) + ", or have ended"
	default:
		s.Leases, s.LeaseLeft = Span(*first.LeaseLeft), first.LeaseLeft
	}
	return s
}
