package repair

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"pgregory.net/rapid"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/wg"
)

const ms = time.Millisecond

// A line joins a sender to a Receiver, a millisecond at a time. Its messages are not encrypted. Port 0 stands for UDP.
type line struct {
	t    interface{ Fatalf(string, ...any) }
	now  time.Duration
	trip time.Duration
	// queued is added to the way there, and loses is asked about each message either way.
	queued time.Duration
	loses  func(message []byte) bool
	due    map[time.Duration][]func()
	// forges is set if the sender lies. What false parity rebuilds is dropped, as the cipher would.
	forges bool

	offer     Offer
	store     Store[int, []byte]
	protector Protector[int]
	next      ID
	seq       map[uint16]uint32
	sent      map[ID][]byte
	// extra counts repeats and parity.
	extra int

	room     Room
	receiver *Receiver
	stepAt   time.Duration
	counts   Counts
	cameAt   map[ID]time.Duration
	// longest is the longest that a packet of each port has been held. holes counts those that went on out of order.
	longest        map[uint16]time.Duration
	expected       map[uint16]uint32
	arrived, holes int
}

func newLine(t interface{ Fatalf(string, ...any) }, trip time.Duration) *line {
	l := &line{
		t: t, now: time.Second, trip: trip, loses: func([]byte) bool { return false }, due: map[time.Duration][]func(){}, next: ID{Session: 1},
		seq: map[uint16]uint32{}, sent: map[ID][]byte{}, cameAt: map[ID]time.Duration{}, longest: map[uint16]time.Duration{}, expected: map[uint16]uint32{},
	}
	l.receiver = NewReceiver(&l.room)
	return l
}

func message(id ID, port uint16, seq uint32, size int) []byte {
	proto := uint8(policy.TCP)
	if port == 0 {
		proto = policy.UDP
	}
	buf, body := ippacket.New(tcpip.AddrFrom4([4]byte{1}), tcpip.AddrFrom4([4]byte{2}), proto, header.TCPMinimumSize+size)
	header.TCP(body).Encode(&header.TCPFields{SrcPort: port, SeqNum: seq, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagAck})
	for i := range size {
		body[header.TCPMinimumSize+i] = byte(id.Counter) + byte(i)
	}
	binary.LittleEndian.PutUint32(buf, uint32(wg.Transport))
	binary.LittleEndian.PutUint32(buf[4:], id.Session)
	binary.LittleEndian.PutUint64(buf[8:], id.Counter)
	return buf
}

func (l *line) after(wait time.Duration, message []byte, arrive func()) {
	if at := (l.now + wait).Truncate(ms); !l.loses(message) {
		l.due[at] = append(l.due[at], arrive)
	}
}

func (l *line) carry(messages ...[]byte) {
	for _, m := range messages {
		l.after(l.trip/2+l.queued, m, func() { l.take(m) })
	}
}

func (l *line) send(port uint16, size int) {
	if l.next.Counter%8 == 0 {
		probe := Probe{Sent: l.now, Trip: l.trip, Keeps: l.offer.Keeps(l.now)}
		l.after(l.trip/2+l.queued, nil, func() { l.receiver.Probed(l.now, probe) })
	}
	m := message(l.next, port, l.seq[port], size)
	l.sent[l.next], l.seq[port] = m, l.seq[port]+uint32(size)
	l.next.Counter++
	if l.carry(m); l.offer.Keeps(l.now) {
		if port != 0 {
			l.store.Keep(l.now, 0, IDOf(m), len(m), m)
		}
		l.sendParity(l.protector.Add(l.now, m, 0))
	}
	l.offer.Sending(l.now, 1, len(m))
}

func (l *line) sendParity(blocks []Block[int]) {
	for _, b := range blocks {
		parity := b.Parity()
		if longest := slices.MaxFunc(b.messages, func(a, b []byte) int { return len(a) - len(b) }); len(parity[0]) > len(longest) {
			l.t.Fatalf("parity of %d bytes follows messages of up to %d", len(parity[0]), len(longest))
		}
		l.extra += len(parity)
		l.carry(parity...)
	}
}

