package guards

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// greet answers each TCP connection with the host's name, so that a client can tell whom it has reached.
func greet(t *testing.T, h *ns.Host, address string) {
	l, err := ns.Inside(h, func() (net.Listener, error) { return net.Listen("tcp4", address) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			_, _ = io.WriteString(c, h.Name)
			c.Close()
		}
	}()
}

const (
	aRefusal = "a refusal"
	silence  = "silence"
)

// greeter returns who answers. A refusal comes before TCP's first retransmission would.
func greeter(from *ns.Host, address string) string {
	c, err := from.Dial("tcp", address, 900*time.Millisecond)
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
		return silence
	} else if err != nil {
		return aRefusal
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(5 * time.Second))
	name, _ := io.ReadAll(c)
	return string(name)
}

// awaitGreeter fails at once if any other machine answers meanwhile.
func awaitGreeter(t *testing.T, from *ns.Host, address, want string) {
	t.Helper()
	ns.Eventually(t, fmt.Sprint(from.Name, " to get ", want, " at ", address), func() error {
		got := greeter(from, address)
		if got == want {
			return nil
		}
		if got != aRefusal && got != silence && got != "" && want != aRefusal {
			t.Fatalf("at %s %s reached %s, want %s", address, from.Name, got, want)
		}
		return errors.New(got)
	})
}

func mustBeRefused(t *testing.T, from *ns.Host, address string) {
	t.Helper()
	if got := greeter(from, address); got != aRefusal {
		t.Errorf("at %s %s got %s, want a refusal at once", address, from.Name, got)
	}
}

