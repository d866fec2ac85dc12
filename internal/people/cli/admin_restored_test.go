package cli

import (
	"testing"

	"qmesh/internal/core/chain/chaintest"
)

func TestAReseatToThreeWithARestoredVoucherNeedsThemAll(t *testing.T) {
	for vouchers, want := range map[int]int{1: 1, 2: 2, 3: 3, 4: 4, 5: 4, 7: 6} {
		a := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(vouchers, 1), Cheap: true}).Head.Roster.Authority()
		if with, without := mustAnswer(a, a.Vouchers[:1]), mustAnswer(a, nil); with != want || without != a.Q() {
			t.Errorf("of %d, it asks for %d with a restored one and %d without", vouchers, with, without)
		}
	}
}
