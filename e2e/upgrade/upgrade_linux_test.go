package upgrade

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/proof/builds"
	ns "qmesh/internal/proof/netnstest"
)

func TestKernelMeshIsUpgradedOneDeviceAtATime(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	old, current := builds.Previous.Build(t, "qmesh"), ns.Build(t, "qmesh/cmd/qmesh")
	for name, order := range map[string][]int{"the relay first": {0, 1, 3, 4}, "the relay last": {1, 3, 4, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := ns.NewMeshOf(t, old, 1, "--endpoint", "tcp://10.0.0.1:443")
			hotel := rig.NewNATSite(t, m, "")
			hotel.Router.Run("nft", "table ip hotel { chain c { type filter hook forward priority 0; policy drop; tcp dport 443 accept; tcp sport 443 accept; }; }")
			hard, easy1, easy2 := rig.NewNATSite(t, m, "fully-random").Join("hard"), rig.NewNATSite(t, m, "").Join("easy1"), rig.NewNATSite(t, m, "").Join("easy2")
			devices := []*ns.Device{m.Gateway, hard, easy1, easy2, hotel.Join("walled")}
			for i := range order {
				spare := m.NewDevice(fmt.Sprint("spare", i))
				m.Forget(spare)
				m.Change("add", spare.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", spare.Name), "--network", "clinic")
			}
			easy1.Echo(":104") // it is never upgraded
			var transfers []*rig.Transfer
			for _, d := range []*ns.Device{hard, easy2, devices[4]} {
				transfers = append(transfers, rig.StartTransfer(t, d.Host, easy1.Addr+":104"))
			}
			for i, next := range order {
				devices[next].Upgrade(current)
				m.Change("remove", fmt.Sprint("spare", i))
				for _, d := range devices {
					rig.Lacks(t, d, fmt.Sprint("spare", i))
				}
				rig.KernelRoute(t, hard, easy1, "relayed by gateway")
				rig.KernelRoute(t, easy1, easy2, "direct 10.0.0.")
				rig.KernelRoute(t, devices[4], m.Gateway, "tcp 10.0.0.1:443")
				for _, x := range transfers {
					x.Advances(t)
				}
			}
		})
	}
}

func TestTunnelsToThePreviousRelease(t *testing.T) {
	t.Parallel()
	ns.Need(t, "ping")
	old, current := builds.Previous.Build(t, "qmesh"), ns.Build(t, "qmesh/cmd/qmesh")
	m := ns.NewMeshOf(t, old, 1)
	a, b := m.Gateway, m.Join("laptop", "clinic")
	a.Echo(":104")
	b.Echo(":104")
	// Whichever end restarts has no session, and either may be the first to send.
	for _, restarted := range []*ns.Device{b, a} {
		for _, pair := range [][2]*ns.Device{{a, b}, {b, a}} {
			restarted.Upgrade(map[*ns.Device]string{a: old, b: current}[restarted])
			m.Settle()
			rig.StartPing(t, pair[0].Host, pair[1].Addr).Stop(os.Interrupt)
			c, err := pair[1].Dial("tcp", pair[0].Addr+":104", 30*time.Second)
			if err != nil {
				t.Fatal(err)
			}
			sent, got := make([]byte, 1<<20), make([]byte, 1<<20)
			rand.Read(sent)
			go func() { _, _ = c.Write(sent) }()
			_ = c.SetDeadline(time.Now().Add(30 * time.Second))
			if _, err := io.ReadFull(c, got); errors.Join(err, c.Close()) != nil || !bytes.Equal(got, sent) {
				t.Fatalf("the echo failed or differs: %v", err)
			}
		}
	}
}

// Only one end may open each of these connections, so each gate must still know which end did.
func TestAnUpgradeResetsNoTransferUnderOneWayRules(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	old, current := builds.Previous.Build(t, "qmesh"), ns.Build(t, "qmesh/cmd/qmesh")
	m := ns.NewMeshOf(t, old, 1)
	laptop, archive, wiring := m.Join("laptop", "clinic"), m.Join("archive", "clinic"), ns.NewSwitch(t)
	m.Gateway.Plug(wiring, "192.168.1.1/24").Shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
	scanner := ns.NewHost(t, "scanner").Plug(wiring, "192.168.1.9/24")
	scanner.Shell("ip route add default via 192.168.1.1")
	scanner.Echo(":104")
	archive.Echo(":104")
	m.Change("route", "add", "gateway", "192.168.1.0/24")
	m.Change("rules", "add", "clinic", "any -> device:archive tcp/104", "any -> 192.168.1.9 tcp/104", "192.168.1.9 -> device:archive tcp/104")
	transfers := []*rig.Transfer{
		rig.StartTransfer(t, laptop.Host, archive.Addr+":104"),
		rig.StartTransfer(t, laptop.Host, "192.168.1.9:104"),
		rig.StartTransfer(t, scanner, archive.Addr+":104"),
	}
	for _, d := range []*ns.Device{m.Gateway, archive, laptop} {
		d.Upgrade(current)
		for _, x := range transfers {
			x.Advances(t)
		}
	}
}
