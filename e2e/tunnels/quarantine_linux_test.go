package tunnels

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

func TestAStockPhoneIsSuspendedAndReleased(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping", "nft", "wireguard-go", "wg", "wg-quick")
	m := ns.NewMesh(t, 3)
	archive := m.Join("archive", "clinic")
	archive.Echo(":80")
	phone, phoneAddr := stockPhone(t, m, "phone")
	tablet, _ := stockPhone(t, m, "tablet")
	m.Change("set", "quarantine", "1", "--tag", "reception")
	rig.MustEcho(t, phone, "tcp", archive.Addr+":80", 1000)

	accepted := rig.Counter(archive.Host, "input", "ip saddr "+phoneAddr)
	theft, pings := rig.StartTransfer(t, phone, archive.Addr+":80"), rig.StartPing(t, tablet, archive.Addr)
	rig.StartPing(t, phone, archive.Addr)
	id := m.Sign(0, "remove", "phone")
	archive.Await("the suspension", func(s api.Status) bool { return len(s.Quarantined) == 1 })
	before := accepted()
	theft.Stalls(t)
	if _, err := phone.Try("ping", "-c1", "-W1", m.Gateway.Addr); err == nil || accepted() != before {
		t.Errorf("the suspended phone reached its gateway, or got %d packets through", accepted()-before)
	}

	m.Sign(0, "reject", id)
	archive.Await("the release", func(s api.Status) bool { return len(s.Quarantined) == 0 })
	rig.MustEcho(t, phone, "tcp", archive.Addr+":80", 1000)
	pings.LostNothing(t)
}

func TestAPhoneThatIsReleasedWhileItsGatewayIsDownHearsOfItsEndedConnection(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping", "nft", "wireguard-go", "wg", "wg-quick")
	m := ns.NewMesh(t, 3)
	archive := m.Join("archive", "clinic")
	phone, _ := stockPhone(t, m, "phone")
	m.Change("set", "quarantine", "1", "--tag", "reception")
	ends := rig.SilentPair(t, phone, archive.Host, archive.Addr)
	ended := func(end net.Conn) {
		t.Helper()
		_ = end.SetReadDeadline(time.Now().Add(30 * time.Second))
		if _, err := end.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%s still waits", end.LocalAddr())
		}
	}

	id := m.Sign(0, "remove", "phone")
	ended(ends[1])
	m.Gateway.Daemon.Stop(os.Interrupt)
	archive.Qmesh("reject", id, "--yes", "--key", m.Admins[0])
	m.Gateway.Up()
	archive.Await("the release", func(s api.Status) bool { return len(s.Quarantined) == 0 })
	ended(ends[0])
}
