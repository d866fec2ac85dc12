package guards

import (
	"errors"
	"os"
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// A spareGateway has joined and holds no log. It forwards a box's packets to a provider.
type spareGateway struct {
	*ns.Device
	mesh          *ns.Mesh
	box, provider *ns.Host
}

func newSpareGateway(t *testing.T) spareGateway {
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	s := spareGateway{Device: m.NewDevice("spare"), mesh: m, provider: m.NewHost("provider")}
	m.Forget(s.Device)
	s.box, _ = routedBox(t, s.Device, "box")
	greet(t, s.provider, ":104")
	s.Shell("ip route add default via 10.0.0.3; " + masquerades("oif eth0"))
	s.join()
	return s
}

func (s spareGateway) join() {
	s.Qmesh("join", s.Write("invitation", s.mesh.Gateway.Qmesh("invite")), "--name", "spare")
}

// leaks reports whether the provider gets the box's datagram for an address.
func (s spareGateway) leaks(t *testing.T, address string) bool {
	clear := rig.Counter(s.provider, "prerouting", "ip daddr "+address)
	sendFrom(s.box, 0, address+":104")
	awaitGreeter(t, s.box, "10.0.0.3:104", "provider")
	return clear() > 0
}

func (s spareGateway) mustComeToGuard(t *testing.T, address string) {
	t.Helper()
	ns.Eventually(t, "a guard for "+address, func() error {
		if s.leaks(t, address) {
			return errors.New("the provider gets it")
		}
		return nil
	})
}

func TestASpareGuardsANewlyInvitedRangeWithNoRestart(t *testing.T) {
	t.Parallel()
	s := newSpareGateway(t)
	s.Up()
	awaitFenced(s.Device, "pools")
	s.mesh.Change("set", "range", "100.80.0.0/24", "--network", "clinic")
	if !s.leaks(t, "100.80.0.2") {
		t.Fatal("the provider gets nothing even before the invitation")
	}
	s.join()
	s.mustComeToGuard(t, "100.80.0.2")

	s.Daemon.Stop(os.Kill)
	startWatch(t, s.Device)
	s.mesh.Change("set", "range", "100.81.0.0/24", "--network", "clinic")
	s.join()
	s.mustComeToGuard(t, "100.81.0.2")
}

func TestAGatewayWithOnlyItsIdentityForwardsNothingThatCouldBeTheMeshs(t *testing.T) {
	t.Parallel()
	s := newSpareGateway(t)
	s.mesh.Change("set", "range", "100.80.0.0/24", "--network", "clinic")
	s.join()
	s.Shell("find state -type f ! -name identity -delete")
	beside := s.mesh.NewHost("beside") // for which it routes by one port
	beside.Shell("ip route add default via 10.0.0.2")
	guarded := func(when string) {
		t.Helper()
		clear := rig.Counter(s.provider, "prerouting", "udp dport 105")
		for _, address := range []string{s.mesh.Gateway.Addr, "100.96.0.2", "100.80.0.2", "192.168.7.9"} {
			sendFrom(s.Host, 0, address+":105")
			sendFrom(beside, 0, address+":105")
			if s.leaks(t, address) || clear() != 0 {
				t.Errorf("%s, the provider got a packet for %s", when, address)
			}
		}
		if s.leaks(t, "203.0.113.2") {
			t.Errorf("%s, the provider got a packet for a public range, which a founder may choose", when)
		}
	}
	s.Up()
	guarded("with the daemon")
	s.Await("the way out", rig.Warns("qmesh join"))
	awaitFenced(s.Device, "pools")
	reboot(s.Device)
	s.Shell(masquerades("oif eth0"))
	s.Qmesh("guard")
	s.Shell("nft list ruleset >saved; nft -c -f saved")
	guarded("after a reboot")
	s.Up()
	s.join()
	ns.Eventually(t, "the internet to come back", func() error {
		if !s.leaks(t, "203.0.113.2") {
			return errors.New("it is refused")
		}
		return nil
	})
	if s.leaks(t, "100.80.0.2") {
		t.Error("the invitation's range is open")
	}
}

func TestADeviceThatGuessesItsRangesStillDialsAGatewayWithinThem(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1, "--range", "172.28.0.0/16", "--endpoint", "10.52.1.10:41820")
	m.Gateway.Shell("ip addr add 10.52.1.10/32 dev lo")
	laptop := m.NewDevice("laptop")
	laptop.Shell("ip route add default via 10.0.0.1; echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
	rig.Firewall(laptop.Host, "output", "meta l4proto udp drop")
	rig.Firewall(laptop.Host, "output", "ip daddr 10.0.0.1 drop")
	request := laptop.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", "laptop")
	laptop.Shell("rm state/ranges")
	laptop.Up()
	m.Change("add", request, "--network", "clinic")
}
