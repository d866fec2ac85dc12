package overlay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/overlay/orders"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

// The one hub in reach has a full uplink. Its offers get through now and then, but no link does, nor a Want and its answer.
func TestEveryOrderComesThroughAHubThatLosesMostPackets(t *testing.T) {
	t.Parallel()
	w := settled(t, 4, 1, 1, 1, 1, 1)
	hub, gateway := w.sites[0][0], w.sites[4][0]
	w.drops = func(from, to *device, _ Send) bool { return from == gateway || to == gateway }
	w.pass(time.Minute)
	older, newer := hub.sign(), hub.sign()
	w.pass(time.Second)
	w.drops = func(from, to *device, s Send) bool {
		lost := s.Message.Kind == Want || s.Message.Kind == 0 || from != hub && to != hub
		return (from == gateway || to == gateway) && lost
	}
	w.wantBarred(older, timing.FirstPass+time.Second)
	w.wantBarred(newer, 0)
}

// deafGateway returns a hub, and a gateway behind NAT that hears nothing.
func deafGateway(t *testing.T) (w *world, hub, gateway *device) {
	t.Parallel()
	w = settled(t, 1, 1, 1)
	hub, gateway = w.sites[0][0], w.sites[1][0]
	w.drops = crossing(1)
	return w, hub, gateway
}

// drawn returns what one ask draws from a device.
func (d *device) drawn(asker *device) []Send {
	d.w.pass(timing.Prompt)
	d.Receive(d.w.Now(), asker.key, asker.report(Ask, d.key, 1))
	return d.Drain().Sends
}

func TestOneAskDrawsJustTheMissingOrdersAheadOfItsAnswer(t *testing.T) {
	_, hub, gateway := deafGateway(t)
	held := hub.sign()
	gateway.take(held[:], hub.key)
	hub.drawn(gateway)
	var missing []wire.Key
	for range 20 {
		missing = append(missing, hub.sign())
	}
	sends := hub.drawn(gateway)
	same := func(s Send, order wire.Key) bool { return bytes.Equal(s.Message.Order, order[:]) }
	if last := len(sends) - 1; !slices.EqualFunc(sends[:last], missing, same) || sends[last].Message.Kind != Answer {
		t.Errorf("it drew %+v", sends)
	}
}

func TestAnOrderFromTheMiddleIsRepairedWithNoWant(t *testing.T) {
	_, hub, gateway := deafGateway(t)
	var missing wire.Key
	for i := range 3 * orders.Guesses {
		if order := hub.sign(); i == orders.Guesses {
			missing = order
		} else {
			gateway.take(order[:], hub.key)
		}
	}
	for range 30 {
		if slices.ContainsFunc(hub.drawn(gateway), func(s Send) bool { return bytes.Equal(s.Message.Order, missing[:]) }) {
			return
		}
	}
	t.Error("it was never sent")
}

func TestAHubRepeatsAnOrderAfterOneAsk(t *testing.T) {
	w, hub, gateway := deafGateway(t)
	order := hub.sign()
	w.pass(time.Minute)
	asks, offers := 0, 0
	w.drops = func(from, _ *device, s Send) bool {
		if from == gateway && s.Message.Kind == Ask {
			asks++
			return asks > 1
		}
		if s.Message.Kind == Offer {
			offers++
		}
		return s.Message.Kind != Offer || offers < peers.SilentAfter
	}
	w.wantBarred(order, Promise)
}

// The roamer is idle, so it would not notice for 10 s that its other hubs are dead.
func TestAHubKeepsAfterAFollowerThatFellSilentAsAnOrderPassed(t *testing.T) {
	t.Parallel()
	w := roaming(t, 4, 1, 0, func(*device, *Surroundings) {})
	roamer := w.devices[4]
	hub := w.byKey[roamer.place.First().Key]
	roamer.do(func(now time.Duration) {
		roamer.begin(now)
		for _, p := range roamer.place.Sources {
			roamer.peers.Prompt(p)
		}
	})
	w.pass(time.Second)
	healAt := w.Now() + 2*time.Second
	w.drops = func(from, to *device, s Send) bool {
		return s.Message.Kind == 0 || to == roamer && (from != hub || w.Now() < healAt)
	}
	w.wantBarred(hub.sign(), 3*time.Second, roamer)
}

