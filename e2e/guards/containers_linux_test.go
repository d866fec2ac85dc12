package guards

import (
	"net"
	"path/filepath"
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

// This shows an open bug. A container's packet gets the mesh address only after routing, so it follows the proved link.
func TestKnownDockingResetsAContainersConnection(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	host, guest := containerHost(t, m)
	box, lan := routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	session := rig.SilentPair(t, guest, box, "192.168.1.9")
	host.Plug(lan, "192.168.1.20/24")
	awaitFenced(host, "proofs")
	_, _ = session[0].Write([]byte{0})
	mustBeReset(t, session[0]) // or it is fixed
}

// This shows an open bug. The kernel forgets what it has masqueraded to an interface when that goes.
func TestKnownARestartResetsAContainersConnection(t *testing.T) {
	t.Parallel()
	m := ns.NewMesh(t, 1)
	host, guest := containerHost(t, m)
	feed := rig.SilentPair(t, guest, m.Gateway.Host, m.Gateway.Addr)
	host.Daemon.Stop(syscall.SIGTERM)
	host.Up()
	m.Settle()
	awaitGreeter(t, guest, m.Gateway.Addr+":104", "gateway")
	_, _ = feed[1].Write([]byte{0})
	mustBeReset(t, feed[1]) // or it is fixed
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
