package guards

import (
	"errors"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// containerHost is a member with a container, whose port 105 is published.
func containerHost(t *testing.T, m *ns.Mesh) (host *ns.Device, guest *ns.Host) {
	ns.Need(t, "nft")
	host = m.Join("host", "clinic")
	guest = container(t, host.Host)
	host.Shell("nft 'table ip nat { chain pre { type nat hook prerouting priority -100; iifname != docker0 tcp dport 105 dnat to 172.17.0.2; }; }'")
	greet(t, m.Gateway.Host, ":104")
	awaitGreeter(t, guest, m.Gateway.Addr+":104", "gateway")
	return host, guest
}

func TestARemovalEndsAContainersConnections(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	host, guest := containerHost(t, m)
	thief := m.Join("thief", "clinic")
	silentSinceRestart := rig.SilentPair(t, thief.Host, guest, host.Addr)
	host.Daemon.Stop(syscall.SIGTERM)
	host.Up()
	m.Settle()
	awaitGreeter(t, guest, m.Gateway.Addr+":104", "gateway")
	called, calling := rig.SilentPair(t, thief.Host, guest, host.Addr), rig.SilentPair(t, guest, thief.Host, thief.Addr)
	own, others := rig.IdlePairAt(t, thief.Host, host.Host, host.Addr, ":106"), rig.SilentPair(t, m.Gateway.Host, guest, host.Addr)
	forged := rig.Counter(host.Host, "input", "ip saddr "+thief.Addr+" tcp flags rst")
	m.Forget(thief)
	m.Change("remove", "thief")
	if mustBeReset(t, silentSinceRestart[1], called[1], calling[0], own[1]); forged() != 0 {
		t.Error("the host itself got a reset in the thief's name")
	}
	mustCarry(t, others)
}

func TestARemovalThatIsOnDiskAtTheStartEndsItsConnections(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	host, guest := containerHost(t, m)
	thief := m.Join("thief", "clinic")
	called, own := rig.SilentPair(t, thief.Host, guest, host.Addr), rig.IdlePairAt(t, thief.Host, host.Host, host.Addr, ":106")
	host.Daemon.Stop(syscall.SIGTERM)
	m.Forget(host)
	m.Forget(thief)
	m.Change("remove", "thief")
	log := filepath.Join(host.Dir, "log")
	m.Gateway.Qmesh("export", log)
	host.Qmesh("import", log)
	host.Up()
	host.Await("a lease", func(s api.Status) bool { return s.Lease == "valid" })
	mustBeReset(t, called[1], own[1])
}

func TestAContainersConnectionOutlivesDocking(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	host, guest := containerHost(t, m)
	box, lan := routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	session := rig.SilentPair(t, guest, box, "192.168.1.9")
	host.Plug(lan, "192.168.1.20/24").Shell("echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
	awaitFenced(host, "proofs")
	mustCarry(t, [2]net.Conn{session[1], session[0]})
	mustCarry(t, session)
	direct := rig.Counter(box, "input", "ip saddr 192.168.1.20 tcp dport 104")
	if awaitGreeter(t, guest, "192.168.1.9:104", "box"); direct() == 0 {
		t.Error("a new connection does not use the LAN")
	}
	ns.NewHost(t, "rebooted").Run("nft", "-f", host.Write("saved", host.Run("nft", "list", "ruleset")+"\n"))
}

func TestAContainersConnectionOutlivesARestart(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	host, guest := containerHost(t, m)
	host.Shell("nft 'insert rule ip nat post ip saddr 172.17.0.0/16 masquerade fully-random'") // so that the lent port is not the container's own
	feed := rig.SilentPair(t, guest, m.Gateway.Host, m.Gateway.Addr)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		host.Daemon.Stop(signal)
		watch := startWatch(t, host)
		host.Up()
		m.Settle()
		awaitGreeter(t, guest, m.Gateway.Addr+":104", "gateway")
		mustCarry(t, feed)
		mustCarry(t, [2]net.Conn{feed[1], feed[0]})
		watch.Stop(signal)
	}
	ns.Eventually(t, "the connections that have ended to be forgotten", func() error {
		if kept := host.Run("nft", "list", "map", "ip", "nat-qmesh", "lent"); strings.Contains(kept, ". 104 .") || !strings.Contains(kept, ". 105 .") {
			return errors.New(kept)
		}
		return nil
	})
}

func TestAContainerCallsItsHostsMeshAddressAndGainsNothingByIt(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	host, guest := containerHost(t, m)
	greet(t, host.Host, ":104")
	greet(t, host.Host, host.Addr+":106") // as a service that trusts its callers' addresses does
	awaitGreeter(t, guest, host.Addr+":104", "host")
	awaitGreeter(t, m.Gateway.Host, host.Addr+":106", "host")
	awaitGreeter(t, host.Host, host.Addr+":106", "host")
	mustBeRefused(t, guest, host.Addr+":106")
	host.Shell("nft 'table ip raw { chain pre { type filter hook prerouting priority -300; iifname docker0 notrack; }; }'")
	answers := rig.Counter(host.Host, "output", "tcp sport 106 ip daddr 172.17.0.2")
	if got := greeter(guest, host.Addr+":106"); answers() != 0 {
		t.Errorf("a packet that NAT passed over reached the mesh address, and got %s", got)
	}
}

// mustCarry sends a byte from the end that was called.
func mustCarry(t *testing.T, ends [2]net.Conn) {
	t.Helper()
	_, _ = ends[1].Write([]byte{0})
	_ = ends[0].SetReadDeadline(time.Now().Add(30 * time.Second))
	if _, err := ends[0].Read(make([]byte, 1)); err != nil {
		t.Errorf("%s reads %v", ends[0].LocalAddr(), err)
	}
}
