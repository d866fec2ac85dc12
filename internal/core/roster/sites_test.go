package roster_test

import (
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestSitesAreTheSameUntilAHomeAVoucherOrAPairChanges(t *testing.T) {
	r := apply(t, unpaired(t, roster.MaxFormat), roster.Change{Add: []roster.Member{member("one", "annex"), member("two", "annex")}})
	r.SameSites(r) // a roster passes its index of vouchers on only once it has one
	for name, c := range map[string]struct {
		roster.Change
		same bool
	}{
		"a removal":     {removing("one"), true},
		"a home's last": {removing("one", "two"), false},
		"a new home":    {roster.Change{Add: []roster.Member{member("three", "attic")}}, false},
		"a new voucher": {roster.Change{AddVouchers: []wire.Key{key("one")}}, false},
	} {
		if got := r.SameSites(apply(t, r, c.Change)); got != c.same {
			t.Errorf("after %s they are the same: %v", name, got)
		}
	}
	paired := pair(t)
	if paired.SameSites(paired); paired.SameSites(apply(t, paired, removing("spare"))) {
		t.Error("they are the same without the standby")
	}
}

func TestARosterThatIsAskedAboutThousandsStillTellsMembersFromOthers(t *testing.T) {
	add, _ := crowd("many", 3000)
	r := apply(t, coop(t), add)
	for range 4 {
		for _, key := range slices.Collect(r.Keys()) {
			alike := key // it shares the key's place in the cache
			alike[31]++
			if !r.Has(key) || r.Has(alike) {
				t.Fatalf("it is wrong about %s, or the key beside it", r.Name(key))
			}
		}
	}
}