func TestAFollowerThatHasGoneCostsAHubFewChecks(t *testing.T) {
	t.Parallel()
	w := roaming(t, 4, 1, 0, func(*device, *Surroundings) {})
	roamer := w.devices[4]
	hub := w.byKey[roamer.place.First().Key]
	w.drops = crossing(roamer.site)
	hub.sign()
	asks := w.count(time.Minute, func(from, to *device, s Send) bool { return from == hub && to == roamer && s.Message.Kind == Ask })
	if asks > 16 {
		t.Errorf("%d checks", asks)
	}
}

func TestASuspensionIsRepeatedOnlyWhileItStands(t *testing.T) {
	for _, ended := range []bool{false, true} {
		w := settled(t, 1, 1, 1)
		hub, suspension, laptop := w.sites[0][0], wire.Key{1}, wire.Key{23: 1}
		w.drops = crossing(1)
		hub.v = &view.View{Self: hub.key, Roster: w.roster, Suspended: map[wire.Key]struct{}{laptop: {}}}
		hub.do(func(now time.Duration) {
			hub.Spread(now, Order{Body: suspension[:], From: hub.key, Suspends: []wire.Key{laptop}})
		})
		w.pass(time.Second)
		removal, next := wire.Key{2}, *hub.v
		hub.v, next.Barred = &next, map[wire.Key]struct{}{removal: {}}
		if ended {
			next.Suspended = nil
		}
		hub.do(func(now time.Duration) {
			hub.Spread(now, Order{Body: removal[:], From: hub.key, Bars: []wire.Key{removal}})
		})
		w.pass(time.Minute)
		w.drops = nil
		copies := w.count(Promise, func(_, _ *device, s Send) bool { return string(s.Message.Order) == string(suspension[:]) })
		if w.wantBarred(removal, 0); (copies == 0) != ended {
			t.Errorf("the clinic got %d copies of the suspension; it had ended: %t", copies, ended)
		}
	}
}

func TestALongListOnItsWayDrawsNoMoreLinks(t *testing.T) {
	w := settled(t, 7, 1, 1, 1, 1, 1, 1, 1, 1)
	gateway, many := w.sites[7][0], map[wire.Key]struct{}{}
	for i := range 2 * orders.ManyKeys {
		many[wire.Key(wire.Digest("order/1", i))] = struct{}{}
	}
	for _, site := range w.sites[:7] {
		site[0].v = &view.View{Self: site[0].key, Roster: w.roster, Barred: many}
	}
	dialsIn := func(while time.Duration) int {
		dials := w.dials
		for range while / time.Second {
			gateway.do(func(now time.Duration) {
				gateway.begin(now)
				for _, hub := range gateway.hubs.Others() { // as when a full uplink makes its own seem silent
					gateway.peers.Prompt(hub)
				}
			})
			w.pass(time.Second)
		}
		return w.dials - dials
	}
	if n := dialsIn(timing.Pass - time.Second); n > 0 {
		t.Errorf("%d links were made while the list was on its way", n)
	}
	if dialsIn(timing.Chores) == 0 {
		t.Error("the gateway tried no other hub, though its own brought nothing")
	}
}

func TestAnAskWithAnyNumberOfBarredKeysIsAnswered(t *testing.T) {
	t.Parallel()
	w := settled(t, 2, 1, 1)
	d, asker := w.devices[0], w.devices[1]
	d.sign()
	w.pass(time.Minute)
	for bit := range 63 {
		w.pass(timing.Prompt)
		d.Receive(w.Now(), asker.key, Message{Kind: Ask, Flags: Linked, Digest: d.held.Digest() ^ 1<<bit})
		if !slices.ContainsFunc(d.Drain().Sends, func(s Send) bool { return s.Message.Kind == Answer }) {
			t.Errorf("an ask with bit %d of the digest flipped got no answer", bit)
		}
	}
}
