package netplan_test

import (
	"encoding/json"
	"testing"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
)

// A fence that was damaged or edited by hand must not stop the guards from going up.
func FuzzFence(f *testing.F) {
	saved, _ := json.Marshal(plantest.Fence(2, 2))
	f.Add(saved)
	f.Add([]byte(`{"address":"::1","pools":[{}],"subnets":[{"hosts":""},{"hosts":"fe80::/64"}],"served":[""],"proofs":[{}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var saved netplan.Fence
		if json.Unmarshal(data, &saved) != nil {
			return
		}
		p := netplan.New(saved, plantest.LAN("10.0.0.5/24", "10.0.0.1", "192.168.1.53"), netplan.Situation{})
		for _, prefix := range p.Fenced {
			if !prefix.IsValid() {
				t.Fatalf("it fences %v", prefix)
			}
		}
	})
}
