package transport

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/bpf"

	"qmesh/internal/base/batch"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/udp"
)

// The kernel drops whatever finds a socket full, so one sender's flood costs every other sender the same share of its packets.
// Each queue therefore has a spill, which is a second socket with a reader of its own. When a queue falls behind, the kernel is told
// to put its heavy senders' packets in the spill. If there are none, as in a flood from forged addresses, it does that with
// all senders but the Regulars. See journal/floods.md.

const (
	// A sender is heavy if it has sent heavyCount of the censusSize packets that are read next.
	censusSize, heavyCount = 128, 8
	// mostHeavy keeps the program within what any kernel allows.
	mostHeavy = 16
)

// A sender is a hash of a datagram's source address and, if that is a relay's, of where the relay had it from.
type sender = uint32

// senderSeed keeps others from choosing an address that hashes like a Regular's.
var senderSeed = rand.Uint32() | 1

func senderOf(from netip.AddrPort, data []byte) sender {
	words := from.Addr().AsSlice()
	if len(data) > 4 && data[0] == packet.Forwarded {
		words = append(words, data[1:5]...)
	}
	hash := sender(from.Port())
	for word := range slices.Chunk(words, 4) {
		hash = hash*senderSeed + binary.BigEndian.Uint32(word)
	}
	return hash
}

// senderProgram is senderOf, with its result in A. Only the kernel can run it.
func senderProgram(offset uint32) program {
	const ipHeader = 1<<32 - 0x100000 // SKF_NET_OFF
	mix := func(offsets ...uint32) (p program) {
		for _, at := range offsets {
			p = append(p, bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: senderSeed}, bpf.TAX{}, bpf.LoadAbsolute{Off: at, Size: 4}, bpf.ALUOpX{Op: bpf.ALUOpAdd})
		}
		return append(p, bpf.StoreScratch{N: senderCell})
	}
	version := program{bpf.LoadAbsolute{Off: ipHeader, Size: 1}, bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 4}}
	ipv4 := append(program{bpf.LoadMemShift{Off: ipHeader}, bpf.LoadIndirect{Off: ipHeader, Size: 2}}, mix(ipHeader+12)...)
	ipv6 := append(program{bpf.LoadAbsolute{Off: ipHeader + 40, Size: 2}}, mix(ipHeader+8, ipHeader+12, ipHeader+16, ipHeader+20)...)
	origin := append(program{bpf.LoadScratch{N: senderCell}}, mix(offset+1)...)
	relayed := append(program{bpf.LoadAbsolute{Off: offset, Size: 1}}, when(bpf.JumpEqual, packet.Forwarded, origin)...)
	return slices.Concat(
		version, program{bpf.StoreScratch{N: senderCell}}, when(bpf.JumpEqual, 4, ipv4),
		version, when(bpf.JumpEqual, 6, ipv6),
		program{bpf.LoadExtension{Num: bpf.ExtLen}}, when(bpf.JumpGreaterThan, offset+4, relayed),
		program{bpf.LoadScratch{N: senderCell}},
	)
}

// A census counts who has filled a queue.
type census = map[sender]int

// Guard bounds the sockets' queues in time, and has them watched for floods. Call it before any is read.
func (s *Sorter) Guard(r Receiver) {
	for i, conn := range s.Conns {
		if queue := i % queues; queue != RemovalQueue && len(s.Conns) > 1 {
			conn.SetBound(udp.Bound{Patience: patienceOf(queue, socketPatience), Yield: s.yielder(), Overflowed: s.censusTaker(i, r)})
		}
	}
}

// censusTaker serves a spill too, so that a sender stays there for as long as it floods.
func (s *Sorter) censusTaker(socket int, r Receiver) func(udp.Message, int) bool {
	var counts census
	return func(m udp.Message, number int) (more bool) {
		if number == 0 {
			counts = census{}
		}
		counts[senderOf(m.From, m.Data[min(int(s.offset), len(m.Data)):])]++
		// A move would reorder a transfer, so that waits until it is seen to be in somebody's way.
		if alone := socket == int(packet.DataLane) && len(counts) == 1; alone || number+1 < censusSize {
			return true
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.shutOut(r, func(until time.Time) { s.floods.blame(socket%queues, counts, until) })
		return false
	}
}

// yielder has a reader give way while there is a flood. Go would let it run for 10 ms at a time, and the tunnels' reader takes 0.3.
func (s *Sorter) yielder() func() {
	yield := batch.Yielder()
	return func() {
		if s.spilling.Load() {
			yield()
		}
	}
}

// floods says whose packets go to the spills, and until when.
type floods struct {
	regulars  []sender
	heavy     [spills]map[sender]time.Time
	strangers [spills]time.Time
}

// blame acts on a queue's census.
func (f *floods) blame(queue int, counts census, until time.Time) {
	if f.heavy[queue] == nil {
		f.heavy[queue] = map[sender]time.Time{}
	}
	fromStrangers := 0
	for from, count := range counts {
		switch _, spilled := f.heavy[queue][from]; {
		case count >= heavyCount && (spilled || len(f.heavy[queue]) < mostHeavy):
			f.heavy[queue][from] = until
		case !slices.Contains(f.regulars, from):
			fromStrangers += count
		}
	}
	if fromStrangers > censusSize/2 {
		f.strangers[queue] = until
	}
}

func (f *floods) expire(now time.Time) {
	for queue := range spills {
		maps.DeleteFunc(f.heavy[queue], func(_ sender, until time.Time) bool { return now.After(until) })
		if now.After(f.strangers[queue]) {
			f.strangers[queue] = time.Time{}
		}
	}
}

func (f *floods) any() bool {
	return f.strangers != [spills]time.Time{} || slices.ContainsFunc(f.heavy[:], func(h map[sender]time.Time) bool { return len(h) > 0 })
}

// program leaves a bit in spillsCell for each queue whose spill takes the datagram's sender.
func (f *floods) program(offset uint32) program {
	set := func(bits uint32) program {
		return program{bpf.LoadConstant{Val: bits}, bpf.StoreScratch{N: spillsCell}}
	}
	if !f.any() {
		return set(0)
	}
	var strangers uint32
	var heavy program
	for queue := range spills {
		if !f.strangers[queue].IsZero() {
			strangers |= 1 << queue
		}
		add := program{bpf.LoadScratch{N: spillsCell}, bpf.ALUOpConstant{Op: bpf.ALUOpOr, Val: 1 << queue}, bpf.StoreScratch{N: spillsCell}}
		heavy = slices.Concat(heavy, program{bpf.LoadScratch{N: senderCell}}, ifAmong(slices.Collect(maps.Keys(f.heavy[queue])), add))
	}
	p := slices.Concat(set(strangers), senderProgram(offset))
	if strangers != 0 {
		for some := range slices.Chunk(slices.Sorted(slices.Values(f.regulars)), maxRegulars) {
			p = append(p, ifAmong(some, set(0))...)
		}
	}
	return append(p, heavy...)
}