func (l *line) take(m []byte) {
	if !IsParity(m) {
		l.open(m)
	}
	if l.receiver.WantsSealed() {
		for _, rebuilt := range l.receiver.Rebuild(l.now, [][]byte{m}) {
			l.open(rebuilt)
		}
	}
	l.step()
}

func (l *line) open(m []byte) {
	id := IDOf(m)
	if !bytes.Equal(m, l.sent[id]) {
		if l.forges {
			return
		}
		l.t.Fatalf("message %v is not what was sent", id)
	}
	opened := l.receiver.Note(l.now, id.Session, [][]byte{bytes.Clone(m)})
	if _, replayed := l.cameAt[id]; len(opened) == 0 && !replayed && !l.forges {
		l.t.Fatalf("message %v was taken for a spare", id)
	} else if !replayed {
		l.cameAt[id] = l.now
		l.deliver(l.receiver.Sort(l.now, id.Session, opened))
	}
}

func (l *line) deliver(bufs [][]byte) {
	for _, buf := range bufs {
		tcp := header.TCP(buf[ippacket.Headroom+header.IPv4MinimumSize:])
		port := tcp.SourcePort()
		l.arrived, l.longest[port] = l.arrived+1, max(l.longest[port], l.now-l.cameAt[IDOf(buf)])
		if port != 0 && tcp.SequenceNumber() != l.expected[port] {
			l.holes++
		}
		l.expected[port] = tcp.SequenceNumber() + uint32(len(tcp.Payload()))
	}
}

func (l *line) step() {
	s := l.receiver.Step(l.now)
	l.stepAt, l.counts = s.Next, Counts{l.counts.Sent + s.Counts.Sent, l.counts.Lost + s.Counts.Lost, l.counts.Repaired + s.Counts.Repaired}
	if l.deliver(s.Released); s.Request {
		l.after(l.trip/2, nil, func() {
			l.offer.Requested()
			repeats := l.store.Repeat(l.now, 0, s.Ask)
			l.extra += len(repeats)
			l.carry(repeats...)
			l.protector.Request(s.Parity)
		})
	}
}

func (l *line) wait(d time.Duration) {
	for end := l.now + d; l.now < end; {
		l.now += ms
		for _, arrive := range l.due[l.now] {
			arrive()
		}
		delete(l.due, l.now)
		if l.sendParity(l.protector.Flush(l.now)); l.now >= l.stepAt {
			l.step()
		}
	}
}

// upload sends a full packet each millisecond.
func (l *line) upload(packets int) {
	for range packets {
		l.send(1, 1200)
		l.wait(ms)
	}
}

// losesEvery loses runs of data the first time that they are sent.
func losesEvery(period, run uint64) func([]byte) bool {
	seen := map[ID]bool{}
	return func(m []byte) bool {
		if m == nil || IsParity(m) || seen[IDOf(m)] {
			return false
		}
		seen[IDOf(m)] = true
		return (wg.Counter(m)+period/2)%period < run
	}
}

