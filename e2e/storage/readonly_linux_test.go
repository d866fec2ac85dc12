package storage

import (
	"os"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

// upInside starts a daemon whose socket only its own host can see.
func upInside(d *ns.Device) {
	d.Daemon = d.Background("up")
	d.Await("its daemon", func(s api.Status) bool { return s.Running })
}

func wearOut(d *ns.Device) {
	d.Daemon.Stop(os.Interrupt)
	d.Shell("mount --bind state state; mount -o remount,ro,bind state")
}

func TestAGatewayOnAReadOnlyDiskCatchesUpBeforeItServes(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	box, laptop, stolen, later := m.Join("box", "clinic"), m.Join("laptop", "clinic"), m.Join("stolen", "clinic"), m.Join("later", "clinic")
	m.Join("third", "clinic")
	m.Change("voucher", "add", "box", "third")
	box.Echo(":7")
	service := box.Addr + ":7"
	rig.MustEcho(t, stolen.Host, "tcp", service, 100)

	wearOut(box)
	m.Forget(box)
	m.Forget(stolen)
	rig.Firewall(stolen.Host, "input", `iifname eth0 ip saddr != 10.0.0.2 drop`) // so it never hears of its removal
	m.Change("remove", "stolen")
	reconnect := rig.Firewall(box.Host, "input", `iifname eth0 ip saddr != 10.0.0.4 drop`)
	upInside(box)
	box.Await("a warning", rig.Warns("is read-only"))
	box.Await("the end of its start", rig.Warns("no lease and no tunnels"))
	if s := box.Status(); !s.Restored || rig.LeaseValid(s) {
		t.Fatalf("it trusts the lease on a disk that cannot hold a removal: %+v", s)
	}
	rig.MustNotEcho(t, stolen.Host, "tcp", service)

	reconnect()
	box.Await("a lease", rig.LeaseValid)
	rig.MustEcho(t, laptop.Host, "tcp", service, 100)
	rig.MustNotEcho(t, stolen.Host, "tcp", service)

	transfer := rig.StartTransfer(t, laptop.Host, service)
	rig.MustEcho(t, later.Host, "tcp", service, 100)
	m.Forget(later)
	m.Change("remove", "later")
	head := m.Gateway.Status().Position
	box.Await("the removal", func(s api.Status) bool { return s.Position == head })
	rig.Lacks(t, box, "later")
	transfer.Advances(t)
	if s := box.Status(); s.Durable >= head {
		t.Errorf("it says that entry %d is on its disk", s.Durable)
	}

	box.Shell("mount -o remount,rw,bind state")
	box.Await("its disk to catch up", func(s api.Status) bool { return s.Durable == head && !rig.HasWarning(s, "read-only") })
	transfer.Advances(t)
	box.Daemon.Stop(os.Interrupt)
	if s := box.Status(); s.Position != head || s.Restored {
		t.Errorf("the mended disk holds %+v", s)
	}
}

func TestAVoucherOnAReadOnlyDiskSealsNothing(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	m := ns.NewMesh(t, 1)
	box, third, stolen := m.Join("box", "clinic"), m.Join("third", "clinic"), m.Join("stolen", "clinic")
	m.Change("voucher", "add", "box", "third")
	wearOut(box)
	rig.WantText(t, box.Qmesh("devices"), "stolen") // the disk can still be read with no daemon
	if out, err := box.TryQmesh("report", "stolen", "--reason", "lost"); err == nil {
		t.Errorf("a report that no disk or daemon holds was taken: %s", out)
	}
	upInside(box)
	box.Await("a lease", rig.LeaseValid)

	third.Daemon.Stop(os.Interrupt)
	before := m.Gateway.Status().Position
	m.Sign(0, "remove", stolen.Name)
	box.Await("the bar", rig.Warns("the removal of stolen is in force"))
	time.Sleep(2 * time.Second) // two sound vouchers seal in milliseconds
	if s := m.Gateway.Status(); s.Position != before {
		t.Fatal("an entry was sealed on a vote that no disk holds")
	}
	third.Up()
	box.Await("the others' seal", func(s api.Status) bool { return s.Position > before })
}
