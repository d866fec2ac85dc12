package guards

import (
	"os"
	"testing"

	"github.com/vishvananda/netlink"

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

// The callers are routed machines with plain addresses. The server's fence holds the first's subnet and not the second's.
// The third is on another LAN of the server's own site, and its calls come by the router.
func TestAnAnswerLeavesByTheNeighbourThatItsCallCameFrom(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	server, near, far := m.Join("server", "lab"), m.Join("near", "clinic"), m.Join("far", "clinic")
	_, clinic := routedBox(t, m.Gateway, "box")
	router := m.NewHost("router").Plug(clinic, "192.168.1.254/24")
	router.Shell(masquerades("oif eth0"))
	behind := func(gateway *ns.Host, name, network string) *ns.Host {
		lan := ns.NewSwitch(t)
		gateway.Plug(lan, network+".1/24").Shell(forwards)
		h := ns.NewHost(t, name).Plug(lan, network+".9/24")
		h.Shell("ip route add default via " + network + ".1")
		return h
	}
	remote, annex := []*ns.Host{behind(near.Host, "scanner", "192.168.8"), behind(far.Host, "archive", "192.168.9")}, behind(router, "annex", "192.168.7")
	clear := rig.Witness(t, router, "ip daddr { 192.168.8.0/23, 10.48.0.0/12 }")
	server.Shell("ip link del eth0; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
	server.Plug(clinic, "192.168.1.50/24").Shell("ip route add default via 192.168.1.254")
	server.Echo("192.168.1.50:104")
	container(t, server.Host).Echo(":104")
	server.Shell("nft 'table ip nat { chain pre { type nat hook prerouting priority -100; meta l4proto { tcp, udp } th dport 8104 dnat to 172.17.0.2:104; }; }'")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Change("route", "add", "gateway", "192.168.7.0/24")
	m.Change("route", "add", "near", "192.168.8.0/24")
	m.Change("route", "add", "far", "192.168.9.0/24")
	m.Change("rules", "add", "clinic", "any -> any any", "any -> 192.168.1.0/24 any",
		"192.168.8.9 -> 192.168.1.0/24 any", "192.168.9.9 -> 192.168.1.0/24 any",
		"network:lab -> 192.168.1.0/24 any", "network:lab -> 192.168.7.0/24 any", "network:lab -> 192.168.8.0/24 any")
	awaitFenced(server, "via")
	server.Shell("ip route show table 115 >fenced; grep -q 192.168.8.0/24 fenced; ! grep 192.168.9.0 fenced")
	answers := func(callers ...*ns.Host) {
		t.Helper()
		for _, caller := range callers {
			for _, address := range []string{"192.168.1.50:104", "192.168.1.50:8104"} {
				for _, network := range []string{"tcp", "udp"} {
					ns.Eventually(t, caller.Name+" to "+network+"/"+address, func() error {
						if clear() != 0 {
							t.Fatal("answers left by the router")
						}
						return rig.Echoes(caller, network, address, 100)
					})
				}
			}
		}
	}
	answers(append(remote, near.Host)...)
	rig.MustEcho(t, annex, "tcp", "192.168.1.50:104", 100)
	called := rig.Counter(server.Host, "input", "ip saddr 192.168.9.9 udp dport 5060")
	sendFrom(remote[1], 5060, "192.168.1.50:5060")
	answers(remote[1]) // by when that has come
	if _, err := ns.Inside(server.Host, func() (int, error) { return 0, netlink.ConntrackTableFlush(netlink.ConntrackTable) }); err != nil || called() == 0 {
		t.Fatalf("%d datagrams came: %v", called(), err)
	}
	sendFrom(server.Host, 5060, "192.168.9.9:5060") // an answer that comes after the kernel has forgotten its call
	answers(remote[1])
	open := rig.StartTransfer(t, remote[1], "192.168.1.50:104")
	server.Daemon.Stop(os.Kill)
	open.Stalls(t)
	for _, caller := range remote {
		rig.MustNotEcho(t, caller, "udp", "192.168.1.50:104")
	}
	watch := startWatch(t, server)
	answers(remote...)
	open.Advances(t)
	watch.Stop(os.Interrupt)
	rig.MustNotEcho(t, remote[1], "udp", "192.168.1.50:104")
	rig.MustEcho(t, server.Host, "tcp", "192.168.1.50:104", 100)
	if clear() != 0 {
		t.Error("answers left by the router")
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
