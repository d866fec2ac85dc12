package repair

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The peers skip counters, leave holes in their connections, forge parity and claim the farthest path.
func TestPeersCannotMakeADeviceHoldOrRebuildWithoutBound(t *testing.T) {
	random, room := rand.New(rand.NewPCG(1, 2)), new(Room)
	receivers, next := make([]*Receiver, 12), make([]ID, 12)
	for i := range receivers {
		receivers[i] = NewReceiver(room)
	}
	var mostUsed int64
	for turn := range 80_000 {
		now, peer := time.Second+time.Duration(turn)*10*time.Microsecond, turn%len(receivers)
		r, id := receivers[peer], &next[peer]
		r.Probed(now, Probe{Sent: now, Trip: time.Hour, Keeps: true})
		if id.Counter++; random.IntN(30) == 0 {
			id.Counter += []uint64{1, 1, 1, 200, 1 << 30}[random.IntN(5)]
			id.Counter %= 1 << 39
		}
		m := message(*id, uint16(random.IntN(2*maxFlows)), random.Uint32(), 1200)
		parity := message(*id, 0, 0, random.IntN(2)*1200)
		copy(parity[firstAt:], []byte{byte(id.Counter - 1), byte(id.Counter >> 8), byte(id.Counter >> 16), byte(random.IntN(3) * 127), byte(random.IntN(20)), mark})
		r.Sort(now, 0, r.Note(now, 0, [][]byte{m}))
		r.Rebuild(now, [][]byte{m, parity})
		if turn%16 < len(receivers) || r.hold.overflows() {
			r.Step(now)
		}
		if mostUsed = max(mostUsed, room.used.Load()); r.gaps.size > maxMissing || len(r.hold.flows) > maxFlows {
			t.Fatalf("%d messages are missing, in %d flows", r.gaps.size, len(r.hold.flows))
		}
	}
	if mostUsed < maxHeld/2 || mostUsed > maxHeld+1<<16 {
		t.Errorf("they held %d bytes", mostUsed)
	}
	for _, r := range receivers {
		r.Abandon()
	}
	if room.used.Load() != 0 {
		t.Errorf("%d bytes are left", room.used.Load())
	}
}

func TestRebuildingTakesTurns(t *testing.T) {
	for peers, most := range map[int]int{1: 121, 50: 1201} {
		room, turns := new(Room), 0
		all := make([]recent, peers)
		for now := time.Duration(0); now < time.Second; now += 10 * time.Microsecond {
			r := &all[int(now/time.Microsecond/10)%peers]
			if r.room = room; r.takeTurn(now) {
				turns++
			}
		}
		if turns > most || turns < most-10 {
			t.Errorf("%d peers had %d turns in a second", peers, turns)
		}
	}
}

func TestAPeerCannotHaveMuchSentAgain(t *testing.T) {
	var s Store[string, int]
	const packets = 30_000
	repeats := 0
	for i := range uint64(packets) {
		id := ID{1, i}
		s.Keep(0, "greedy", id, 2500, 0)
		repeats += len(s.Repeat(0, "greedy", []ID{id, id, id}))
	}
	if repeats > packets/earnedBy+freeRepeats || s.bytes > maxStored {
		t.Errorf("%d repeats, and %d bytes kept", repeats, s.bytes)
	}
	id := ID{1, packets - 1}
	if len(s.Repeat(0, "other", []ID{id})) > 0 {
		t.Error("one peer got another's message")
	}
	s.Keep(0, "other", id, 1, 0)
	if got := len(s.Repeat(0, "other", []ID{id, id, id, id, id, id})); got != mostTries {
		t.Errorf("a message was sent again %d times", got)
	}
}

func TestOnlyBulkTCPOnAFarAndSlowPathIsOfferedRepairs(t *testing.T) {
	packet := func(port uint16, size int) []byte { return message(ID{}, port, 0, size)[16:] }
	var o Offer
	if o.Covers(0, packet(0, 1200)) || o.Covers(0, packet(1, 100)) || !o.Covers(0, packet(1, 1200)) {
		t.Error("a video call, a terminal or an upload is mistaken")
	}
	if o.Measured(10 * ms); o.Covers(0, packet(1, 1200)) {
		t.Error("a near path is offered them")
	}
	o.Measured(600 * ms)
	if o.Sending(time.Second, mostPaced, mostPaced*1200); o.Trip(time.Second) != 600*ms || o.Trip(time.Second+offerLasts) != 0 {
		t.Error("the offer does not follow the data")
	}
	if o.Sending(time.Second, 1, 1200); o.Covers(2*time.Second, packet(1, 1200)) || o.Trip(2*time.Second) != 0 {
		t.Error("a fast path is offered them")
	}
}

func BenchmarkParity(b *testing.B) {
	block := Block[int]{full: 4}
	for i := range uint64(blockSize) {
		block.messages = append(block.messages, message(ID{1, i}, 1, 0, 1240))
	}
	parity := block.Parity()
	b.Run("make", func(b *testing.B) {
		for b.Loop() {
			block.Parity()
		}
	})
	b.Run("rebuild", func(b *testing.B) {
		s := spanOf(parity[0])
		for b.Loop() {
			found, _ := s.shards(append(parity, block.messages[1:]...), len(parity[0]))
			s.rebuild(found, parity[0], []ID{{1, 0}})
		}
	})
}
