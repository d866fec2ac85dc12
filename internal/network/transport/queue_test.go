package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

func TestAFloodFromOneMemberCostsTheOthersNothing(t *testing.T) {
	m := new(Mux)
	m.tunnels.queue = newQueue(0)
	const flooder, others = 0, 200
	arrive := func(member byte) {
		m.handOver(packet.Tunnel, packet.Run{Data: make([]byte, 1400), Segment: 1400}, packet.Remote{Key: wire.Key{member, 1}}, nil)
	}
	for member := range byte(others) {
		for range 100 {
			arrive(flooder)
		}
		arrive(1 + member)
	}
	served := 0
	for range others + 2*fairTurn/smallBuffer {
		if a, _ := m.tunnels.queue.take(); a.From.Key[0] != flooder {
			served++
		}
	}
	if held := m.tunnels.queue.waiting.cost; served != others || held > queueRoom {
		t.Errorf("%d of %d others were served in the first turns, and %d bytes are held", served, others, held)
	}
}

func TestASmallDeviceQueuesLittle(t *testing.T) {
	m := &Mux{config: Config{Small: true}}
	m.tunnels.queue = newQueue(0)
	run := packet.Run{Data: make([]byte, 1400), Segment: 1400}
	for range queueRoom / smallBuffer {
		m.handOver(packet.Tunnel, run, packet.Remote{}, nil)
	}
	if held := m.tunnels.queue.waiting.cost; held < smallRoom || held > smallRoom+smallBuffer {
		t.Errorf("%d bytes are held", held)
	}
}

func TestAnOverloadedQueueServesNothingLateAndNoLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := fairQueue[time.Time]{patience: queuePatience}
		for range 500 {
			for sender := range packet.ID(10) {
				q.push(sender, time.Now(), 100)
			}
			time.Sleep(10 * time.Millisecond)
			if sent, ok := q.pop(); !ok || time.Since(sent) > queuePatience {
				t.Fatalf("served: %v, after %v", ok, time.Since(sent))
			}
		}
	})
}

func TestAPauseCostsAQueueNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := fairQueue[int]{patience: queuePatience}
		for pause := range 10 {
			for i := range 100 {
				q.push(1, i, 100)
			}
			time.Sleep(5 * time.Second)
			for want := range 100 {
				if got, ok := q.pop(); !ok || got != want {
					t.Fatalf("after pause %d, item %d is lost", pause, want)
				}
			}
		}
	})
}
