package repair

import (
	"flag"
	"slices"
	"testing"
	"time"

	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/proof/mangle"
)

var faultyFor = flag.Duration("faulty", 0, "how `long` TestFaultyPeers goes on with further seeds")

// During an upload over a lossy line, the peer also sends altered parity, packets, probes and requests. Nothing may panic, or stay held.
func TestFaultyPeers(t *testing.T) {
	finds := &mangle.Finds{T: t}
	finds.Run(470, 8, *faultyFor, func(seed uint64) {
		defer finds.Recover(seed)
		m := mangle.New(seed)
		l, loss := newLine(t, time.Duration(40+m.Rand.IntN(600))*ms), m.Rand.Float64()/8
		l.forges, l.loses = true, func(message []byte) bool {
			if m.Rand.IntN(10) == 0 {
				finds.Sent.Add(1)
				l.due[l.now+ms] = append(l.due[l.now+ms], func() { l.takeAltered(m, message) })
			}
			return m.Rand.Float64() < loss
		}
		l.upload(2000)
		l.loses = func([]byte) bool { return false } // or its probes would go on
		if l.wait(10 * time.Second); l.room.used.Load() != 0 || l.store.bytes > maxStored {
			t.Errorf("seed %d: %d bytes are held, and %d stored", seed, l.room.used.Load(), l.store.bytes)
		}
	})
}

// takeAltered takes a message, or nil for a probe or a request.
func (l *line) takeAltered(m *mangle.Mangler, message []byte) {
	const leastSealed = 32
	switch number := m.Number; {
	case message == nil:
		l.receiver.Probed(l.now, Probe{Sent: time.Duration(number()), Trip: time.Duration(number()), Keeps: m.Rand.IntN(2) == 0})
		l.store.Repeat(l.now, 0, []ID{{1, number()}, {1, l.next.Counter - number()}, {uint32(number()), 0}})
		l.protector.Request(int(uint8(number())))
	case IsParity(message):
		if forged := slices.Concat(m.Bytes(message[:leastSealed]), m.Bytes(message[leastSealed:])); len(forged) >= leastSealed {
			l.receiver.Rebuild(l.now, [][]byte{forged})
		}
	default:
		const headers = ippacket.Headroom + 40
		fresh := message[:ippacket.Headroom:ippacket.Headroom]
		if m.Rand.IntN(2) == 0 {
			l.next.Counter += 1 + uint64(m.Rand.IntN(2)*m.Rand.IntN(300))
			fresh = newMessageHeader(ID{1, l.next.Counter - 1})
		}
		altered := slices.Concat(fresh, m.Bytes(message[ippacket.Headroom:headers]), message[headers:][:m.Rand.IntN(2)*100])
		l.receiver.Sort(l.now, 1, l.receiver.Note(l.now, 1, [][]byte{altered}))
	}
	l.step()
}

func newMessageHeader(id ID) []byte { return message(id, 1, 0, 0)[:ippacket.Headroom] }
