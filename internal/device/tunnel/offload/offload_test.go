package offload

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"pgregory.net/rapid"
)

var src, dst = tcpip.AddrFrom4([4]byte{10, 0, 0, 1}), tcpip.AddrFrom4([4]byte{10, 0, 0, 2})

// seal sets a packet's checksums with gVisor's code, which shares none of this package's.
func seal(packet header.IPv4) {
	packet.SetChecksum(0)
	packet.SetChecksum(^packet.CalculateChecksum())
	body, at := packet.Payload(), checksumAt(packet)
	be.PutUint16(packet[at:], 0)
	sum := ^checksum.Checksum(body, header.PseudoHeaderChecksum(packet.TransportProtocol(), packet.SourceAddress(), packet.DestinationAddress(), uint16(len(body))))
	if sum == 0 {
		sum = 0xffff
	}
	be.PutUint16(packet[at:], sum)
}

// flow returns the packets that carry data, each behind room for a frame's header.
func flow(proto uint8, data []byte, size int) (bufs [][]byte) {
	for i, payload := range slices.Collect(slices.Chunk(data, size)) {
		body := make([]byte, udpSize)
		header.UDP(body).Encode(&header.UDPFields{SrcPort: 1, DstPort: 2, Length: uint16(udpSize + len(payload))})
		if proto == tcp {
			body = make([]byte, tcpLeast+12)
			fields := header.TCPFields{SrcPort: 1, DstPort: 2, SeqNum: uint32(i*size - 100), DataOffset: uint8(len(body)), Flags: header.TCPFlagAck}
			if (i+1)*size >= len(data) {
				fields.Flags |= header.TCPFlagPsh
			}
			header.TCP(body).Encode(&fields)
		}
		buf := slices.Concat(make([]byte, HeaderSize+ipSize), body, payload)
		packet := header.IPv4(buf[HeaderSize:])
		packet.Encode(&header.IPv4Fields{TotalLength: uint16(len(packet)), ID: uint16(i - 2), TTL: 9, Protocol: proto, SrcAddr: src, DstAddr: dst})
		seal(packet)
		bufs = append(bufs, buf)
	}
	return bufs
}

// roundTrip checks that joining and splitting give back the same packets, and returns how many frames they made.
func roundTrip(t rapid.TB, bufs [][]byte) (frames int) {
	var want, got [][]byte
	for _, buf := range bufs {
		want = append(want, bytes.Clone(buf[HeaderSize:]))
	}
	for ; len(bufs) > 0; frames++ {
		parts := Join(nil, bufs, HeaderSize, true)
		bufs = bufs[len(parts):]
		var s Splitter
		for s.Reset(slices.Concat(parts...)); s.More(); {
			buf := make([]byte, 2000)
			got = append(got, buf[:s.Next(buf)])
		}
	}
	if !slices.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("%x\ncame back as\n%x", want, got)
	}
	return frames
}

func drawFlow(t *rapid.T) [][]byte {
	size := rapid.IntRange(1, 1400).Draw(t, "size")
	data := bytes.Repeat(rapid.SliceOfN(rapid.Byte(), 7, 7).Draw(t, "data"), 9000)[:rapid.IntRange(1, 40*size).Draw(t, "length")]
	return flow(rapid.SampledFrom([]uint8{tcp, udp}).Draw(t, "protocol"), data, size)
}

func TestAFlowMakesOneFrame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		if frames := roundTrip(t, drawFlow(t)); frames != 1 {
			t.Fatalf("%d frames", frames)
		}
	})
	for _, size := range []int{10, 1400} { // too many packets for one, and too many bytes
		if frames := roundTrip(t, flow(tcp, make([]byte, 70*size), size)); frames != 2 {
			t.Errorf("70 packets of %d bytes made %d frames", size, frames)
		}
	}
}

// The gate has judged each packet by its own header, and a wrong checksum must stay wrong.
func TestJoiningHidesNoDifference(t *testing.T) {
	for _, proto := range []uint8{tcp, udp} {
		for i := range 3 {
			for bit := range 8 * len(flow(proto, make([]byte, 4), 4)[0][HeaderSize:]) {
				for _, resealed := range []bool{false, true} {
					bufs := flow(proto, make([]byte, 12), 4)
					packet := header.IPv4(bufs[i][HeaderSize:])
					if packet[bit/8] ^= 1 << (bit % 8); resealed && packet.IsValid(len(packet)) && len(packet) >= checksumAt(packet)+2 {
						seal(packet)
					}
					roundTrip(t, bufs)
				}
			}
		}
	}
}

