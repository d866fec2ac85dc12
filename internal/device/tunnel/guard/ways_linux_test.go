package guard

import (
	"net"
	"net/netip"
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
