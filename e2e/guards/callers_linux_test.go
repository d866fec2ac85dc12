package guards

import (
	"errors"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// It reads the filter's set, in place of a wait of 30 s for the answers to go astray.
func TestAHomesCallerIsKeptInMindWhenTheLaptopReconnects(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	box, _ := routedBox(t, m.Gateway, "box")
	box.Echo(":7")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	h.goHome(laptop)
	clash := rig.Warns("has not proved itself")
	laptop.Await("the clash", clash)
	const past = "nft list set ip $(nft list tables ip | grep -o 'daemon-.*') past-callers | grep -q 5060"
	astray := rig.Counter(box, "prerouting", "udp sport 5060")
	sendFrom(h.printer, 5060, "192.168.1.50:5060")
	laptop.Shell("until " + past + "; do sleep 0.02; done")
	for _, address := range []string{"192.168.1.50", "192.168.1.77"} {
		laptop.Shell("ip addr flush dev eth1")
		laptop.Await("the LAN to go", func(s api.Status) bool { return !clash(s) })
		laptop.Shell("ip addr add " + address + "/24 dev eth1; ip route add default via 192.168.1.1")
		sendFrom(laptop.Host, 5060, "192.168.1.9:5060")
		laptop.Await("the clash", clash)
		awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
		if _, err := laptop.Try("sh", "-c", past); err != nil {
			t.Errorf("at %s the caller is forgotten", address)
		}
		sendFrom(laptop.Host, 5060, "192.168.1.9:5060")
		if rig.MustEcho(t, laptop.Host, "udp", "192.168.1.9:7", 100); astray() != 0 {
			t.Fatalf("at %s an answer for the printer reached the clinic's box", address)
		}
	}
	laptop.Await("a warning of the answers that were held back", func(s api.Status) bool {
		sendFrom(laptop.Host, 5060, "192.168.1.9:5060")
		return rig.HasWarning(s, "UDP answers for a LAN")
	})
}

func TestAClinicsCallerIsReachedByTheTunnelAfterAMove(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	box, clinic := routedBox(t, m.Gateway, "box")
	greet(t, laptop.Host, ":104")
	const table = "ip $(nft list tables ip | grep -o 'daemon-.*') "
	m.Gateway.Shell("nft 'table ip deaf { chain in { type filter hook input priority 0; udp dport 41819 drop; }; }'")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	laptop.Plug(clinic, "192.168.1.20/24").Shell("ip route add default via 192.168.1.1")
	laptop.Await("the clash", rig.Warns("has not proved itself"))
	sendFrom(box, 5060, "192.168.1.20:5060")
	laptop.Shell("until nft list set " + table + "past-callers | grep -q 5060; do sleep 0.02; done")
	m.Gateway.Shell("nft delete table ip deaf")
	awaitFenced(laptop, "proofs")
	sendFrom(box, 5060, "192.168.1.20:5060")
	awaitGreeter(t, box, "192.168.1.20:104", "laptop")
	laptop.Shell("ip link del eth1")
	h.goHome(laptop)
	laptop.Await("the clash", rig.Warns("has not proved itself"))
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	if _, err := laptop.Try("sh", "-c", "nft list table "+table+"| grep -q '192.168.1.9 . 5060 . 5060'"); err == nil {
		t.Error("the clinic's caller is kept in mind")
	}
	heard := rig.Counter(box, "prerouting", "udp sport 5060")
	ns.Eventually(t, "a datagram by the tunnel", func() error {
		if sendFrom(laptop.Host, 5060, "192.168.1.9:5060"); heard() == 0 {
			return errors.New("none has come")
		}
		return nil
	})
}

func TestAHomesCallerIsKeptInMindOnAnUplinkThatDoesNotClash(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, h := m.Join("laptop", "clinic"), newHome(t, m)
	box, _ := routedBox(t, m.Gateway, "box")
	box.Echo(":7")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	laptop.Shell("ip route add default via 10.0.0.1 metric 700")
	laptop.Plug(h.lan, "192.168.1.50/24").Shell("ip route add default via 192.168.1.1")
	clash := rig.Warns("has not proved itself")
	laptop.Await("the clash", clash)
	astray := rig.Counter(box, "prerouting", "udp sport 5060")
	sendFrom(h.printer, 5060, "192.168.1.50:5060")
	laptop.Shell("until nft list set ip $(nft list tables ip | grep -o 'daemon-.*') past-callers | grep -q 5060; do sleep 0.02; done")
	laptop.Shell("ip link del eth1")
	laptop.Await("the LAN to go", func(s api.Status) bool { return !clash(s) })
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	sendFrom(laptop.Host, 5060, "192.168.1.9:5060")
	if rig.MustEcho(t, laptop.Host, "udp", "192.168.1.9:7", 100); astray() != 0 {
		t.Error("an answer for the printer reached the clinic's box")
	}
}
