package transport_test

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/lab/wan"
)

func TestReplayedPacketsRedirectNothing(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, _, a, b := trio(t, public, public)
		m.settle(a, b, route.Direct)
		old := m.Endpoint(a.index)
		recorded := a.tap.history()
		if err := m.Move(a.index, 1); err != nil {
			t.Fatal(err)
		}
		current := m.Endpoint(a.index)
		m.until("the route follows the move", func() bool { return b.Route(a.key).Addr == current })

		elsewhere := netip.MustParseAddrPort("240.9.0.1:9")
		neighbour := netip.AddrPortFrom(m.Endpoint(b.index).Addr().Next(), 9)
		for _, source := range []netip.AddrPort{old, elsewhere, neighbour} {
			for _, d := range slices.Concat(recorded, a.tap.history()) {
				b.tap.forge(d.data, source)
				if got := b.Route(a.key).Addr; got != current {
					t.Fatalf("a packet replayed from %v moved the route to %v", source, got)
				}
			}
		}
		m.deliver(b, a)
	})
}

func TestAlteredAndReflectedMessagesAreRefused(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, _, a, b := trio(t, public, public)
		m.settle(a, b, route.Direct)
		b.tap.dropIf(func([]byte) bool { return true })
		a.Send(b.key, packet.Urgent, make([]byte, 333))
		sent := a.tap.history()
		data := sent[slices.IndexFunc(sent, func(d datagram) bool { return len(d.data) > 333+40 && d.to == m.Endpoint(b.index) })].data

		delivered := 0
		for _, d := range []*device{a, b} {
			d.Handle(packet.Urgent, func(wire.Key, []byte) { delivered++ })
		}
		a.tap.forge(data, m.Endpoint(b.index))
		for i := range data {
			altered := bytes.Clone(data)
			altered[i] ^= 1
			b.tap.forge(altered, m.Endpoint(a.index))
			b.tap.forge(data[:i], m.Endpoint(a.index))
		}
		if synctest.Wait(); delivered != 0 {
			t.Errorf("%d were delivered", delivered)
		}
		b.tap.forge(data, m.Endpoint(a.index))
		if synctest.Wait(); delivered != 1 {
			t.Error("the genuine message was not delivered either")
		}
	})
}

func TestABarredKeyIsRefusedOnARelayedRoute(t *testing.T) {
	t.Parallel()
	for name, barrer := range map[string]int{"by the relay alone": 0, "by the receiver alone": 2} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				m, _, thief, victim := trio(t, hard, hard)
				m.settle(thief, victim, route.Relayed)
				heard := m.echoes(thief, victim, 100)
				m.until("packets pass", func() bool { return heard.Load() > 0 })

				m.devices[barrer].bar(thief.key) // with no call to ViewChanged
				body := m.message(10)
				thief.Send(victim.key, packet.Replica, body)
				time.Sleep(20 * hop)
				before := heard.Load()
				time.Sleep(time.Second)
				if victim.got(body, thief) || heard.Load() != before {
					t.Error("packets still pass")
				}
				if m.devices[barrer].Stats().Drops[wire.ErrBarred] == 0 {
					t.Error("no refusal was counted")
				}
			})
		})
	}
}

func TestAStrangerIsHeardButNotServed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m := newMesh(t, []wan.Site{public, hard, hard}, spec{voucher: true}, spec{site: 1, voucher: true}, spec{site: 2, stranger: true})
		voucher, member, stranger := m.devices[0], m.devices[1], m.devices[2]
		m.link(member, voucher)
		// It believes that it is a member, so it asks for what members get. A voucher needs no record to be sent to.
		v := *stranger.view.Load()
		v.Roster = rosterOf(t, []spec{{voucher: true}, {site: 1, voucher: true}, {site: 2}})
		stranger.view.Store(&v)
		m.link(stranger, voucher)

		body := m.message(10)
		m.every(100*time.Millisecond, func() { stranger.Send(member.key, packet.Replica, body) })
		m.until("it has tried a relay", func() bool { return voucher.Stats().Relayed.RxPackets > 0 })
		time.Sleep(20 * hop)
		if stats := voucher.Stats(); member.got(body, stranger) || stats.Relayed.TxPackets > 0 || stats.Drops[wire.ErrStranger] == 0 {
			t.Errorf("the stranger was served: %+v", stats)
		}

		for range 3000 {
			stranger.Send(voucher.key, packet.Gossip, nil)
		}
		m.until("its flood is limited", func() bool { return voucher.Stats().Drops[wire.ErrRateLimited] > 0 })
		m.deliver(member, voucher)
	})
}