func TestLossesAreHiddenAndNothingIsDamagedOrLeftBehind(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLine(t, time.Duration(rapid.IntRange(20, 700).Draw(t, "half the trip"))*2*ms)
		random, run := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.Uint64Range(1, 20).Draw(t, "run")
		noise := rapid.SampledFrom([]float64{0, 0, 0.01, 0.3}).Draw(t, "loss of anything")
		data := losesEvery(rapid.Uint64Range(50+20*run, 500).Draw(t, "period"), run)
		l.loses = func(m []byte) bool { return data(m) || random.Float64() < noise }
		l.next.Counter = rapid.SampledFrom([]uint64{0, 1<<24 - 1216}).Draw(t, "first counter")
		l.seq[1] = rapid.SampledFrom([]uint32{0, 1<<32 - 300_000}).Draw(t, "first sequence number")
		l.expected[1], l.loses = l.seq[1], skipFirst(l.loses, 2)
		const packets = 1500
		for range packets {
			l.send(uint16(random.IntN(4)), []int{1, 1200, 1200, 1 + random.IntN(1200)}[random.IntN(4)])
			l.wait(time.Duration(random.IntN(3)) * ms)
		}
		l.loses = func([]byte) bool { return false }
		l.send(1, 1)
		l.wait(followFor + 2*l.trip + time.Second)
		if noise == 0 && l.holes > 0 {
			t.Fatalf("TCP saw %d holes", l.holes)
		}
		if l.arrived != len(l.cameAt) || l.room.used.Load() != 0 || !l.receiver.Idle(l.now) || l.store.Sweep(l.now) {
			t.Fatalf("%d of %d packets went on, and %d bytes are held", l.arrived, len(l.cameAt), l.room.used.Load())
		}
		if held := max(l.longest[1], l.longest[2], l.longest[3]); l.longest[0] > 0 || held > l.trip+400*ms {
			t.Fatalf("UDP was held for %v, and TCP for %v", l.longest[0], held)
		}
	})
}

// skipFirst spares the first probe and message, before which no gap can show.
func skipFirst(loses func([]byte) bool, spared int) func([]byte) bool {
	return func(m []byte) bool {
		spared--
		return spared < 0 && loses(m)
	}
}

func TestACleanLineCarriesNothingMoreAndHoldsNothing(t *testing.T) {
	l := newLine(t, 600*ms)
	l.upload(3000)
	if l.wait(time.Second); l.extra > 0 || l.longest[1] > 0 || l.receiver.WantsSealed() || l.arrived != 3000 {
		t.Errorf("%d extra messages, and a wait of %v", l.extra, l.longest[1])
	}
	if l.offer.Keeps(l.now) {
		t.Error("the sender still keeps its messages")
	}
}

func TestReorderingIsNotTakenForLoss(t *testing.T) {
	l := newLine(t, 600*ms)
	for range 60 {
		l.upload(99)
		l.queued = 25 * ms
		l.send(1, 1200)
		l.queued = 0
	}
	if l.wait(time.Second); l.protector.Wanted() || l.receiver.Loss() > 0.001 || l.holes > 1 {
		t.Errorf("a loss of %.4f, %d holes and %d extra messages", l.receiver.Loss(), l.holes, l.extra)
	}
}

func TestTheFirstLossOnAPathThatWasCleanStartsRepairsAndIsNotWaitedFor(t *testing.T) {
	l := newLine(t, 600*ms)
	l.upload(4000)
	l.loses = losesEvery(2000, 30)
	if l.upload(2000); l.holes != 1 || l.longest[1] > 2*reorderWait {
		t.Errorf("%d holes, and a wait of %v", l.holes, l.longest[1])
	}
	if l.upload(7000); l.holes != 1 || l.counts.Repaired != 90 {
		t.Errorf("%d holes, and %+v", l.holes, l.counts)
	}
}

func TestParityStartsWithLossSavesTheRoundTripAndEndsWithIt(t *testing.T) {
	l := newLine(t, 600*ms)
	l.loses = losesEvery(100, 1)
	l.upload(3000)
	clear(l.longest)
	before := l.extra
	if l.upload(3000); l.longest[1] > 50*ms || l.holes > 0 || l.extra-before > 3000/8 {
		t.Errorf("a wait of %v, %d holes and %d extra messages", l.longest[1], l.holes, l.extra-before)
	}
	if loss := l.receiver.Loss(); loss < 0.009 || loss > 0.011 {
		t.Errorf("a loss of 1%% is measured as %.4f", loss)
	}
	l.loses = func([]byte) bool { return false }
	l.upload(protectedFor + 1000)
	before = l.extra
	if l.upload(1000); l.extra != before || l.counts.Lost != 60 || l.counts.Repaired != 60 {
		t.Errorf("%d more messages of parity, and %+v", l.extra-before, l.counts)
	}
}