// routedBox wires a machine, 192.168.1.9, to a gateway, and returns that LAN's switch.
func routedBox(t *testing.T, gateway *ns.Device, name string) (box, lan *ns.Host) {
	lan = ns.NewSwitch(t)
	gateway.Plug(lan, "192.168.1.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	box = ns.NewHost(t, name).Plug(lan, "192.168.1.9/24")
	box.Shell("ip route add default via 192.168.1.1")
	greet(t, box, ":104")
	return box, lan
}

// impostor answers for every mesh address and for the routed subnet, as a hostile router can.
func impostor(t *testing.T, h *ns.Host) {
	h.Shell("ip route add local 10.52.0.0/24 dev lo; ip route add local 192.168.1.0/24 dev lo")
	greet(t, h, ":104")
}

// reboot leaves the kernel with nothing of qmesh's.
func reboot(d *ns.Device) {
	d.Daemon.Stop(os.Kill)
	d.Shell("ip rule flush proto 113; ip route flush table all proto 113; nft flush ruleset")
}

// whilePaused lets a flush finish. ip gives up half-way if a repair replaces a rule that it has listed.
func whilePaused(p *ns.Process, script string) string {
	return fmt.Sprintf("kill -STOP %d; until grep -q stopped /proc/%[1]d/status; do :; done; %s; kill -CONT %[1]d", p.PID, script)
}

// bootCommand is the arguments that a unit of the package gives qmesh.
func bootCommand(t *testing.T, unit string) []string {
	return strings.Fields(rig.Shell(t, "../..", `sed -n 's#^ExecStart=/usr/bin/qmesh\(.*\)/var/lib/qmesh#\1state#p' packaging/deb/`+unit))
}

func TestMembersStayReachableWhateverTheLANSets(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	archive, laptop, router := m.Join("archive", "clinic"), m.Join("laptop", "clinic"), m.NewHost("router")
	greet(t, archive.Host, ":104")
	greet(t, laptop.Host, ":104")
	impostor(t, router)
	router.Shell("ip addr add 10.0.0.44/24 dev eth0")
	clear := rig.Counter(router, "prerouting", "ip daddr 10.52.0.0/14")
	laptop.Shell("ip route add default via 10.0.0.4; ip route add default via 10.0.0.4 table 52; ip route add 10.0.0.0/24 dev eth0 table 52")
	for _, c := range []struct{ do, undo, want string }{
		{"route add ARCHIVE/32 via 10.0.0.4 proto dhcp metric 100", "route del ARCHIVE/32", "archive"},
		{"route add 10.52.0.0/24 nexthop via 10.0.0.4 nexthop via 10.0.0.44", "route del 10.52.0.0/24", "archive"},
		{"route add 8.0.0.0/8 via ARCHIVE dev eth0 onlink", "route del 8.0.0.0/8", "archive"},
		{"addr add 10.52.0.200/24 dev eth0", "addr del 10.52.0.200/24 dev eth0", "archive"},
		{"rule add priority 5270 lookup 52", "rule del lookup 52", "archive"},
		{"rule add lookup 52", "rule del lookup 52", "archive"},
		{"rule add priority 1 lookup 52", "rule del lookup 52", "archive"},
		{"rule flush proto 113", "rule", "archive"},
		{"route flush table all proto 113", "route", "archive"},
		{"rule add priority 0 lookup 52", "rule del lookup 52", aRefusal},
		{"addr add ARCHIVE/32 dev eth0", "addr del ARCHIVE/32 dev eth0", aRefusal},
		{"addr add SELF/32 dev eth0", "addr del SELF/32 dev eth0", aRefusal},
	} {
		t.Log(c.do)
		fill := strings.NewReplacer("ARCHIVE", archive.Addr, "SELF", laptop.Addr).Replace
		if do := "ip " + fill(c.do); strings.Contains(do, "flush") {
			laptop.Shell(whilePaused(laptop.Daemon, do))
		} else {
			laptop.Shell(do)
		}
		if c.want == aRefusal {
			laptop.Await("a warning", func(s api.Status) bool { return rig.HasWarning(s, "priority 0") || rig.HasWarning(s, "clashes with") })
		}
		awaitGreeter(t, laptop.Host, archive.Addr+":104", c.want)
		laptop.Shell("ip " + fill(c.undo))
		awaitGreeter(t, laptop.Host, archive.Addr+":104", "archive")
	}
	if clear() != 0 {
		t.Errorf("%d packets left in the clear", clear())
	}
}

func TestTheGuardsStandFromBootUntilTheyAreRemoved(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, router := m.Join("laptop", "clinic"), m.NewHost("router")
	routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	impostor(t, router)
	laptop.Shell("ip route add default via 10.0.0.3; until grep -q 192.168.1.0 state/fence; do sleep 0.05; done")
	closed := func(when string) {
		t.Helper()
		t.Log(when)
		mustBeRefused(t, laptop.Host, m.Gateway.Addr+":104")
		mustBeRefused(t, laptop.Host, "192.168.1.9:104")
	}
	m.Gateway.Daemon.Stop(os.Kill)
	reboot(laptop)
	awaitGreeter(t, laptop.Host, m.Gateway.Addr+":104", "router")
	laptop.Qmesh(bootCommand(t, "qmesh-guard.service")...)
	closed("at boot")

	reboot(laptop)
	laptop.Shell("mv state/state.db state/old.db")
	laptop.Up()
	closed("with no log")
	laptop.Daemon.Stop(syscall.SIGTERM)
	closed("stopped")

	watch := startWatch(t, laptop)
	laptop.Shell(whilePaused(watch, "nft flush ruleset; ip rule flush proto 113; ip route flush table all proto 113"))
	closed("stopped, and both guards flushed")
	m.Gateway.Up()
	laptop.Up()
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")

	if _, err := laptop.TryQmesh("guard", "--remove"); err == nil {
		t.Error("the guards were removed under a running daemon")
	}
	prerm, _ := filepath.Abs("../../packaging/deb/prerm")
	path := laptop.Shell(fmt.Sprintf("echo PATH=$(dirname $(readlink /proc/%d/exe)):$PATH", watch.PID))
	watch.Stop(syscall.SIGTERM)
	laptop.Daemon.Stop(syscall.SIGTERM)
	laptop.Run(path, prerm, "upgrade")
	closed("during an upgrade")
	laptop.Run(path, prerm, "remove")
	if left := laptop.Shell("ip rule; ip route show table all; nft list ruleset; ip link"); strings.Contains(left, "proto 113") || strings.Contains(left, "qmesh") {
		t.Errorf("traces remain:\n%s", left)
	}
	awaitGreeter(t, laptop.Host, m.Gateway.Addr+":104", "router")
}

func TestARemovedDeviceKeepsItsFence(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	laptop, router := m.Join("laptop", "clinic"), m.NewHost("router")
	impostor(t, router)
	laptop.Shell("ip route add default via 10.0.0.3")
	m.Forget(laptop)
	m.Change("remove", "laptop")
	m.Gateway.Qmesh("export", laptop.Dir+"/log") // nobody tells it otherwise
	laptop.Qmesh("import", "log")
	laptop.Await("its removal", func(s api.Status) bool { return s.Removed })
	laptop.Daemon.Stop(syscall.SIGTERM)
	laptop.Up()
	mustBeRefused(t, laptop.Host, m.Gateway.Addr+":104")
}
