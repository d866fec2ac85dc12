package paths

import (
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestASparePortReachesAnEndpointInsideARoutedSubnet(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	m.Gateway.Run("nft", refuseTCPFallback)
	m.Gateway.Echo(":104")
	home := rig.NewNATSite(t, m, "")
	renumber := func(address string) {
		home.Router.Shell("ip -4 addr flush dev eth0; ip addr add " + address + "/24 dev eth0")
		home.Router.Run("nft", "flush chain ip router out; add rule ip router out oif eth0 snat to "+address)
		m.Gateway.Shell("ip neigh flush all")
	}
	renumber("10.0.0.100")
	laptop := home.Join("laptop")
	m.Change("route", "add", "gateway", "10.0.0.0/24")
	rig.RoutedToMesh(t, laptop.Host, "10.0.0.1")
	rig.MustEcho(t, laptop.Host, "tcp", m.Gateway.Addr+":104", 100)
	renumber("10.0.0.101")
	rig.MustEcho(t, laptop.Host, "tcp", m.Gateway.Addr+":104", 100)
}