func TestAPacketThatDoesNotFitComesInFragments(t *testing.T) {
	for _, more := range []uint8{0, header.IPv4FlagMoreFragments} { // it may be a fragment itself
		for size := 100; size < 400; size++ {
			frame := make([]byte, HeaderSize+ipSize+size)
			packet, start := header.IPv4(frame[HeaderSize:]), uint16(more)*800
			_, _ = rand.NewChaCha8([32]byte{}).Read(packet)
			packet.Encode(&header.IPv4Fields{TotalLength: uint16(len(packet)), ID: 7, Flags: more | header.IPv4FlagDontFragment, FragmentOffset: start})
			var s Splitter
			var joined []byte
			for s.Reset(frame); s.More(); {
				buf := make([]byte, 101)
				f := header.IPv4(buf[:s.Next(buf)])
				sound := f.IsValid(len(f)) && f.IsChecksumValid() && f.ID() == 7
				if !sound || int(f.FragmentOffset()-start) != len(joined) || f.More() != (s.More() || more != 0) {
					t.Fatalf("of %d bytes, after %d comes %x", size, len(joined), []byte(f))
				}
				joined = append(joined, f.Payload()...)
			}
			if !bytes.Equal(joined, packet.Payload()) {
				t.Fatalf("%d bytes come out as %d", size, len(joined))
			}
		}
	}
}

func TestSumAgreesWithGVisor(t *testing.T) {
	random := make([]byte, 1<<16)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for _, data := range [][]byte{random, make([]byte, 1<<16), bytes.Repeat([]byte{0xff}, 1<<16)} {
		for n := range 400 {
			for _, part := range [][]byte{data[n%7:][:n], data[n:]} {
				if got, want := sum(part, uint16(n*163)), checksum.Checksum(part, uint16(n*163)); got != want {
					t.Fatalf("%d bytes: %#x, want %#x", len(part), got, want)
				}
			}
		}
	}
}

func FuzzSplit(f *testing.F) {
	for _, proto := range []uint8{tcp, udp} {
		f.Add(slices.Concat(Join(nil, flow(proto, make([]byte, 20), 8), HeaderSize, true)...))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var s Splitter
		for s.Reset(frame); s.More(); {
			buf := make([]byte, 100)
			if packet := buf[:s.Next(buf)]; len(packet) > 0 && frame[1] != whole && !intact(packet) {
				t.Errorf("made %x", packet)
			}
		}
	})
}

func FuzzJoin(f *testing.F) {
	for _, proto := range []uint8{tcp, udp} {
		bufs := flow(proto, make([]byte, 16), 8)
		f.Add(bufs[0][HeaderSize:], bufs[1][HeaderSize:])
	}
	f.Fuzz(func(t *testing.T, a, b []byte) {
		bufs := [][]byte{append(make([]byte, HeaderSize), a...), append(make([]byte, HeaderSize), b...)}
		if len(Join(nil, bufs, HeaderSize, true)) == 2 && (!intact(a) || !intact(b) || !bytes.Equal(a[12:24], b[12:24])) {
			t.Error("joined")
		}
	})
}

// BenchmarkFrame takes 49 packets of 1,280 bytes each time.
func BenchmarkFrame(b *testing.B) {
	bufs := flow(tcp, make([]byte, 49*1228), 1228)
	first, parts := bytes.Clone(bufs[0]), make([][]byte, MaxJoined)
	b.Run("join", func(b *testing.B) {
		for b.Loop() {
			copy(bufs[0], first)
			parts = Join(parts[:0], bufs, HeaderSize, true)
		}
	})
	frame := slices.Concat(parts...)
	b.Run("split", func(b *testing.B) {
		var s Splitter
		for b.Loop() {
			s.Reset(frame)
			for i := 0; s.More(); i++ {
				s.Next(bufs[i][HeaderSize:])
			}
		}
	})
}
