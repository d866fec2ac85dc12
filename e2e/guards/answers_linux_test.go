package guards

import (
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestAMemberAnswersAtItsLANAddressByTheGatewayAndNeverByTheRouter(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	server, far := m.Join("server", "clinic"), m.Join("far", "clinic")
	_, clinic := routedBox(t, m.Gateway, "box")
	router := ns.NewHost(t, "router").Plug(clinic, "192.168.1.254/24")
	clear := rig.Counter(router, "prerouting", "ip daddr 10.48.0.0/12")
	server.Shell("ip link del eth0; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
	server.Plug(clinic, "192.168.1.50/24").Shell("ip route add default via 192.168.1.254; ip addr add 192.168.1.60/24 dev eth1")
	greet(t, server.Host, ":104")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitGreeter(t, far.Host, "192.168.1.50:104", "server")
	awaitGreeter(t, far.Host, "192.168.1.60:104", "server")
	if clear() != 0 {
		t.Errorf("%d packets for the mesh reached the router", clear())
	}
}
