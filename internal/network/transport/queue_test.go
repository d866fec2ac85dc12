package transport

import (
	"testing"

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
