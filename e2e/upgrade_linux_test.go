package e2e

import (
	"fmt"
	"testing"

	"qmesh/internal/builds"
	ns "qmesh/internal/netnstest"
)

func TestKernelMeshIsUpgradedOneDeviceAtATime(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for _, release := range builds.Releases {
		t.Run(release.Commit, func(t *testing.T) {
			t.Parallel()
			upgradeKernelMesh(t, release.Build(t, "qmesh"), ns.Build(t, "qmesh/cmd/qmesh"))
		})
	}
}

func upgradeKernelMesh(t *testing.T, old, current string) {
	for name, order := range map[string][]int{"the relay first": {0, 1, 3, 4}, "the relay last": {1, 3, 4, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMeshOf(t, old, 1, "--endpoint", "tcp://10.0.0.1:443")
			hotel := newNATSite(t, m, "")
			hotel.router.Run("nft", "table ip hotel { chain c { type filter hook forward priority 0; policy drop; tcp dport 443 accept; tcp sport 443 accept; }; }")
			hard, easy1, easy2 := newNATSite(t, m, "fully-random").join("hard"), newNATSite(t, m, "").join("easy1"), newNATSite(t, m, "").join("easy2")
			devices := []*ns.Device{m.Gateway, hard, easy1, easy2, hotel.join("walled")}
			for i := range order {
				spare := m.NewDevice(fmt.Sprint("spare", i))
				m.Forget(spare)
				m.Change("add", spare.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", spare.Name), "--network", "clinic")
			}
			easy1.Echo(":104") // it is never upgraded
			var transfers []*transfer
			for _, d := range []*ns.Device{hard, easy2, devices[4]} {
				transfers = append(transfers, startTransfer(t, d.Host, easy1.Addr+":104"))
			}
			for i, next := range order {
				devices[next].Upgrade(current)
				m.Change("remove", fmt.Sprint("spare", i))
				for _, d := range devices {
					lacks(t, d, fmt.Sprint("spare", i))
				}
				kernelRoute(t, hard, easy1, "relayed by gateway")
				kernelRoute(t, easy1, easy2, "direct 10.0.0.")
				kernelRoute(t, devices[4], m.Gateway, "tcp 10.0.0.1:443")
				for _, x := range transfers {
					x.advances(t)
				}
			}
		})
	}
}
