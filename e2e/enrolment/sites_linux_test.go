package enrolment

import (
	"os"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// Only the hub with port 443 is in the laptops' reach. It dies once they have asked and been switched off.
func TestKernelRequestsFromASiteThatPassesOnlyTCP443(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	door := m.NewDevice("door")
	request := door.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", "door", "--endpoint", "10.0.0.2:41820", "--endpoint", "tcp://10.0.0.2:443")
	door.Up()
	m.Change("add", request, "--network", "clinic")
	m.Change("voucher", "add", "door")
	m.Change("hub", "add", "--all")

	hotel := rig.NewNATSite(t, m, "")
	hotel.Router.Run("nft", "table ip hotel { chain c { type filter hook forward priority 0; policy drop; tcp dport 443 accept; tcp sport 443 accept; }; }")
	desk := hotel.Join("desk") // an admin's computer is at the site too
	inventory := desk.Write("inventory.csv", "name,network\nearly,clinic\nlate,clinic\n")
	invitation := desk.Qmesh("invite", "--csv", inventory)
	codes := strings.Fields(desk.Shell("tail -2 " + inventory + " | cut -d, -f3"))

	early, late := m.NewDevice("early"), m.NewDevice("late")
	m.Forget(early)
	m.Forget(late)
	early.Plug(hotel.LAN, "192.168.1.20/24").Shell("ip link del eth0; ip route add default via 192.168.1.1")
	rig.WantText(t, early.Qmesh("join", invitation, "--code", codes[0], "--json"), `"hubs":{"held":2,"hubs":2,`)

	late.Shell("ip link del eth0")
	rig.WantText(t, late.Qmesh("join", invitation, "--code", codes[1], "--json"), `"hubs":{"held":0,`)
	late.Up()
	late.Plug(hotel.LAN, "192.168.1.21/24").Shell("ip route add default via 192.168.1.1")
	late.Await("both hubs to hold its request", func(s api.Status) bool { return s.Request != nil && s.Request.Held == 2 })
	late.Daemon.Stop(os.Interrupt)

	door.Daemon.Stop(os.Kill)
	m.Sign(0, "add", "--csv", inventory, "--waiting")
	door.Up()
	for _, d := range []*ns.Device{early, late} {
		d.Up()
		d.Await("a lease under its row's name", func(s api.Status) bool { return s.Name == d.Name && rig.LeaseValid(s) })
	}
}
