package transport_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/transport"
	"qmesh/internal/proof/lab/wan"
)

// answers makes d reply to each question, and returns a function that has asker put one, once.
func (m *mesh) answers(d, asker *device) (ask func(tcp bool)) {
	var replies atomic.Int64
	d.Handle(packet.Urgent, func(from wire.Key, body []byte) { d.Try(from, packet.Urgent, body, false) })
	asker.Handle(packet.Urgent, func(wire.Key, []byte) { replies.Add(1) })
	return func(tcp bool) {
		m.t.Helper()
		before := replies.Load()
		asker.Try(d.key, packet.Urgent, nil, tcp)
		m.until("the one question is answered", func() bool { return replies.Load() > before })
	}
}

func TestEveryReachableVoucherIsKeptAndOneQuestionReachesItOnPort443(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const vouchers = 40
		specs := append(slices.Repeat([]spec{{voucher: true}}, vouchers-1), spec{voucher: true, advertise: "tcp://%s:443"}, spec{site: 1})
		m := newMesh(t, []wan.Site{public, hard}, specs...)
		first, last, d := m.devices[0], m.devices[vouchers-1], m.devices[vouchers]
		for _, voucher := range m.devices[1:vouchers] {
			m.link(voucher, first)
		}
		d.Close()
		d.config.Hints, d.saved = d.config.Hints[:1], nil
		m.start(d)
		m.link(d, first)
		m.until("it knows them all", func() bool { return len(d.Surroundings().Hubs) == vouchers })
		d.Close()

		m.SetSite(1, wan.Site{Delay: hop, NAT: wan.Hard, TCPOnly: true, TCPPort: 443})
		m.start(d)
		if reachable := d.Surroundings().Hubs; len(reachable) != vouchers || reachable[0] != last.key {
			t.Fatalf("after a restart it knows %d", len(reachable))
		}
		m.answers(last, d)(true)
		m.until("the connection is its route", func() bool { return d.Route(last.key).Kind == route.TCP })
	})
}

func TestOneQuestionIsAnsweredAfterANATChangesAndWhenUDPStops(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m := newMesh(t, []wan.Site{public, hard}, spec{voucher: true}, spec{site: 1})
		voucher, d := m.devices[0], m.devices[1]
		ask := m.answers(voucher, d)
		m.settle(d, voucher, route.Direct)
		m.Renumber(1)
		ask(false)
		m.SetSite(1, wan.Site{Delay: hop, NAT: wan.Hard, TCPOnly: true})
		ask(true)
		m.until("both ends use the connection", func() bool { return d.Route(voucher.key).Kind == route.TCP && voucher.Route(d.key).Kind == route.TCP })
		ask(false)
	})
}

func TestAReplayedMessageIsNotDeliveredAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, _, a, b := trio(t, public, public)
		m.settle(a, b, route.Direct)
		m.deliver(a, b)
		recorded := a.tap.history()
		a.Close()
		time.Sleep(20 * hop) // for those that were on their way
		var delivered atomic.Int64
		b.Handle(packet.Replica, func(wire.Key, []byte) { delivered.Add(1) })
		for _, source := range []netip.AddrPort{m.Endpoint(a.index), netip.MustParseAddrPort("240.9.0.1:9")} {
			for _, d := range recorded {
				b.tap.forge(d.data, source)
			}
		}
		if delivered.Load() > 0 || b.Stats().Drops["replayed"] == 0 {
			t.Errorf("%d were delivered, and these dropped: %v", delivered.Load(), b.Stats().Drops)
		}
	})
}

func TestHailAMemberBehindNAT(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, _, a, b := trio(t, easy, easy)
		m.settle(a, b, route.Direct)
		var r route.Route // a relayed one, as on a busy machine it may be again for a moment, has the relay's address
		m.until("it is direct", func() bool { m.shake(a, b, 100); r = a.Route(b.key); return r.Kind == route.Direct })
		if key, err := a.Hail(t.Context(), r.Addr.String()); err != nil || key != b.key {
			t.Errorf("got %v, %v", key, err)
		}
	})
}

// sluggish is a network on which listing the interfaces never ends, after the first time.
type sluggish struct {
	transport.Network
	transport.Socket
	listed atomic.Int64
	done   <-chan struct{}
}

func (s *sluggish) ListenUDP(addr netip.AddrPort) (_ transport.Socket, err error) {
	s.Socket, err = s.Network.ListenUDP(addr)
	return s, err
}

func (s *sluggish) Prefixes() []netip.Prefix {
	if s.listed.Add(1) > 1 {
		<-s.done
	}
	return s.Socket.Prefixes()
}

func TestPacketsFlowWhileInterfacesAreListed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m := newMesh(t, []wan.Site{public, hard}, spec{voucher: true}, spec{site: 1})
		voucher, d := m.devices[0], m.devices[1]
		d.Close()
		slow := &sluggish{Network: d.tap, done: t.Context().Done()}
		d.config.Network = slow
		m.start(d)
		m.settle(d, voucher, route.Direct)
		go d.tap.receiver.Moved()
		m.until("it lists them", func() bool { return slow.listed.Load() > 1 })
		m.settle(d, voucher, route.Direct)
		m.download(voucher, d)
	})
}

func TestARaceLeavesARelayForAnOpenPeer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, _, a, b := trio(t, public, public)
		if _, err := m.Block([]int{a.index}, []int{b.index}); err != nil {
			t.Fatal(err)
		}
		m.settle(a, b, route.Relayed)
		ask := m.answers(b, a)
		time.Sleep(2 * time.Second) // for its own tries to end
		m.Heal()
		ask(true)
		m.until("both ends go direct", func() bool { return a.Route(b.key).Kind == route.Direct && b.Route(a.key).Kind == route.Direct })
	})
}
