package route

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
)

func TestAStrangerGetsNeitherTheDirectoryNorARelay(t *testing.T) {
	key := wire.KeyFromSeed([32]byte{9}).Public()
	for name, pkt := range map[string]packet.Packet{
		"a lookup": {Type: packet.Message, From: key, Channel: packet.Lookups},
		"a record": {Type: packet.Message, From: key, Channel: packet.Records, Body: releasedRecords(t)},
		"a relay":  packet.Packet{Type: packet.Link, Body: []byte{0x40}}.Wrap(packet.Forward, otherKey),
	} {
		n := routedNode(t)
		n.answered(n.peers.GetCaller(key), peers.Path{Hop: stranger}, &probe.Probe{Answer: probe.Challenge{At: n.ev.Now}})
		n.Flush()
		n.Receive(0, stranger, pkt)
		if drops := n.Stats().Drops; drops[wire.ErrStranger] != 1 {
			t.Errorf("for %s it dropped %v", name, drops)
		}
	}
}
