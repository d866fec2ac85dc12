package overlay

import (
	"maps"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/orders"
	"qmesh/internal/network/timing"
)

// signMany makes an order whose list no other device has, so that none can obey it.
func (d *device) signMany() {
	o, v, old := Order{Body: []byte("a long list"), From: d.key}, *d.v, d.v.Barred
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
