package tunnel_test

import (
	"net/netip"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

func TestPublishingAViewClosesTheGate(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := newWorld(t, "gateway", "a", "stolen")
		gateway, a, stolen := w.Up("gateway"), w.Up("a"), w.Up("stolen")
		if !Passes(stolen, a) || !Passes(a, stolen) || !Passes(a, gateway) {
			t.Fatal("no traffic before the removal")
		}
		stolen.SendTo(a) // in flight
		a.Quietly(Bar(stolen))
		gateway.Quietly(Bar(stolen))
		if Passes(stolen, a) || Passes(a, stolen) || a.Got(stolen) != 1 {
			t.Error("a packet passed on the old session")
		}
		if Passes(stolen, gateway) || Passes(gateway, stolen) {
			t.Error("a packet passed on a new session")
		}
		if a.Stats().Drops[string(wire.ErrBarred)] < 3 {
			t.Errorf("drops: %v", a.Stats().Drops)
		}
		a.ViewChanged()
		if took := Stream(stolen, a); took < time.Minute || a.Sessions().Connected(stolen.Member.Key) {
			t.Error("the barred peer came back")
		}
		if !Passes(a, gateway) || a.Stats().Handshakes != 2 {
			t.Errorf("the other tunnel suffered: %+v", a.Stats())
		}
	})
}

func TestHeldPacketsAreJudgedAgain(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		a.SendTo(b)
		time.Sleep(w.Delay / 2)
		w.Change(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic", Rules: &[]roster.Rule{{Proto: policy.ICMP}}}}}, a)
		time.Sleep(time.Second)
		if b.Got(a) != 0 || a.Stats().Handshakes != 1 {
			t.Errorf("%d packets left after %d handshakes", b.Got(a), a.Stats().Handshakes)
		}
	})
}

func TestLapseAndWake(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := newWorld(t, "gateway", "a", "b")
		gateway, a, b := w.Up("gateway"), w.Up("a"), w.Up("b")
		expect := func(when string, peer, voucher bool) {
			t.Helper()
			if Passes(a, b) != peer || Passes(b, a) != peer || Passes(a, gateway) != voucher || Passes(gateway, a) != voucher {
				t.Errorf("%s: want traffic with a peer %v and with the voucher %v", when, peer, voucher)
			}
		}
		a.Quietly(func(v *view.View) { v.LeaseEnd = 10 * time.Second })
		gateway.Quietly(func(v *view.View) { v.LeaseEnd = 10 * time.Second })
		expect("leased", true, true)
		time.Sleep(10 * time.Second)
		expect("lapsed", false, true)
		a.Quietly(func(v *view.View) { v.LeaseEnd = time.Hour })
		expect("renewed", true, true)
		gateway.Quietly(func(v *view.View) { v.Syncing = true })
		expect("voucher just started", true, false)
		gateway.Quietly(func(v *view.View) { v.Syncing = false })

		w.Slept.Store(int64(time.Minute))
		synced := func(v *view.View) { v.Slept = time.Minute }
		b.Quietly(synced)
		gateway.Quietly(synced)
		expect("just woken", false, false)
		a.Quietly(synced)
		expect("woken and synced", true, true)
	})
}

