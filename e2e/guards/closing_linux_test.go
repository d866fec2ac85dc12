package guards

import (
	"errors"
	"os"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestAWithdrawnSubnetIsReachedOnlyOnItsOwnLANUntilItIsReleased(t *testing.T) {
	t.Parallel()
	ns.Need(t, "nft")
	for _, mode := range [][]string{nil, {"--userspace"}} {
		t.Run(strings.Join(append([]string{"gateway"}, mode...), ""), func(t *testing.T) {
			t.Parallel()
			const subnet, box = "192.168.1.0/24", "192.168.1.9:104"
			m := ns.NewMesh(t, 1)
			away, here := m.Join("away", "clinic"), m.Join("here", "clinic")
			_, clinic := routedBox(t, m.Gateway, "box")
			m.Change("route", "add", "gateway", subnet)
			h := newHome(t, m)
			clear := rig.Counter(h.printer, "prerouting", "ip daddr 192.168.1.9")
			away.Plug(h.lan, "192.168.1.50/24")
			awaitGreeter(t, away.Host, box, "box")

			m.Change("route", "remove", "gateway", subnet)
			away.Await("the closing", rig.Warns("no longer routes it"))
			if mustBeRefused(t, away.Host, box); clear() != 0 {
				t.Errorf("%d packets reached the home's printer", clear())
			}
			m.Gateway.Daemon.Stop(os.Interrupt)
			m.Gateway.Up(mode...)
			here.Plug(clinic, "192.168.1.51/24")
			awaitFenced(here, "proofs")
			awaitGreeter(t, here.Host, box, "box")
			awaitGreeter(t, m.Gateway.Host, box, "box")

			m.Change("route", "remove", "gateway", subnet, "--release")
			awaitGreeter(t, away.Host, box, "printer")
		})
	}
}

func TestAFormerSuffixStaysGuardedUntilItIsReleased(t *testing.T) {
	t.Parallel()
	ns.Need(t, "dig", "nft")
	m := ns.NewMesh(t, 1)
	heard := rig.Counter(m.NewHost("resolver"), "input", "udp dport 53")
	gateway := m.Gateway
	for _, suffix := range []string{"first.example", "second.example"} {
		m.Change("set", "suffix", suffix)
		awaitFenced(gateway, suffix)
	}
	later := m.Join("later", "clinic")
	awaitFenced(later, "second.example")
	later.Status() // which waits for the guards
	leaks := func() bool {
		_, _ = later.Try("timeout", "0.3", "dig", "+tries=1", "@10.0.0.2", "gateway.clinic.first.example")
		_, _ = gateway.Try("timeout", "0.3", "dig", "+tries=1", "@10.0.0.2", "gateway.clinic.first.example") // nobody answers
		return heard() > 0
	}
	gateway.Daemon.Stop(os.Kill)
	gateway.Up()
	if gateway.Status(); leaks() {
		t.Fatal("the LAN's resolver was asked")
	}
	m.Change("set", "suffix", "first.example", "--release")
	ns.Eventually(t, "a query to leave", func() error {
		if leaks() {
			return nil
		}
		return errors.New("none has")
	})
}
