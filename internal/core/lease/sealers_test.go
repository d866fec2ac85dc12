package lease

import (
	"slices"
	"testing"
	"time"
)

func TestLeasesFollowTheSealers(t *testing.T) {
	t.Parallel()
	const sites, seats, quorum = 20, 7, 5
	for sealers, others := range map[int]int{quorum: 0, quorum - 1: sites - seats} {
		w := build(t, plan{seed: 1, sites: sites, seats: seats, length: short})
		keys := w.org.Head.Roster.Authority().Vouchers
		lit := slices.Concat(keys[:sealers], keys[seats:seats+others])
		for site := 1; site <= sites; site++ {
			for _, d := range w.site(site) {
				if !slices.Contains(lit, w.gateway(site).key) {
					d.keeper = nil
				}
			}
		}
		w.survey((*device).up)
		w.Run(short + time.Second)
		for _, d := range w.devices {
			if d.up() && d.leased() != (sealers >= quorum) {
				t.Errorf("with %d sealers and %d other vouchers, %s is leased: %v", sealers, others, d.name, d.leased())
			}
		}
	}
}
