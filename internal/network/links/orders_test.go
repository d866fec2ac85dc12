package links

import (
	"testing"

	"qmesh/internal/network/overlay"
)

func TestOrdersWaitInTurnForABusyNodeAndTheirReaderDoesNot(t *testing.T) {
	var q orderQueue
	spread := make(chan byte)
	for range 2 { // the second time it has been empty
		for i := range byte(3) {
			q.add(overlay.Order{Body: []byte{i}}, func(o overlay.Order) { spread <- o.Body[0] })
		}
		for want := range byte(3) {
			if got := <-spread; got != want {
				t.Fatalf("order %d left in place %d", got, want)
			}
		}
	}
}
