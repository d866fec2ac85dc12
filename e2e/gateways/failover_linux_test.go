package gateways

import (
	"fmt"
	"syscall"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

func signal(t *testing.T, b *box, s syscall.Signal) {
	t.Helper()
	if err := syscall.Kill(b.Daemon.PID, s); err != nil {
		t.Fatal(err)
	}
}

// Each fault strikes whichever box leads. The same TCP connections last through them all.
func TestTrafficOutlivesEachFaultOfTheLeader(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	stolen := c.join(rig.NewNATSite(t, c.Mesh, ""), "stolen", "192.168.1.9", "--network", "hq")
	x := c.startTraffic()

	leader, other := c.ready()
	replug := unplug(leader)
	c.awaitHolding(other, true)
	x.goesOn("the machine dies")
	rig.WantText(t, c.records.Qmesh("why", "192-168-1-50.east:104"), "can reach", other.Name)
	other.Await("a warning", rig.Warns(leader.Name+" is not answering"))

	rig.MustEcho(t, stolen.Host, "tcp", c.unique+":104", 100)
	c.Forget(stolen)
	c.Sign(0, "remove", "stolen")
	rig.Lacks(t, other.Device, "stolen")
	rig.MustNotEcho(t, stolen.Host, "tcp", c.unique+":104")
	c.strays["came from the removed device"] = rig.Counter(c.scanner, "input", "ip saddr "+stolen.Addr+" ip protocol icmp")
	stolen.Start("ping", "-i0.02", c.unique)

	replug()
	rig.Lacks(t, leader.Device, "stolen")
	leader, other = c.ready()
	x.goesOn("it returns, and thinks that it leads")

	signal(t, leader, syscall.SIGSTOP)
	c.awaitHolding(other, true)
	c.awaitHolding(leader, false)
	x.goesOn("the daemon hangs")
	signal(t, leader, syscall.SIGCONT)
	leader, other = c.ready()
	x.goesOn("it wakes")

	leader.Daemon.Stop(syscall.SIGKILL)
	c.awaitHolding(other, true)
	x.goesOn("the daemon is killed")
	leader.Up()
	leader, other = c.ready()
	x.goesOn("it restarts")

	leader.failover.Stop(syscall.SIGKILL)
	c.awaitHolding(other, true)
	x.goesOn("qmesh failover is killed")
	x.stop()
}

// isolate takes a box off the switch until it has the shared address too. One that has stood still for a second
// meanwhile may have been moved, and rightly takes nothing. If it says so, it is shown its LAN again first.
func (c *clinic) isolate(b *box) (undo func()) {
	c.t.Helper()
	port, doubts := c.switchPort(b), rig.Warns("no partner has proved that this machine is on the clinic's LAN")
	cut := func() { c.site.LAN.Run("ip", "link", "set", port, "nomaster") }
	undo = func() { c.site.LAN.Run("ip", "link", "set", port, "master", "bridge0") }
	cut()
	ns.Eventually(c.t, "the shared address", func() error {
		if b.holds() {
			return nil
		}
		if doubts(b.Status()) {
			undo()
			c.ready()
			cut()
		}
		return fmt.Errorf("%s does not have it", b.Name)
	})
	return undo
}

func TestOneLeadsWhereVRRPIsDroppedAndBothDoNoHarm(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	west := rig.NewNATSite(t, c.Mesh, "")
	c.join(west, "west", shared, "--network", "west")
	c.Change("route", "add", "west", subnet)
	c.Change("rules", "add", "west", "network:hq -> "+subnet+" any")
	c.strays["reached the other clinic's scanner"] = rig.Counter(machine(t, west, "other", scannerAt), "input", "ip daddr "+scannerAt)
	_, idle := c.ready()
	rejoin := c.isolate(idle)
	meanwhile := rig.StartTransfer(t, c.records.Host, c.unique+":104")
	rejoin()
	c.ready()
	if meanwhile.Advances(t); meanwhile.Stop() != nil {
		t.Error("the return of the box that stood by ended a connection")
	}
	x := c.startTraffic()

	for _, b := range []*box{c.first, c.spare} {
		b.Run("nft", "table ip deaf { chain c { type filter hook input priority 0; ip protocol vrrp drop; }; }")
	}
	leader, other := c.ready()
	replug := unplug(leader)
	c.awaitHolding(other, true)
	c.awaitHolding(leader, true)
	x.goesOn("both have the address")
	replug()
	_, other = c.ready()
	c.awaitHolding(other, false)
	x.goesOn("they meet, with no VRRP")
	x.stop()
}

func TestARemovedGatewayYieldsWithNoUplinkAndItsReplacementStandsBy(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	if leader, _ := c.ready(); leader != c.first {
		c.spare.failover.Stop(syscall.SIGTERM)
		c.awaitHolding(c.first, true)
		c.supervise(c.spare)
		c.ready()
	}
	x := c.startTraffic()
	direct := rig.StartTransfer(t, c.laptop.Host, scannerAt+":104")

	reconnect := rig.Firewall(c.site.Router, "forward", "drop")
	c.Forget(c.first.Device)
	c.laptop.Qmesh("remove", "first", "--yes", "--key", c.Admins[0])
	c.awaitHolding(c.spare, true)
	c.awaitHolding(c.first, false)
	local := &x.pings[2]
	local.Advances(t)
	t.Logf("pause: the gateway is removed with no uplink: %s: %v", local.name, local.longestPause())
	rig.Resolves(t, c.laptop.Host, c.unique, "@10.52.0.1", "192-168-1-50.east.qmesh.internal")

	reconnect()
	c.spare.Await("its promotion", func(s api.Status) bool { return s.Pair.Gateway == "spare" })
	c.Settle()
	x.goesOn("the uplink returns")
	if now := c.uniqueBehind("spare"); now != c.unique {
		t.Errorf("the scanner's unique address went from %s to %s", c.unique, now)
	}
	rig.MustNotEcho(t, c.first.Host, "tcp", c.records.Addr+":104")

	removed := c.first
	removed.Await("its links to end", func(s api.Status) bool { return len(s.Links) == 0 })
	c.first = &box{Device: c.join(c.site, "third", "192.168.1.5", "--replace", "first")}
	c.supervise(c.first)
	c.ready()
	rig.WantText(t, c.Gateway.Qmesh("devices"), "standby for spare", "shared address "+shared)
	rig.WantText(t, c.Gateway.Qmesh("phone", "show", "phone"), "Endpoint = "+shared+":41820")
	c.awaitMirror(x)
	replug := unplug(c.spare)
	c.awaitHolding(c.first, true)
	c.awaitHolding(removed, false)
	x.goesOn("the new gateway dies beside the removed one")
	replug()
	c.awaitMirror(x)

	leader, other := c.ready()
	c.Forget(leader.Device)
	c.Change("remove", leader.Name)
	c.awaitHolding(other, true)
	c.awaitHolding(leader, false)
	x.goesOn("the leader is removed")
	x.stop()
	if direct.Advances(t); direct.Stop() != nil {
		t.Error("the laptop's connection on the LAN ended")
	}
}

// Only the standby comes back from a power cut, with the uplink down. The laptop must find the LAN proved by it.
func TestAStandbyStartsAlone(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	c.spare.Shell("until grep home state/pair; do sleep 0.05; done")
	rig.Firewall(c.site.Router, "forward", "drop")
	unplug(c.first)
	c.spare.failover.Stop(syscall.SIGTERM)
	c.spare.Daemon.Stop(syscall.SIGTERM)
	c.laptop.Shell("ip link set eth1 down; ip link set eth1 up; ip route replace default via 192.168.1.1")
	rig.RoutedToMesh(t, c.laptop.Host, scannerAt)

	c.spare.Up()
	c.supervise(c.spare)
	c.awaitHolding(c.spare, true)
	rig.StartPing(t, c.phone, c.laptop.Addr)
	c.laptop.Shell("until ip route get " + scannerAt + " ipproto tcp dport 104 | grep eth1; do sleep 0.05; done")
}

// The scanner's ARP cache goes on naming a standby that has been withdrawn.
func TestAWithdrawnStandbyPassesNothingOnInTheClear(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	c.scanner.Shell("ip route replace 10.52.0.0/14 via 192.168.1.4")
	c.scanner.Start("ping", "-i0.02", c.records.Addr)
	rig.WantText(t, c.Prompt("route", "remove", "spare", subnet), "spare no longer stands by for first")
	c.spare.Await("the pair to end", func(s api.Status) bool { return s.Pair == nil })
	c.spare.Shell("while grep served state/fence; do sleep 0.05; done")
	sent := rig.Counter(c.scanner, "output", "ip daddr "+c.records.Addr)
	ns.Eventually(t, "the scanner's packets", func() error {
		if leaked := c.strays["left the clinic in the clear"](); leaked > 0 {
			t.Fatalf("%d packets left the clinic in the clear", leaked)
		}
		if n := sent(); n < 20 {
			return fmt.Errorf("%d have been sent", n)
		}
		return nil
	})
}

// keepalived logs before it takes an address. A full pipe stands for a busy disk or a stalled journald.
func TestAStandbyTakesOverThoughItsLogIsStuck(t *testing.T) {
	t.Parallel()
	c := newClinic(t)
	leader, other := c.ready()
	other.failover.Stop(syscall.SIGTERM)
	stuck := other.Start("TMPDIR=/run", "sh", "-c", `mkfifo /run/log; exec 3<>/run/log; dd if=/dev/zero of=/run/log oflag=nonblock; exec "$0" failover --state state >&3 2>&3`, c.program)
	unplug(leader)
	c.awaitHolding(other, true)
	stuck.Stop(syscall.SIGKILL)
	c.awaitHolding(other, false)
}
