package gateways

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	ns "qmesh/internal/proof/netnstest"
)

var seed = flag.Uint64("seed", 1, "picks the random faults and changes of a pair")

// A storm takes one box of a pair out at a time, and has the admins change something meanwhile.
// The box that is left would have lost nothing as a lone gateway, so the clinic must lose nothing.
type storm struct {
	*clinic
	// guests are devices at other sites, and true while they are members.
	guests map[*ns.Device]bool
	// ports are the scanner's, and true while a rule opens them to the guests' network.
	ports map[int]bool
}

type fault struct {
	name   string
	strike func(s *storm, b *box) (mend func())
}

var faults = []fault{
	{"falls silent", func(_ *storm, b *box) func() { return unplug(b) }},
	{"hangs", func(s *storm, b *box) func() {
		signal(s.t, b, syscall.SIGSTOP)
		return func() { signal(s.t, b, syscall.SIGCONT) }
	}},
	{"crashes", func(_ *storm, b *box) func() {
		b.Daemon.Stop(syscall.SIGKILL)
		return func() { b.Up() }
	}},
	{"is stopped", func(_ *storm, b *box) func() {
		b.Daemon.Stop(syscall.SIGTERM)
		return func() { b.Up() }
	}},
	{"loses its failover service", func(s *storm, b *box) func() {
		b.failover.Stop(syscall.SIGKILL)
		return func() { s.supervise(b) }
	}},
	{"stops forwarding", func(_ *storm, b *box) func() {
		b.Shell("echo 0 > /proc/sys/net/ipv4/ip_forward")
		return func() { b.Shell("echo 1 > /proc/sys/net/ipv4/ip_forward") }
	}},
	{"loses its cable", func(s *storm, b *box) func() {
		s.site.LAN.Run("ip", "link", "set", s.switchPort(b), "down")
		return func() { s.site.LAN.Run("ip", "link", "set", s.switchPort(b), "up") }
	}},
	{"has a dead switch port", func(s *storm, b *box) func() {
		s.site.LAN.Run("ip", "link", "set", s.switchPort(b), "nomaster")
		return func() { s.site.LAN.Run("ip", "link", "set", s.switchPort(b), "master", "bridge0") }
	}},
}

// Every kind of fault comes once. The seed picks their order, their victims and the changes.
func TestAPairKeepsWhatALoneGatewayWouldThroughRandomFaultsAndChanges(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*seed, 0))
	s := &storm{clinic: newClinic(t), guests: map[*ns.Device]bool{}, ports: map[int]bool{}}
	x := s.startTraffic()
	changes := []func() string{s.changeGuests, s.changeRules}

	for _, i := range random.Perm(len(faults)) {
		victim, survivor := s.ready()
		role := "the leader"
		if random.IntN(3) == 0 {
			victim, survivor, role = survivor, victim, "the idle box"
		}
		mend := faults[i].strike(s, victim)
		s.Forget(victim.Device)
		step := fmt.Sprintf("%s %s, and %s", role, faults[i].name, changes[random.IntN(len(changes))]())
		s.awaitHolding(survivor, true)
		s.awaitNotReady(survivor)
		x.goesOn(step)
		s.obeysTheLog()

		mend()
		s.Devices = append(s.Devices, victim.Device)
		s.awaitMirror(x)
	}
	x.goesOn("the last fault ends")
	s.obeysTheLog()
	x.stop()
}

// awaitNotReady waits until a box knows that it has no partner to take over.
func (s *storm) awaitNotReady(b *box) {
	s.t.Helper()
	b.Await("its partner's fault", func(status api.Status) bool { return !status.Pair.Ready })
}

// changeGuests removes the guest, or adds one if there is none.
func (s *storm) changeGuests() string {
	for guest, member := range s.guests {
		if member {
			s.Forget(guest)
			s.Change("remove", guest.Name)
			s.guests[guest] = false
			return guest.Name + " is removed"
		}
	}
	guest := s.join(rig.NewNATSite(s.t, s.Mesh, ""), fmt.Sprint("guest", len(s.guests)), "192.168.1.9", "--network", "hq")
	s.guests[guest] = true
	return guest.Name + " is added"
}

// changeRules closes the open port, or opens one if there is none.
func (s *storm) changeRules() string {
	rule := func(port int) string { return fmt.Sprintf("network:hq -> %s tcp/%d", scannerAt, port) }
	for port, open := range s.ports {
		if open {
			s.Change("rules", "remove", "east", rule(port))
			s.ports[port] = false
			return fmt.Sprint("port ", port, " closes")
		}
	}
	port := 2000 + len(s.ports)
	s.scanner.Echo(fmt.Sprint(":", port))
	s.Change("rules", "add", "east", rule(port))
	s.ports[port] = true
	return fmt.Sprint("port ", port, " opens")
}

// obeysTheLog tries every way that a change has opened or closed.
func (s *storm) obeysTheLog() {
	s.t.Helper()
	var refusals sync.WaitGroup
	defer refusals.Wait()
	try := func(from *ns.Host, port int, allowed bool) {
		address := fmt.Sprint(s.unique, ":", port)
		if allowed {
			rig.MustEcho(s.t, from, "tcp", address, 100)
		} else {
			refusals.Go(func() { rig.MustNotEcho(s.t, from, "tcp", address) })
		}
	}
	for guest, member := range s.guests {
		try(guest.Host, 104, member)
	}
	for port, open := range s.ports {
		try(s.records.Host, port, open)
	}
}