func TestAHoleHoldsUpOnlyItsOwnConnection(t *testing.T) {
	l := newLine(t, 600*ms)
	l.loses = losesEvery(2000, 100)
	for i := range 40 {
		if i == 22 {
			clear(l.longest)
		}
		for l.next.Counter%2000 >= 1000 && l.next.Counter%2000 < 1100 {
			l.upload(1)
		}
		l.send(2, 10)
		l.upload(100)
	}
	if l.longest[1] < l.trip || l.longest[2] > 0 {
		t.Errorf("the upload waited %v, and the terminal %v", l.longest[1], l.longest[2])
	}
}

func TestCongestionIsNotHidden(t *testing.T) {
	for name, c := range map[string]struct {
		queued time.Duration
		period uint64
		// shown is the least share of the losses that TCP is to see.
		shown float64
	}{
		"a full modem":                  {300 * ms, 300, 1},
		"a short queue that stands":     {50 * ms, 300, 0.8},
		"a policer, which has no queue": {0, 30, 0.7},
	} {
		l := newLine(t, 600*ms)
		l.upload(10_000)
		l.queued, l.loses = c.queued, losesEvery(c.period, 1)
		l.upload(6000)
		if l.wait(2 * time.Second); float64(l.holes) < c.shown*float64(6000/c.period) {
			t.Errorf("%s: TCP saw %d of %d losses", name, l.holes, 6000/c.period)
		}
	}
}

func TestABufferThatBurstsOverflowIsLeftToTCP(t *testing.T) {
	l := newLine(t, 600*ms)
	l.loses = losesEvery(100, 12)
	l.upload(2000)
	before := l.extra
	if l.upload(3000); l.extra != before {
		t.Errorf("%d more messages were sent into it", l.extra-before)
	}
}

func TestCongestionStopsParity(t *testing.T) {
	l := newLine(t, 600*ms)
	l.loses = losesEvery(400, 1)
	l.upload(700)
	l.queued = 300 * ms
	if l.upload(300); !l.protector.Wanted() {
		t.Fatal("the first losses started no parity")
	}
	if l.upload(2000); l.protector.Wanted() {
		t.Error("parity adds to a full queue")
	}
}

func TestAnUploadAfterACleanOneIsRepairedFromItsStart(t *testing.T) {
	l := newLine(t, 600*ms)
	l.upload(20_000)
	l.wait(2 * time.Second)
	l.loses = losesEvery(100, 1)
	l.upload(5000)
	if l.wait(2 * time.Second); l.holes > 0 || l.counts.Repaired != 50 {
		t.Errorf("TCP saw %d losses, and %+v", l.holes, l.counts)
	}
}

func TestLossesThatGoOnAfterTheSenderHasSlowedAreTheLinesOwn(t *testing.T) {
	l := newLine(t, 600*ms)
	l.upload(20_000)
	l.loses = losesEvery(50, 1)
	l.upload(1000)
	halfAsFast := func(packets int) {
		for range packets {
			l.upload(1)
			l.wait(ms)
		}
	}
	halfAsFast(1000)
	before := l.holes
	if halfAsFast(10_000); l.holes != before {
		t.Errorf("TCP still saw %d losses", l.holes-before)
	}
}

func TestRepairsResumeOnALineThatHasBecomeLossy(t *testing.T) {
	l := newLine(t, 600*ms)
	l.upload(10_000)
	l.loses = losesEvery(50, 1)
	l.upload(40_000)
	before := l.holes
	if l.upload(10_000); l.holes != before {
		t.Errorf("TCP still saw %d losses", l.holes-before)
	}
}
