package overlay

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/orders"
	"qmesh/internal/network/timing"
)

// signMany makes an order whose list no other device has, so that none can obey it.
func (d *device) signMany() { d.signManyWith(nil) }

func (d *device) signManyWith(brief []byte) {
	o, v, old := Order{Body: []byte("a long list"), Brief: brief, From: d.key}, *d.v, d.v.Barred
	d.v, v.Barred = &v, map[wire.Key]struct{}{}
	maps.Insert(v.Barred, maps.All(old))
	for i := range 2 * orders.ManyKeys {
		key := wire.Key(wire.Digest("order/1", i))
		o.Bars, d.barredAt[key], v.Barred[key] = append(o.Bars, key), d.w.Now(), struct{}{}
	}
	d.do(func(now time.Duration) { d.Spread(now, o) })
}

// The site stays behind for as long as the order's list is on its way.
func TestAnOrderAgainstManyIsSeldomRepeated(t *testing.T) {
	w := settled(t, 1, 1, 1)
	hub, gateway := w.sites[0][0], w.sites[1][0]
	offers := 0
	w.drops = func(_, to *device, s Send) bool {
		offer := to == gateway && s.Message.Kind == Offer
		if offer {
			offers++
		}
		return offer
	}
	ask := Message{Kind: Ask, Flags: Source, Digest: gateway.held.Digest()}
	hub.signMany()
	for range 3 * timing.FirstPass / timing.Round {
		hub.do(func(now time.Duration) { hub.Receive(now, gateway.key, ask) })
		w.pass(timing.Round)
	}
	if offers < 2 || offers > 7 {
		t.Errorf("the order was sent %d times", offers)
	}
}

// No link is bringing such a list, so a lost copy would otherwise cost seconds.
func TestAListThatFitsDatagramsIsRepairedAtEachCheck(t *testing.T) {
	w := settled(t, 1, 1, 1)
	hub, gateway := w.sites[0][0], w.sites[1][0]
	brief, offers := []byte("a packed list"), 0
	w.drops = func(_, to *device, s Send) bool {
		if to == gateway && bytes.Equal(s.Message.Order, brief) {
			offers++
		}
		return s.Message.Kind == Offer
	}
	ask := Message{Kind: Ask, Flags: Source, Digest: gateway.held.Digest()}
	hub.signManyWith(brief)
	for check := range timing.FirstPass / timing.Round {
		offers = 0
		hub.do(func(now time.Duration) { hub.Receive(now, gateway.key, ask) })
		if w.pass(timing.Round); offers == 0 {
			t.Errorf("check %d drew no copy", check)
		}
	}
}

// Nobody can show that it has the order, so each would be sent it in every turn.
func TestBusyHubsLeaveTheirUplinksToALongListAtFirst(t *testing.T) {
	w, all := roamers(t, 4, 220)
	unlinked := map[[2]*device]bool{}
	w.drops = func(from, to *device, s Send) bool {
		if s.Message.Kind == Offer && slices.Contains(all, to) && !from.peers.Get(to.key).Linked() {
			unlinked[[2]*device{from, to}] = true
		}
		return s.Message.Kind == Offer || s.Message.Kind == 0 // and no link brings the list
	}
	for _, hub := range w.devices[:4] {
		hub.signMany()
	}
	if w.pass(timing.FirstPass / 2); len(unlinked) > 0 {
		t.Errorf("%d copies went beside the links", len(unlinked))
	}
	if w.pass(timing.FirstPass / 2); len(unlinked) < 2*len(all) {
		t.Errorf("only %d did later, so a liar would keep the list from its callers", len(unlinked))
	}
}
