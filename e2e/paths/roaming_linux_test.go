package paths

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// quietConnection returns both ends of a TCP connection that sends no keepalives.
func quietConnection(t *testing.T, from, to *ns.Device) (near, far net.Conn) {
	t.Helper()
	config := net.ListenConfig{KeepAlive: -1}
	listener, err := ns.Inside(to.Host, func() (net.Listener, error) { return config.Listen(t.Context(), "tcp4", ":0") })
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	// Each takes a fresh port, since another test's fork can keep a closed listener bound for a moment.
	address := fmt.Sprintf("%s:%d", to.Addr, listener.Addr().(*net.TCPAddr).Port)
	if near, err = from.Dial("tcp", address, 30*time.Second); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	if err := near.(*net.TCPConn).SetKeepAlive(false); err != nil {
		t.Fatal(err)
	}
	if far, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { far.Close() })
	return near, far
}

// With QMESH_LONG set, the phone idles for long enough that WireGuard has dropped its keys.
func TestKernelIdleConnectionsSurviveAChangeOfAddress(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	idle := 40 * time.Second
	if os.Getenv("QMESH_LONG") != "" {
		idle = 10 * time.Minute
	}
	m := ns.NewMesh(t, 1)
	phone := rig.NewNATSite(t, m, "fully-random").Join("phone")
	direct, relayed := m.Join("direct", "clinic"), rig.NewNATSite(t, m, "fully-random").Join("relayed")
	caller, called := quietConnection(t, phone, m.Gateway)
	pairs := map[string][2]net.Conn{"to the gateway": {caller, called}}
	for _, peer := range []*ns.Device{direct, relayed} {
		caller, called = quietConnection(t, peer, phone)
		pairs["from "+peer.Name] = [2]net.Conn{caller, called}
	}
	time.Sleep(idle)
	phone.Shell("ip addr flush dev eth1; ip addr add 192.168.1.77/24 dev eth1; ip route add default via 192.168.1.1")
	for name, ends := range pairs {
		go io.Copy(ends[1], ends[1]) //nolint:errcheck // it ends with the connection
		began := time.Now()
		if err := rig.RoundTrip(ends[0], 1000, 3*time.Second); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		t.Log(name, "took", time.Since(began))
	}
}
