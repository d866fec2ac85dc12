package transport

import (
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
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

func TestAStreamIsSharedAmongThoseRelayedOverIt(t *testing.T) {
	s := &stream{ready: make(chan struct{}, 1)}
	for sender, count := range []int{10_000, 5} {
		p := packet.Packet{Type: packet.Tunnel, Body: append([]byte{4}, make([]byte, 1000*sender+300)...)}.Wrap(packet.Forwarded, wire.Key{byte(1 + sender)})
		s.send(slices.Repeat([][]byte{p.Append(nil, packet.Pair{})}, count))
	}
	light := 0
	for range 4 {
		deliverFrames(s.next(nil), func(run []byte, segment int) {
			if segment > 1000 {
				light += len(run) / segment
			}
		})
	}
	if queued := s.lanes[packet.DataLane].windowed.cost; light != 5 || queued > laneRoom {
		t.Errorf("%d of the light sender's 5 packets left in four writes, and %d bytes wait", light, queued)
	}
}

func TestOnlyALinkThatIsFastNowGetsLargeWrites(t *testing.T) {
	now := time.Now()
	p := pace{since: now, bytes: 10 << 20}
	if got := p.limit(now.Add(paceWindow)); got != mostWrite {
		t.Errorf("%d bytes on a fast link", got)
	}
	p.bytes = mostWrite
	if got := p.limit(now.Add(time.Second)); got != unsent {
		t.Errorf("%d bytes after a write that took a second", got)
	}
}

func TestFramesComeOutAsTheyWentInHoweverTheyAreCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 1, 4)).Draw(t, "packets")
		var sent, held []byte
		var got [][]byte
		for _, p := range want {
			sent = append(append(sent, 0, byte(len(p))), p...)
		}
		for piece := range slices.Chunk(sent, rapid.IntRange(1, 50).Draw(t, "read")) {
			held, _ = deliverFrames(append(held, piece...), func(run []byte, segment int) {
				got = slices.AppendSeq(got, slices.Chunk(slices.Clone(run), segment))
			})
		}
		if !slices.EqualFunc(got, want, slices.Equal) || len(held) > 0 {
			t.Fatalf("got %v, and %v is left", got, held)
		}
	})
}

func TestAStreamWritesNoOversizedPacket(t *testing.T) {
	s, small := &stream{window: newWindow()}, slices.Repeat([]byte{tunnelData}, 100)
	s.send([][]byte{slices.Repeat([]byte{tunnelData}, 1<<16)})
	s.send([][]byte{slices.Repeat([]byte{tunnelData}, packet.MaxSize+1), small})
	if written := s.next(nil); !slices.Equal(written, append([]byte{0, 100}, small...)) {
		t.Errorf("it wrote %d bytes", len(written))
	}
}

func TestAnOversizedFrameDoesNotEndTheStream(t *testing.T) {
	var data, got []byte
	for i, size := range []int{100, packet.MaxSize + 1, 100} {
		data = append(binary.BigEndian.AppendUint16(data, uint16(size)), slices.Repeat([]byte{byte(i)}, size)...)
	}
	rest, ok := deliverFrames(data, func(run []byte, _ int) { got = append(got, run...) })
	if want := append(make([]byte, 100), slices.Repeat([]byte{2}, 100)...); !ok || len(rest) > 0 || !slices.Equal(got, want) {
		t.Errorf("the stream goes on: %t, with %d bytes delivered and %d left", ok, len(got), len(rest))
	}
}
