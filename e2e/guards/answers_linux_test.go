package guards

import (
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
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

// The server is a router. Without NAT, what its LAN sends to a mesh address enters the tunnel, and the gate refuses it.
func TestAStrangerIsNotAnsweredFromAMeshAddress(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	server, lan := m.Join("server", "clinic"), ns.NewSwitch(t)
	server.Plug(lan, "192.168.7.1/24").Shell(forwards)
	stranger := ns.NewHost(t, "stranger").Plug(lan, "192.168.7.9/24")
	stranger.Shell("ip route add default via 192.168.7.1")
	heard := rig.Witness(t, stranger, "ip saddr 10.48.0.0/12")
	entered := rig.Counter(server.Host, "postrouting", "oifname qmesh0 ip saddr 192.168.7.9")
	answered := rig.Counter(server.Host, "prerouting", "iifname qmesh0 ip daddr 192.168.7.9")
	greet(t, m.Gateway.Host, ":104")
	awaitGreeter(t, server.Host, m.Gateway.Addr+":104", "gateway")
	sendFrom(stranger, 0, m.Gateway.Addr+":104")
	awaitGreeter(t, server.Host, m.Gateway.Addr+":104", "gateway") // by when the daemon has read that
	if entered() == 0 || answered() != 0 {
		t.Errorf("the daemon got %d of its packets, and answered %d", entered(), answered())
	}
	// The filter is enough alone. Here a fault of the server's own has the tunnel's packets passed on to the stranger.
	server.Shell("nft 'table ip fault { chain pre { type filter hook prerouting priority -300; udp dport 105 ip daddr set 192.168.7.9; }; }'")
	sendFrom(m.Gateway.Host, 0, server.Addr+":105")
	server.Await("the drop", func(s api.Status) bool { return rig.HasWarning(s, "would have left in the clear") || heard() > 0 })
	if heard() != 0 {
		t.Errorf("%d packets from mesh addresses reached the stranger", heard())
	}
}

func TestARoutedMachinesLargeDatagramsReachItsGatewaysMeshAddress(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	box, _ := routedBox(t, m.Gateway, "box")
	box.Shell("echo 1 >/proc/sys/net/ipv4/ip_no_pmtu_disc")
	rig.Firewall(box, "input", "ip protocol icmp drop") // so that it never learns a smaller size
	m.Gateway.Echo(m.Gateway.Addr + ":514")
	m.Gateway.Echo(m.Gateway.Addr + ":23")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Change("rules", "add", "clinic", "192.168.1.9 -> any udp/514")
	for _, size := range []int{1200, 1253, 1472, 9000} {
		rig.MustEcho(t, box, "udp", m.Gateway.Addr+":514", size)
	}
	if rig.Echoes(box, "udp", m.Gateway.Addr+":23", 1472) == nil {
		t.Error("a large datagram got past the rules")
	}
}
