package e2e

import (
	"net"
	"syscall"
	"testing"

	ns "qmesh/internal/proof/netnstest"
)

func TestAKilledUserspaceDaemonRepeatsAResetThatIsLost(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	options := []string{"--userspace", "--expose", "tcp/105=127.0.0.1:105"}
	laptop, server := m.Join("laptop", "clinic"), m.Join("server", "clinic", options...)
	reader := idlePair(t, laptop.Host, server.Host, server.Addr)[0]
	_ = reader.(*net.TCPConn).SetKeepAlive(false) // or it would not be idle
	server.Shell("until [ $(wc -c <state/connections) -ge 58 ]; do sleep 0.02; done")
	server.Daemon.Stop(syscall.SIGKILL)
	firewall(laptop.Host, "input", "tcp sport 105 quota until 170 bytes drop") // two rounds of prompts
	server.Up(options...)
	m.Settle()
	mustBeReset(t, reader)
}
