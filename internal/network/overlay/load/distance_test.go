package load

import (
	"testing"
	"time"

	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/peers"
)

func TestNoDistanceIsLearntFromTheIntervalInWhichAQueueBegins(t *testing.T) {
	const rtt, queue = 100 * time.Millisecond, 2 * queueDelay
	var slots column.Slots
	d := distances{least: column.New(&slots, peers.Unmeasured)}
	witness, caller := &peers.Peer{Slot: slots.Take()}, &peers.Peer{Slot: slots.Take()}
	d.answered(witness, rtt)
	d.endInterval(0, true)

	for _, took := range []time.Duration{rtt, rtt + queue, rtt + queue} {
		d.answered(witness, took)
	}
	d.answered(caller, rtt+queue)
	d.endInterval(GaugeFor, true)
	if excess, known := d.answered(caller, rtt+queue); known {
		t.Errorf("the caller shows a queue of %v", excess)
	}
}
