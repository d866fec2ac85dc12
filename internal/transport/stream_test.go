package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/route"
	"qmesh/internal/wire"
)

func TestAStreamSendsByLaneAndDropsAllButOrdersThatHaveWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := wire.KeyFromSeed([32]byte{1})
		pair, _ := packet.NewPair(key.Exchange(), key.Public(), key.Public(), wire.Hash{})
		all, s := new(streams), &stream{ready: make(chan struct{}, 1)}
		all.open.Store(uint64(1), s)
		// Each packet's size is its name.
		send := func(size int, kind packet.Type, channel packet.Channel) {
			p := packet.Packet{Type: kind, Channel: channel}
			p.Body = append([]byte{4}, make([]byte, size-p.Size()-1)...)
			all.send(route.Hop{Stream: 1}, p.Append(nil, pair))
		}
		send(100, packet.Tunnel, 0)
		send(101, packet.Message, packet.Probes)
		send(102, packet.Message, packet.Urgent)
		time.Sleep(time.Minute)
		send(103, packet.Tunnel, 0)
		send(104, packet.Message, packet.Handshakes)
		send(105, packet.Message, packet.Replica)
		send(106, packet.Message, packet.Urgent)
		var sizes []byte
		for frames := s.next(nil); len(frames) > 0; frames = frames[2+int(frames[1]):] {
			sizes = append(sizes, frames[1])
		}
		if string(sizes) != string([]byte{102, 106, 105, 104, 103}) {
			t.Errorf("these left: %v", sizes)
		}
	})
}
