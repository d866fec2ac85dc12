package tunnel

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
)

func TestPublishingAViewClosesTheGate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "gateway", "a", "stolen")
		gateway, a, stolen := w.up("gateway"), w.up("a"), w.up("stolen")
		if !passes(stolen, a) || !passes(a, stolen) || !passes(a, gateway) {
			t.Fatal("no traffic before the removal")
		}
		stolen.send(a) // in flight
		a.quietly(bar(stolen))
		gateway.quietly(bar(stolen))
		if passes(stolen, a) || passes(a, stolen) || a.got(stolen) != 1 {
			t.Error("a packet passed on the old session")
		}
		if passes(stolen, gateway) || passes(gateway, stolen) {
			t.Error("a packet passed on a new session")
		}
		if a.Stats().Drops[string(wire.ErrBarred)] < 3 {
			t.Errorf("drops: %v", a.Stats().Drops)
		}
		a.ViewChanged()
		if took := stream(stolen, a); took < time.Minute || a.peers.find(stolen.member.Key) != nil {
			t.Error("the barred peer came back")
		}
		if !passes(a, gateway) || a.Stats().Handshakes != 2 {
			t.Errorf("the other tunnel suffered: %+v", a.Stats())
		}
	})
}

func TestHeldPacketsAreJudgedAgain(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		a.send(b)
		time.Sleep(w.delay / 2)
		w.change(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic", Rules: &[]roster.Rule{{Proto: policy.ICMP}}}}}, a)
		time.Sleep(time.Second)
		if b.got(a) != 0 || a.Stats().Handshakes != 1 {
			t.Errorf("%d packets left after %d handshakes", b.got(a), a.Stats().Handshakes)
		}
	})
}

func TestLapseAndWake(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "gateway", "a", "b")
		gateway, a, b := w.up("gateway"), w.up("a"), w.up("b")
		expect := func(when string, peer, voucher bool) {
			t.Helper()
			if passes(a, b) != peer || passes(b, a) != peer || passes(a, gateway) != voucher || passes(gateway, a) != voucher {
				t.Errorf("%s: want traffic with a peer %v and with the voucher %v", when, peer, voucher)
			}
		}
		a.quietly(func(v *view.View) { v.LeaseEnd = 10 * time.Second })
		gateway.quietly(func(v *view.View) { v.LeaseEnd = 10 * time.Second })
		expect("leased", true, true)
		time.Sleep(10 * time.Second)
		expect("lapsed", false, true)
		a.quietly(func(v *view.View) { v.LeaseEnd = time.Hour })
		expect("renewed", true, true)
		gateway.quietly(func(v *view.View) { v.Syncing = true })
		expect("voucher just started", true, false)
		gateway.quietly(func(v *view.View) { v.Syncing = false })

		w.slept.Store(int64(time.Minute))
		synced := func(v *view.View) { v.Slept = time.Minute }
		b.quietly(synced)
		gateway.quietly(synced)
		expect("just woken", false, false)
		a.quietly(synced)
		expect("woken and synced", true, true)
	})
}

// A member whose own gate is told that the subnet, or the phone, is behind it.
func TestSourceMustBeTheSenders(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "gateway", "a", "liar")
		subnet, box := netip.MustParsePrefix("192.168.7.0/24"), netip.MustParseAddr("192.168.7.9")
		key := w.org.Key
		w.change(roster.Change{Edit: []roster.MemberEdit{{Key: key("gateway"), AddRoutes: []netip.Prefix{subnet}}}})
		router, _ := w.org.Head.Roster.Member(key("gateway"))
		rules := []roster.Rule{{}, {From: roster.Selector{Subnet: subnet}}}
		w.change(roster.Change{Networks: []roster.NetworkEdit{{Name: router.Networks[0], Rules: &rules}}})
		gateway, a, liar := w.up("gateway"), w.up("a"), w.up("liar")
		move := roster.Change{Edit: []roster.MemberEdit{
			{Key: key("gateway"), DropRoutes: []netip.Prefix{subnet}},
			{Key: key("liar"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.0.0/16")}},
		}}
		fromBox := func(n *node) bool {
			before := a.gotFrom(box)
			n.sendAs(box, a.member.Addr)
			time.Sleep(2 * time.Second)
			return a.gotFrom(box) > before
		}
		w.change(move, liar)
		if !passes(liar, a) || !fromBox(gateway) || fromBox(liar) {
			t.Error("before the move, the subnet is not the gateway's alone")
		}
		a.quietly(func(v *view.View) { v.Roster = w.org.Head.Roster })
		if fromBox(gateway) {
			t.Error("the old router's packet passed before WireGuard was reconfigured")
		}
		a.ViewChanged()
		if fromBox(gateway) || !fromBox(liar) || stream(gateway, a) > 2*time.Second || fromBox(gateway) {
			t.Error("after the move, the subnet is not the new router's alone")
		}
	})
}

func TestRemovingAPhoneKeepsItsGatewaysTunnels(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "gateway", "a")
		w.change(w.org.Add(chaintest.Device{Name: "phone", Networks: []string{"clinic"}, Via: "gateway"}))
		phone, _ := w.org.Head.Roster.ByName("phone")
		gateway, a := w.up("gateway"), w.up("a")
		relayed := func() bool { // as a gateway would that ignores the removal
			before := a.gotFrom(phone.Addr)
			gateway.gate.resubmit(parcel{packet: datagram(phone.Addr, a.member.Addr), until: time.Hour})
			time.Sleep(time.Second)
			return a.gotFrom(phone.Addr) > before
		}
		if !relayed() {
			t.Fatal("the phone's packets do not pass")
		}
		a.publish(func(v *view.View) { v.Barred = map[wire.Key]struct{}{phone.Key: {}} })
		if relayed() {
			t.Error("a barred phone's packet passed")
		}
		w.change(roster.Change{Remove: []wire.Key{phone.Key}}, a)
		if relayed() || !passes(gateway, a) || a.Stats().Handshakes != 1 {
			t.Errorf("after the removal: %+v", a.Stats())
		}
	})
}

func TestOnlyTheDaemonsOwnDatagramsAreALoop(t *testing.T) {
	simulate(t, func(t *testing.T) {
		a := newWorld(t, "a").up("a")
		from := func(source netip.Addr) []byte {
			packet := datagram(source, source.Next())
			header.UDP(header.IPv4(packet).Payload()).SetSourcePort(a.port)
			return packet
		}
		if own, routed := a.looped(from(a.member.Addr)), a.looped(from(netip.MustParseAddr("192.168.1.9"))); !own || routed {
			t.Errorf("the daemon's: %t; a routed machine's: %t", own, routed)
		}
	})
}
