package guards

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestAKilledUserspaceDaemonRepeatsAResetThatIsLost(t *testing.T) {
	t.Parallel()
	m, laptop, server, reader := readerOfUserspace(t)
	server.Daemon.Stop(syscall.SIGKILL)
	rig.Firewall(laptop.Host, "input", "tcp sport 105 quota until 170 bytes drop") // two rounds of prompts
	server.Up(exposing...)
	m.Settle()
	mustBeReset(t, reader)
}

// readerOfUserspace returns the end of an idle connection to a userspace daemon that has noted it.
func readerOfUserspace(t *testing.T) (m *ns.Mesh, laptop, server *ns.Device, reader net.Conn) {
	ns.Need(t, "nft")
	m = ns.NewMesh(t, 1)
	laptop, server = m.Join("laptop", "clinic"), m.Join("server", "clinic", exposing...)
	reader = rig.SilentPair(t, laptop.Host, server.Host, server.Addr)[0]
	server.Shell("until [ $(wc -c <state/connections) -ge 58 ]; do sleep 0.02; done")
	return m, laptop, server, reader
}

var exposing = []string{"--userspace", "--expose", "tcp/105=127.0.0.1:105"}

// A pipe stands for a slow disk, so that the last notes are taken after the resets have passed the gate.
func TestAResetThatIsLostAsAUserspaceDaemonStopsIsSentWhenItIsBack(t *testing.T) {
	t.Parallel()
	m, laptop, server, reader := readerOfUserspace(t)
	server.Shell("mv state/connections notes; mkfifo pipe; ln pipe state/connections")
	rig.SilentPair(t, laptop.Host, server.Host, server.Addr)
	server.Shell("nft 'table ip loss { chain out { type filter hook output priority 0; oif eth0 drop; }; }'")
	server.Shell(fmt.Sprintf("kill %d; sleep 0.3; mv notes state/connections; timeout 1 cat pipe >/dev/null || true", server.Daemon.PID))
	server.Daemon.Stop(syscall.SIGTERM)
	server.Shell("nft delete table ip loss")
	server.Up(exposing...)
	m.Settle()
	mustBeReset(t, reader)
}

func TestAReaderWhoseOwnGateHasNoNoteIsAborted(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop := m.Join("laptop", "clinic")
	box, _ := routedBox(t, m.Gateway, "box")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	download, eitherMayOpen := rig.SilentPair(t, laptop.Host, box, "192.168.1.9"), rig.SilentPair(t, laptop.Host, m.Gateway.Host, m.Gateway.Addr)
	laptop.Daemon.Stop(syscall.SIGTERM)
	laptop.Shell("rm state/connections") // as after an upgrade from the third release
	laptop.Up()
	m.Settle()
	awaitGreeter(t, laptop.Host, "192.168.1.9:104", "box")
	for _, server := range []net.Conn{download[1], eitherMayOpen[1]} {
		_, _ = server.Write([]byte{0})
	}
	mustBeReset(t, download[:]...)
	if _, err := eitherMayOpen[0].Read(make([]byte, 1)); err != nil {
		t.Errorf("a connection that needs no note reads %v", err)
	}
}

func TestARoutedMachineThatOnlyReadsIsResetByTheNextGateway(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	laptop, old := m.Join("laptop", "clinic"), m.Join("old", "clinic")
	box, lan := routedBox(t, old, "box")
	rig.Firewall(box, "input", "ct state invalid drop")
	m.Change("route", "add", "old", "192.168.1.0/24")
	upload := rig.SilentPair(t, laptop.Host, box, "192.168.1.9")
	m.Forget(old)
	old.Daemon.Stop(syscall.SIGKILL)
	old.Shell("ip link del eth1")
	next := m.NewDevice("next")
	next.Plug(lan, "192.168.1.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	box.Shell("ip neigh flush all")
	request := next.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", "next")
	next.Up()
	m.Change("add", request, "--replace", "old")
	mustBeReset(t, upload[:]...)
}

func TestAGatewayThatExpiresWhileItIsDownResetsItsRoutedMachines(t *testing.T) {
	t.Parallel()
	expireAroundARestart(t, true)
}

func TestAGatewayThatExpiresAfterARestartResetsItsRoutedMachines(t *testing.T) {
	t.Parallel()
	expireAroundARestart(t, false)
}

func expireAroundARestart(t *testing.T, whileDown bool) {
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	branch := m.Join("branch", "clinic")
	box, _ := routedBox(t, branch, "box")
	rig.Firewall(box, "input", "ct state invalid drop")
	m.Change("route", "add", "branch", "192.168.1.0/24")
	ends := rig.SilentPair(t, m.Gateway.Host, box, "192.168.1.9")
	end := time.Now().Add(10 * time.Second).Truncate(time.Second)
	m.Change("edit", "branch", "--expires", end.Format(time.RFC3339))
	if branch.Daemon.Stop(syscall.SIGTERM); whileDown {
		time.Sleep(time.Until(end))
	}
	branch.Up()
	time.Sleep(time.Until(end))
	mustBeReset(t, ends[:]...)
}
