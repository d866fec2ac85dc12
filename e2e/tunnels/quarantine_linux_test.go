package tunnels

import (
	"testing"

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
