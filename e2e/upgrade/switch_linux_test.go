package upgrade

import (
	"os"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/proof/builds"
	ns "qmesh/internal/proof/netnstest"
)

// One laptop is off from before the upgrade until after the switch. Meanwhile one of the subnets that it knew is released,
// and another moves in a way that format 5 cannot tell from a release.
func TestTheSwitchKeepsRoutedTransfersAndGuardsWhatMoved(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	const kept, moved, released = "192.168.1.0/24", "192.168.2.0/24", "192.168.3.0/24"
	old, current := builds.Sixth.Build(t, "qmesh"), ns.Build(t, "qmesh/cmd/qmesh")
	m := ns.NewMeshOf(t, old, 1)
	on, off, heir, wiring := m.Join("on", "clinic"), m.Join("off", "clinic"), m.Join("heir", "clinic"), ns.NewSwitch(t)
	m.Gateway.Plug(wiring, "192.168.1.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	scanner := ns.NewHost(t, "scanner").Plug(wiring, "192.168.1.9/24")
	scanner.Shell("ip route add default via 192.168.1.1")
	scanner.Echo(":104")
	m.Change("route", "add", "gateway", kept, moved, released)
	for _, d := range []*ns.Device{on, off} {
		d.Shell("ip route add default via 10.0.0.1")
		rig.RoutedToMesh(t, d.Host, "192.168.3.9")
	}
	transfer := rig.StartTransfer(t, on.Host, "192.168.1.9:104")
	off.Daemon.Stop(os.Interrupt)
	m.Forget(off)
	for _, d := range m.Devices {
		d.Upgrade(current)
	}

	m.Change("route", "add", "heir", moved)
	m.Change("edit", heir.Name, "--leave", "clinic", "--join", "imaging")
	rig.WantText(t, m.Prompt("route", "remove", "gateway", released), "format 5 cannot release "+released)
	rig.RoutedToMesh(t, on.Host, "192.168.3.9")
	rig.WantText(t, m.Prompt("set", "format", "6"), "devices stop guarding "+released, "devices that knew "+moved+" (gateway) go on guarding")
	off.Upgrade(current)
	m.Devices = append(m.Devices, off)
	m.Settle()
	for _, d := range []*ns.Device{on, off} {
		awaitUnguarded(t, d, "192.168.3.9")
		rig.RoutedToMesh(t, d.Host, "192.168.2.9")
	}
	transfer.Advances(t)

	m.Change("route", "remove", "heir", moved, "--release")
	awaitUnguarded(t, off, "192.168.2.9")
	transfer.Advances(t)
}

func awaitUnguarded(t *testing.T, d *ns.Device, address string) {
	t.Helper()
	ns.Eventually(t, d.Name+" to route "+address+" as any other address", func() error {
		_, err := d.Try("sh", "-c", "ip route get "+address+" ipproto tcp dport 104 | grep 'via 10.0.0.1'")
		return err
	})
}
