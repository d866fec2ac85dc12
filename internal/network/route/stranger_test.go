package route

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

func TestAStrangerGetsNeitherTheDirectoryNorARelay(t *testing.T) {
	key := wire.KeyFromSeed([32]byte{9}).Public()
	for name, pkt := range map[string]packet.Packet{
		"a lookup": {Type: packet.Message, From: key, Channel: packet.Lookups},
		"a record": {Type: packet.Message, From: key, Channel: packet.Records, Body: releasedRecords(t)},
		"a relay":  packet.Packet{Type: packet.Link, Body: []byte{0x40}}.Wrap(packet.Forward, otherKey),
	} {
		n := routedNode(t)
		n.answered(n.insert(key, false), path{Hop: stranger}, probe{Answer: challenge{At: n.now}})
		n.Flush()
		n.Receive(0, stranger, pkt)
		if drops := n.Stats().Drops; drops[wire.ErrStranger] != 1 {
			t.Errorf("for %s it dropped %v", name, drops)
		}
	}
}
