package sim

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// Two of five admins are left in office, and neither signed the removal.
func TestASiteThatObeyedRetiredAdminsFilesOneReportWhenItReturns(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(seed, nil)
			r := w.play(func() {
				w.populate(scenario{shape: shape{Admins: 5, Vouchers: 4, Lease: roster.DefaultLease}, Latency: time.Millisecond, Pace: time.Second})
				w.wait(5 * time.Second)
				office, site, thief := w.nodes[0], w.nodes[3+seed%2:5], w.nodes[5] // the site has a voucher, or none
				thief.stolen = true
				w.net.split(site, false)
				removal := signer.Proposal{Change: roster.Change{Remove: []wire.Key{thief.key}}}
				for _, old := range w.admins[:3] { // by hand, or their tools would carry the signatures to the office
					old.submit(site[0], old.byHand(site[0].ledger().Head(), thief))
				}
				for _, old := range w.admins[:3] {
					allWant(w.admins[:5], office, signer.Proposal{Change: roster.Change{DropAdmins: []wire.Key{old.key()}}})
					w.wait(5 * time.Second)
				}
				w.net.heal()
				w.checkReported()
				if w.wait(time.Minute); len(office.r.OpenReports()) != 1 || office.view.IsBarred(thief.key) {
					t.Errorf("the office holds %d reports, and bars the key: %t", len(office.r.OpenReports()), office.view.IsBarred(thief.key))
				}
				allWant(w.admins[3:5], office, removal)
				if w.wait(cutOffLimit); len(site[0].r.OpenReports()) > 0 || !office.view.IsBarred(thief.key) {
					t.Error("today's admins have not settled it")
				}
			})
			if r.Failure != nil {
				t.Error(r.Failure)
			}
		})
	}
}
