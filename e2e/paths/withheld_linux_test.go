package paths

import (
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// The router knows WireGuard's data by its first four bytes, and passes all else.
func TestKernelATunnelGoesRoundAFirewallThatDropsOnlyWireGuard(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft", "ping")
	m := ns.NewMesh(t, 1)
	site := rig.NewNATSite(t, m, "")
	laptop, server := site.Join("laptop"), rig.NewNATSite(t, m, "").Join("server")
	rig.KernelRoute(t, laptop, server, "direct 10.0.0.")
	site.Router.Run("nft", "table ip inspect { chain c { type filter hook forward priority 0; meta l4proto udp @th,64,32 0x04000000 drop; }; }")
	ping := func() error {
		_, err := laptop.Try("ping", "-c", "1", "-W", "1", server.Addr)
		return err
	}
	if ping() == nil {
		t.Fatal("the router passes data")
	}
	for deadline := time.Now().Add(time.Minute); ping() != nil; {
		if time.Now().After(deadline) {
			t.Fatal("the tunnel is still dead")
		}
	}
	rig.KernelRoute(t, laptop, server, "relayed by gateway")
}
