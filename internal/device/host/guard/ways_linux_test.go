package guard

import (
	"net"
	"net/netip"
	"runtime"
	"runtime/debug"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	ns "qmesh/internal/proof/netnstest"
)

func TestALinkStaysHomeToASharedAddressThatTheMachineHolds(t *testing.T) {
	h := ns.NewHost(t, "gateway").Plug(ns.NewSwitch(t), "192.168.1.3/24")
	h.Shell("ip addr add 192.168.1.2/32 dev eth0")
	self := roster.Member{Key: wire.Key{1}, Tunnel: wire.TunnelKey{9}, Name: "a", Networks: []string{"east"}, Routes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}}
	r, problems := roster.Empty().Apply(roster.Change{Add: []roster.Member{self}})
	ways := NewWays(t.TempDir(), func() *view.View { return &view.View{Self: self.Key, Roster: r} })
	home, err := ns.Inside(h, func() (bool, error) {
		link, err := net.InterfaceByName("eth0")
		return err == nil && ways.IsHome(link.Index, netip.MustParsePrefix("192.168.1.2/32")), err
	})
	if !home {
		t.Errorf("it is not: %v, %v", err, problems)
	}
}

func TestAFlowThatLooksUpItsRouteKeepsASmallStack(t *testing.T) {
	const flows = 500
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // each collection halves a stack
	ways := NewWays(t.TempDir(), func() *view.View { return &view.View{Roster: roster.Empty()} })
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	routed := make(chan struct{})
	for range flows {
		go func() {
			_, _ = ways.To(netip.MustParseAddr("127.0.0.1"))
			routed <- struct{}{}
			<-t.Context().Done()
		}()
		<-routed
	}
	runtime.ReadMemStats(&after)
	if each := (int64(after.StackInuse) - int64(before.StackInuse)) / flows; each > 48<<10 {
		t.Errorf("each flow holds %d KiB of stack", each>>10)
	}
}
