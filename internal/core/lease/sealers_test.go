package lease

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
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

func TestAConfirmationDoesNotOutliveItsVouchers(t *testing.T) {
	t.Parallel()
	w := build(t, plan{seed: 1, sites: 1, size: 4, length: long})
	gateway, cut := w.gateway(1), w.site(1)[1]
	move(1, w.site(1)[1:]...)
	w.Run(long / 2)
	w.org.Append(w.org.Change(roster.Change{AddVouchers: []wire.Key{w.site(1)[2].key, w.site(1)[3].key}}))
	move(0, cut)
	gateway.learn(nil)
	cut.learn(nil)
	if lasts := w.lasts(cut, long); lasts > long/2 {
		t.Errorf("one voucher of three made a lease of %v", lasts)
	}
}
