package words

import (
	"fmt"
	"testing"

	"qmesh/internal/device/api"
)

func TestASiteHasOneRowThatClaimsNoMoreThanIsKnown(t *testing.T) {
	for want, rows := range map[string][]api.Site{
		"[gw spare] degraded, 1m32s ago, 48h": {
			{Voucher: "gw", Health: "degraded", Heard: new(500.0), SiteHeard: new(92.0), LeaseLeft: new(172_800.0)},
			{Voucher: "spare", Health: "degraded", SiteHeard: new(92.0)},
		},
		"[gw] dark, 15m0s ago or later, 4m0s, or have ended": {{Voucher: "gw", Health: "dark", SiteHeard: new(900.0), OrLater: true, LeaseLeft: new(240.0), MayHaveLapsed: true}},
		"[gw] unknown, , ":             {{Voucher: "gw", Health: "degraded", LeaseLeft: new(240.0)}},
		"[gw] unknown, 2m0s ago, 4m0s": {{Voucher: "gw", Health: "dark", Unsure: true, Heard: new(120.0), LeaseLeft: new(240.0)}},
		"[gw] unknown, 1s ago, ":       {{Voucher: "gw", Health: "degraded", Heard: new(1.0), LeaseLeft: new(240.0)}},
		"[] , , ":                      {{}},
	} {
		sites := Sites(append(rows, api.Site{Network: "next"}))
		if s := sites[0]; len(sites) != 2 || fmt.Sprintf("%v %s, %s, %s", s.Vouchers, s.Health, s.Heard, s.Leases) != want {
			t.Errorf("want %q, got %+v", want, sites)
		}
	}
}

func TestADeviceThatNeverRanHasNotBeenSeenYet(t *testing.T) {
	if got := LastSeen(api.Sighting{Unseen: new(0.0)}).Say(""); got != "not yet" {
		t.Error(got)
	}
}