// A member whose own gate is told that the subnet, or the phone, is behind it.
func TestSourceMustBeTheSenders(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := newWorld(t, "gateway", "a", "liar")
		subnet, box := netip.MustParsePrefix("192.168.7.0/24"), netip.MustParseAddr("192.168.7.9")
		key := w.Org.Key
		w.Change(roster.Change{Edit: []roster.MemberEdit{{Key: key("gateway"), AddRoutes: []netip.Prefix{subnet}}}})
		router, _ := w.Org.Head.Roster.Member(key("gateway"))
		rules := []roster.Rule{{}, {From: roster.Selector{Subnet: subnet}}}
		w.Change(roster.Change{Networks: []roster.NetworkEdit{{Name: router.Networks[0], Rules: &rules}}})
		gateway, a, liar := w.Up("gateway"), w.Up("a"), w.Up("liar")
		move := roster.Change{Edit: []roster.MemberEdit{
			{Key: key("gateway"), DropRoutes: []netip.Prefix{subnet}},
			{Key: key("liar"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.0.0/16")}},
		}}
		fromBox := func(n *Node) bool {
			before := a.GotFrom(box)
			n.SendAs(box, a.Member.Addr)
			time.Sleep(2 * time.Second)
			return a.GotFrom(box) > before
		}
		w.Change(move, liar)
		if !Passes(liar, a) || !fromBox(gateway) || fromBox(liar) {
			t.Error("before the move, the subnet is not the gateway's alone")
		}
		a.Quietly(func(v *view.View) { v.Roster = w.Org.Head.Roster })
		if fromBox(gateway) {
			t.Error("the old router's packet passed before WireGuard was reconfigured")
		}
		a.ViewChanged()
		if fromBox(gateway) || !fromBox(liar) || Stream(gateway, a) > 2*time.Second || fromBox(gateway) {
			t.Error("after the move, the subnet is not the new router's alone")
		}
	})
}

func TestRemovingAPhoneKeepsItsGatewaysTunnels(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := newWorld(t, "gateway", "a")
		w.Change(w.Org.Add(chaintest.Device{Name: "phone", Networks: []string{"clinic"}, Via: "gateway"}))
		phone, _ := w.Org.Head.Roster.ByName("phone")
		gateway, a := w.Up("gateway"), w.Up("a")
		relayed := func() bool { // as a gateway would that ignores the removal
			before := a.GotFrom(phone.Addr)
			gateway.Relay(Datagram(phone.Addr, a.Member.Addr))
			time.Sleep(time.Second)
			return a.GotFrom(phone.Addr) > before
		}
		if !relayed() {
			t.Fatal("the phone's packets do not pass")
		}
		a.Publish(func(v *view.View) { v.Barred = map[wire.Key]struct{}{phone.Key: {}} })
		if relayed() {
			t.Error("a barred phone's packet passed")
		}
		w.Change(roster.Change{Remove: []wire.Key{phone.Key}}, a)
		if relayed() || !Passes(gateway, a) || a.Stats().Handshakes != 1 {
			t.Errorf("after the removal: %+v", a.Stats())
		}
	})
}

func TestAPhoneCannotReachTheDaemonsPortThroughItsOwnTunnel(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		s := NewStock(t)
		own, lan := s.Gateway.Member, netip.MustParsePrefix("192.168.1.0/24")
		s.Gateway.Publish(func(v *view.View) {
			v.Roster, _ = v.Roster.Apply(roster.Change{Edit: []roster.MemberEdit{{Key: own.Key, AddRoutes: []netip.Prefix{lan}}}})
		})
		for _, to := range []netip.Addr{own.Addr, lan.Addr().Next()} {
			for _, first := range []byte{byte(wg.Transport), 0xc0} {
				packet, before := Datagram(s.Member.Addr, to), s.Gateway.GotFrom(s.Member.Addr)
				datagram := header.UDP(header.IPv4(packet).Payload())
				datagram.SetDestinationPort(s.Gateway.LocalAddr().Port())
				datagram.Payload()[0] = first
				s.TUN.Outbound <- packet
				want := 1
				if to != own.Addr && first != byte(wg.Transport) {
					want++ // as QUIC to a routed server
				}
				if s.SendUp(time.Second); s.Gateway.GotFrom(s.Member.Addr)-before != want {
					t.Errorf("to %s, beginning with %#x: %d datagrams arrived, want %d", to, first, s.Gateway.GotFrom(s.Member.Addr)-before, want)
				}
			}
		}
	})
}

func TestOnlyTheDaemonsOwnDatagramsAreALoop(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		a := newWorld(t, "a").Up("a")
		from := func(source netip.Addr) []byte {
			packet := Datagram(source, source.Next())
			header.UDP(header.IPv4(packet).Payload()).SetSourcePort(a.LocalAddr().Port())
			return packet
		}
		if own, routed := a.Looped(from(a.Member.Addr)), a.Looped(from(netip.MustParseAddr("192.168.1.9"))); !own || routed {
			t.Errorf("the daemon's: %t; a routed machine's: %t", own, routed)
		}
	})
}
