package e2e

import (
	"testing"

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
	mustEcho(t, phone, "tcp", archive.Addr+":80", 1000)

	accepted := counter(archive.Host, "input", "ip saddr "+phoneAddr)
	theft, pings := startTransfer(t, phone, archive.Addr+":80"), startPing(t, tablet, archive.Addr)
	startPing(t, phone, archive.Addr)
	id := m.Sign(0, "remove", "phone")
	archive.Await("the suspension", func(s api.Status) bool { return len(s.Quarantined) == 1 })
	before := accepted()
	theft.stalls(t)
	if _, err := phone.Try("ping", "-c1", "-W1", m.Gateway.Addr); err == nil || accepted() != before {
		t.Errorf("the suspended phone reached its gateway, or got %d packets through", accepted()-before)
	}

	m.Sign(0, "reject", id)
	archive.Await("the release", func(s api.Status) bool { return len(s.Quarantined) == 0 })
	mustEcho(t, phone, "tcp", archive.Addr+":80", 1000)
	pings.lostNothing(t)
}
