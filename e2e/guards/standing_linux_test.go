package guards

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestAGatewayWithOnePortPassesNothingToTheRouterBeforeItHasItsRoute(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1, "--range", "10.200.0.0/14")
	old, spare, h := m.Join("old", "clinic"), m.Join("spare", "clinic"), newHome(t, m)
	m.Change("route", "add", "old", "192.168.1.0/24")
	m.Forget(old)
	m.Change("remove", "old")
	spare.Plug(h.lan, "192.168.1.2/24").Shell("ip route add default via 192.168.1.1; echo 1 >/proc/sys/net/ipv4/ip_forward")
	spare.Await("the clash", rig.Warns("has not proved itself"))
	h.printer.Shell("ip route add default via 192.168.1.2")
	h.router.Shell("ip addr add 192.168.1.254/24 dev eth1")
	greet(t, spare.Host, ":104")
	guarded := func(when string) {
		t.Helper()
		clear, redirects := rig.Counter(h.router, "prerouting", "udp dport 104"), rig.Counter(h.printer, "prerouting", "icmp type redirect")
		sendFrom(h.printer, 0, m.Gateway.Addr+":104")
		if awaitGreeter(t, h.printer, "192.168.1.2:104", "spare"); clear()+redirects() > 0 {
			t.Errorf("%s, the router got %d packets, and the sender %d redirects", when, clear(), redirects())
		}
	}
	guarded("as a member")
	spare.Shell("ip route add 10.0.0.0/8 via 192.168.1.254")
	guarded("with a second router")
	spare.Shell("nft list table ip qmesh >saved; nft -c -f saved")

	reboot(spare)
	spare.Shell("ip route del 10.0.0.0/8; find state -mindepth 1 ! -name identity -delete")
	spare.Qmesh("guard")
	guarded("at a boot with only its identity")
	spare.Up()
	guarded("with a daemon that knows no range")
}

func TestAFormerGatewayPassesNoAnswerToTheRouter(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	old, heir, h := m.Join("old", "clinic"), m.Join("heir", "clinic"), newHome(t, m)
	for i, gateway := range []*ns.Device{old, heir} {
		gateway.Plug(h.lan, fmt.Sprintf("192.168.1.%d/24", 2+i)).Shell("ip route add default via 192.168.1.1; echo 1 >/proc/sys/net/ipv4/ip_forward")
	}
	old.Shell("nft 'add table ip other; add chain ip other c { type filter hook forward priority 0; }; add rule ip other c ct state established accept'")
	h.printer.Shell("ip addr add 192.168.1.77/24 dev eth0; ip route add default via 192.168.1.2 src 192.168.1.77")
	m.Change("route", "add", "old", "192.168.1.0/24")
	calls := rig.Counter(h.printer, "prerouting", "udp dport 5000")
	ns.Eventually(t, "a call", func() error {
		if sendFrom(m.Gateway.Host, 104, "192.168.1.77:5000"); calls() == 0 {
			return errors.New("none has come")
		}
		return nil
	})
	m.Change("route", "add", "heir", "192.168.1.0/24")
	awaitFenced(old, "proofs")
	greet(t, old.Host, ":104")
	clear := rig.Counter(h.router, "prerouting", "udp dport 104")
	sendFrom(h.printer, 5000, m.Gateway.Addr+":104")
	if awaitGreeter(t, h.printer, "192.168.1.2:104", "old"); clear() > 0 {
		t.Errorf("the router got %d answers", clear())
	}

	m.Join("south", "south")
	m.Change("edit", "south", "--join", "clinic")
	if _, err := m.Gateway.TryQmesh("route", "add", "south", "192.168.1.0/24", "--key", m.Admins[0], "--yes"); err == nil {
		t.Error("another clinic's gateway took the subnet")
	}
}

func TestTheWatchEndsTheProofOfAPausedDaemon(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	box, clinic := routedBox(t, m.Gateway, "box")
	clinic.Shell("ip link add cable type veth peer name eth1 netns " + laptop.PID() + "; ip link set cable master bridge0 up")
	laptop.Shell("ip addr add 192.168.1.50/24 dev eth1; ip link set eth1 up")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitFenced(laptop, "proofs")
	laptop.Background(bootCommand(t, "qmesh-guard-watch.service")...)
	laptop.Shell(fmt.Sprintf("kill -STOP %d; sleep 1", laptop.Daemon.PID))
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box") // a pause alone ends nothing

	clinic.Shell("ip link set cable down; ip link set cable up")
	closed := func() error {
		clear := rig.Counter(box, "prerouting", "tcp dport 104")
		if got := greeter(laptop.Host, "192.168.1.9:104"); got != aRefusal || clear() > 0 {
			return fmt.Errorf("the laptop got %s", got)
		}
		return nil
	}
	ns.Eventually(t, "the LAN to be closed", closed)
	laptop.Shell("nft flush ruleset")
	ns.Eventually(t, "the LAN to be closed after a reload", closed)
	laptop.Shell(fmt.Sprintf("kill -CONT %d", laptop.Daemon.PID))
	ns.Eventually(t, "a new proof", func() error {
		direct := rig.Counter(box, "prerouting", "ip saddr 192.168.1.50 tcp dport 104")
		if got := greeter(laptop.Host, "192.168.1.9:104"); got != "box" || direct() == 0 {
			return fmt.Errorf("the laptop got %s", got)
		}
		return nil
	})
}

func TestTheWatchTakesTheGuardsDownOnceTheDaemonRunsInUserspace(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	d := ns.NewMesh(t, 1).Gateway
	awaitFenced(d, d.Addr)
	d.Daemon.Stop(os.Kill)
	startWatch(t, d)
	d.Up("--userspace")
	ns.Eventually(t, "the guards to go", func() error {
		_, err := d.Try("sh", "-c", "! { nft list tables; ip rule; } | grep 'qmesh\\|proto 113'")
		return err
	})
}
