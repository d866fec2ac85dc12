package send

import (
	"testing"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
)

func TestTheNewestPacketsAreHeldInNoMoreRoomThanTheyNeed(t *testing.T) {
	ev := &event.Context{}
	table := peers.NewTable(ev)
	h, p := NewHeld(New(ev, table, nil, nil, nil), nil), &peers.Peer{Slot: table.Slots.Take()}
	for i := range byte(5 * maxHeld) {
		h.Hold(p, packet.Packet{Body: []byte{i}}, peers.Path{})
		if room := cap(*h.packets.Read(p.Slot)); room > maxHeld+1 {
			t.Fatalf("room for %d after %d packets", room, i+1)
		}
	}
	held := h.take(p)
	if len(held) != maxHeld {
		t.Fatalf("%d packets are held", len(held))
	}
	for i, each := range held {
		if each.packet.Body[0] != byte(4*maxHeld+i) {
			t.Errorf("packet %d is %v", i, each.packet.Body)
		}
	}
}
