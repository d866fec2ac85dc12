package route

import (
	"testing"

	"qmesh/internal/network/packet"
)

func TestTheNewestPacketsAreHeldInNoMoreRoomThanTheyNeed(t *testing.T) {
	var n Node
	var p peer
	for i := range byte(5 * maxHeld) {
		n.hold(&p, packet.Packet{Body: []byte{i}}, path{})
		if cap(p.held) > maxHeld+1 {
			t.Fatalf("room for %d after %d packets", cap(p.held), i+1)
		}
	}
	for i, h := range p.held {
		if len(p.held) != maxHeld || h.packet.Body[0] != byte(4*maxHeld+i) {
			t.Errorf("packet %d of %d is %v", i, len(p.held), h.packet.Body)
		}
	}
}
