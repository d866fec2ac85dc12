package guards

import (
	"os"
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

// Another clinic has had the same numbers. While the laptop is off, its clinic's former gateway joins that one and leaves it again.
func TestALentGatewayMisleadsNoLaptopThatWasOff(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	const subnet, box = "192.168.1.0/24", "192.168.1.9:104"
	m := ns.NewMesh(t, 1)
	old, heir, laptop := m.Join("old", "east"), m.Join("heir", "east"), m.Join("laptop", "east")
	m.Join("far", "west")
	routedBox(t, old, "box")
	router := m.NewHost("router")
	impostor(t, router)
	laptop.Shell("ip route add default via 10.0.0.6")
	clear := rig.Counter(router, "prerouting", "ip daddr 192.168.1.9")
	m.Change("route", "add", "far", subnet)
	m.Change("route", "add", "old", subnet)
	awaitGreeter(t, laptop.Host, box, "box")
	whileOff := func(changes ...[]string) {
		laptop.Daemon.Stop(os.Interrupt)
		m.Forget(laptop)
		for _, args := range append(changes, []string{"edit", "old", "--join", "west"}, []string{"edit", "old", "--leave", "west"}) {
			m.Change(args...)
		}
		laptop.Up()
		m.Devices = append(m.Devices, laptop)
		m.Settle()
	}

	whileOff([]string{"edit", old.Name, heir.Name, "--leave", "east", "--join", "imaging"}, []string{"route", "add", heir.Name, subnet})
	m.Change("edit", "laptop", "--tag", "back") // by which time it has applied what it missed
	mustBeRefused(t, laptop.Host, box)
	if clear() != 0 {
		t.Errorf("%d packets for the moved subnet left in the clear", clear())
	}

	whileOff([]string{"edit", old.Name, heir.Name, "--leave", "imaging", "--join", "north"}, []string{"route", "remove", heir.Name, subnet, "--release"})
	awaitGreeter(t, laptop.Host, box, "router")
}