func TestMadeUpKeysFromOneHostDoNotLockOthersOut(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m := newMesh(t, []wan.Site{public, hard}, spec{voucher: true}, spec{site: 1, stranger: true})
		voucher, waiting := m.devices[0], m.devices[1]
		m.until("the voucher listens", func() bool { return len(voucher.tap.history()) > 0 || voucher.Stats().Open })
		time.Sleep(hop)
		for i := range 5000 {
			key := keyOf(1000 + i).Public()
			voucher.tap.forge(slices.Concat([]byte{0x10}, key[:], make([]byte, 40)), netip.AddrPortFrom(netip.MustParseAddr("240.9.0.1"), uint16(i)))
		}
		if drops := voucher.Stats().Drops; drops[wire.ErrRateLimited] < drops[wire.ErrForged] {
			t.Errorf("most of them cost a key exchange: %v", drops)
		}
		m.link(waiting, voucher)
		m.deliver(waiting, voucher)
	})
}

func TestTwoDaemonsWithOneKeyAreReported(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m := newMesh(t, []wan.Site{public, easy, hard}, spec{voucher: true}, spec{site: 1}, spec{site: 2})
		voucher, original, clone := m.devices[0], m.devices[1], m.devices[2]
		m.link(original, voucher)
		time.Sleep(time.Second)
		clone.Close()
		clone.config.Key, clone.saved = original.config.Key, nil
		m.start(clone)
		m.link(clone, voucher)
		m.until("both, and their voucher, report it", func() bool {
			return !slices.ContainsFunc(m.devices, func(d *device) bool { return !slices.Contains(d.Stats().Twins, original.key) })
		})
	})
}

func TestHail(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m := newMesh(t, []wan.Site{public, public, public, hard}, spec{voucher: true}, spec{site: 1, stranger: true}, spec{site: 2}, spec{site: 3})
		unknown, foreign, d := m.devices[1], m.devices[2], m.devices[3]
		foreign.Close()
		foreign.config.Log = wire.Hash{2}
		m.start(foreign)

		if key, err := d.Hail(t.Context(), m.Endpoint(unknown.index).String()); err != nil || key != unknown.key {
			t.Errorf("got %v, %v", key, err)
		}
		m.settle(d, unknown, route.Direct)
		if _, err := d.Hail(t.Context(), m.Endpoint(foreign.index).String()); !errors.Is(err, wire.ErrForeign) {
			t.Errorf("another organisation: got %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := d.Hail(ctx, "240.9.0.1:9"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("nobody there: got %v", err)
		}
		if _, err := d.Hail(t.Context(), "no port"); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("a bad address: got %v", err)
		}
	})
}

func TestSavedRecordsOutliveTheInvitationsVouchers(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m := newMesh(t, []wan.Site{public, public, hard}, spec{voucher: true}, spec{site: 1, voucher: true}, spec{site: 2})
		first, second, d := m.devices[0], m.devices[1], m.devices[2]
		m.link(first, second)
		d.Close()
		d.config.Hints, d.saved = d.config.Hints[:1], nil
		m.start(d)
		m.link(d, first)
		m.until("it knows both vouchers", func() bool { return len(d.Hints(10)) == 2 })
		d.Close()
		first.Close()
		m.start(d)
		m.link(d, second)

		d.Close()
		d.saved = d.saved[:len(d.saved)/2]
		m.start(d) // a damaged cache is no reason not to start
	})
}
