package overlay

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/orders"
	"qmesh/internal/network/timing"
)

// The site stays behind for as long as the order's list is on its way.
func TestAnOrderAgainstManyIsSeldomRepeated(t *testing.T) {
	w := settled(t, 1, 1, 1)
	hub, gateway := w.sites[0][0], w.sites[1][0]
	for i := range 2 * orders.ManyKeys {
		hub.barredAt[wire.Key(wire.Digest("order/1", i))] = w.Now()
	}
	offers := 0
	w.drops = func(_, to *device, s Send) bool {
		offer := to == gateway && s.Message.Kind == Offer
		if offer {
			offers++
		}
		return offer
	}
	ask := Message{Kind: Ask, Flags: Source, Digest: gateway.held.Digest()}
	hub.sign()
	for range 3 * timing.FirstPass / timing.Round {
		hub.do(func(now time.Duration) { hub.Receive(now, gateway.key, ask) })
		w.pass(timing.Round)
	}
	if offers < 2 || offers > 7 {
		t.Errorf("the order was sent %d times", offers)
	}
}
