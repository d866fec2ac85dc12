package teardown_test

import (
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/teardown"
	. "qmesh/internal/device/tunnel/tunneltest"
)

// A kernel has one socket, between ports 7, to each of some addresses.
type kernel struct {
	self netip.Addr
	mu   sync.Mutex
	open []netip.Addr
}

func (*kernel) Translated(func(local, remote netip.AddrPort)) error { return nil }

func (k *kernel) Abort(over func(local, remote netip.AddrPort) bool) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.open = slices.DeleteFunc(k.open, func(remote netip.Addr) bool {
		return over(netip.AddrPortFrom(k.self, 7), netip.AddrPortFrom(remote, 7))
	})
	return nil
}

func (k *kernel) holds(remotes ...netip.Addr) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Equal(k.open, remotes)
}

func TestOnlyTheSocketsOfConnectionsThatAreOverAreAborted(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "archive", "laptop", "thief", "nurse")
		archive, laptop, thief, nurse := w.Up("archive"), w.Up("laptop").Member, w.Up("thief"), w.Up("nurse").Member
		outsider := netip.MustParseAddr("192.0.2.9")
		k := &kernel{self: archive.Member.Addr, open: []netip.Addr{laptop.Addr, thief.Member.Addr, nurse.Addr, outsider}}
		f := &filter.Filter{Gate: policy.NewGate(), View: archive.View, Clock: w}
		reaper := teardown.New(t.Context(), teardown.Config{Filter: f, Sessions: archive.Sessions(), Kernel: k, Logger: slog.New(slog.DiscardHandler)})
		go reaper.Run()

		pass := f.Pass()
		reaper.RefuseInbound(laptop.Key, &pass, policy.Verdict{Over: true}, TCPSegment(laptop.Addr, k.self, header.TCPFlagAck))
		if synctest.Wait(); !k.holds(thief.Member.Addr, nurse.Addr, outsider) {
			t.Errorf("after a refused segment, the sockets are to %v", k.open)
		}
		archive.Publish(Bar(thief))
		reaper.ViewChanged()
		if time.Sleep(time.Second); !k.holds(nurse.Addr, outsider) {
			t.Errorf("after a removal, the sockets are to %v", k.open)
		}
	})
}

func TestSocketsBehindABarredPairWaitALittleForItsHeirs(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "archive", "first", "spare")
		archive, first, spare := w.Up("archive"), w.Up("first").Member, w.Up("spare").Member
		lan, scanner := []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}, netip.MustParseAddr("192.168.1.9")
		pairing := &roster.Pairing{Gateway: first.Key, Shared: []netip.Addr{netip.MustParseAddr("192.168.1.2")}}
		w.Change(roster.Change{Edit: []roster.MemberEdit{{Key: first.Key, AddRoutes: lan}, {Key: spare.Key, AddRoutes: lan, Standby: pairing}}}, archive)
		k := &kernel{self: archive.Member.Addr, open: []netip.Addr{first.Addr, scanner}}
		f := &filter.Filter{Gate: policy.NewGate(), View: archive.View, Clock: w}
		reaper := teardown.New(t.Context(), teardown.Config{Filter: f, Sessions: archive.Sessions(), Kernel: k, Logger: slog.New(slog.DiscardHandler)})
		go reaper.Run()
		synctest.Wait()

		archive.Publish(func(v *view.View) { v.Barred = map[wire.Key]struct{}{first.Key: {}, spare.Key: {}} })
		reaper.ViewChanged()
		if time.Sleep(time.Second); !k.holds(scanner) {
			t.Errorf("just after the orders, the sockets are to %v", k.open)
		}
		if time.Sleep(policy.HeirsWithin); !k.holds() {
			t.Errorf("with no heir, the sockets are to %v", k.open)
		}
	})
}
