package datagram

import (
	"encoding/binary"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// A Digest stands for the keys that a device has barred, whether by an order or in its log: their number, and a
// sum of them. Its top bit is set, so it is 0 only from a peer that takes this device for a stranger.
type Digest uint64

const (
	sumBits = 47
	sumMask = 1<<sumBits - 1
)

// TallyOf returns a view's.
func TallyOf(v *view.View) Tally {
	logged := v.Roster.Removals()
	d, barred := Digest(1<<63|logged.Count<<sumBits|logged.Sum&sumMask), int(logged.Count)
	for key := range v.Barred { // in any order, since it is a sum
		if _, logged := v.Roster.Removed(key); !logged {
			d, barred = d.add(key), barred+1
		}
	}
	for key := range v.Suspended {
		d = d.mix(key)
	}
	if v.Frozen { // so that a proof is repaired as an order is
		d, barred = d.add(wire.Key{}), barred+1
	}
	return Tally{Digest: d, Barred: barred, Members: v.Roster.Len()}
}

func (d Digest) add(key wire.Key) Digest {
	return 1<<63 | (d>>sumBits+1)<<sumBits | (d+Digest(binary.BigEndian.Uint64(key[8:])))&sumMask
}

// mix alters the sum and not the number, so that suspensions never make a device seem to have barred more.
func (d Digest) mix(key wire.Key) Digest {
	return d&^sumMask | (d+Digest(binary.BigEndian.Uint64(key[16:])))&sumMask
}

// PartOf returns what barring some keys, and suspending others, adds to a digest.
func PartOf(barred, suspended []wire.Key) (part Digest) {
	for _, key := range barred {
		part = part.add(key)
	}
	for _, key := range suspended {
		part = part.mix(key)
	}
	return part
}

// Less returns the digest without a part.
func (d Digest) Less(part Digest) Digest {
	return 1<<63 | (d>>sumBits-part>>sumBits)<<sumBits | (d-part)&sumMask
}

// A Turn is a hub's place among those that send one caller its orders. The zero Turn is that of its only hub.
type Turn struct {
	// Index counts the hubs before this one, and Last is the Index of the last. Both are under Turns.
	Index, Last uint8
	// Far is set if the caller's least round trip is longer than the turns take, as by satellite.
	Far bool
}

// Turns is how many there are at most.
const Turns = 4

const farBit = Turns * Turns

func (t Turn) encode() byte {
	b := t.Last*Turns + t.Index
	if t.Far {
		b |= farBit
	}
	return b
}

func decodeTurn(b byte) Turn {
	return Turn{Index: b % Turns, Last: b / Turns % Turns, Far: b&farBit != 0}
}

// Congestion says how little control traffic a hub has room for. At 0 there is no limit, and each further level halves the budget.
type Congestion uint8

const (
	// From Tight on, callers make no link to the hub.
	Tight Congestion = 3
	// WorstCongestion is the highest level.
	WorstCongestion Congestion = 5
)

// Budget is in bytes a second.
func (c Congestion) Budget() int { return 256_000 >> c }

// A HubSet has a bit for each voucher of the log, in the log's order.
type HubSet []byte

// Has reports whether it holds the voucher at an index.
func (s HubSet) Has(i int) bool { return i/8 < len(s) && s[i/8]&(1<<(i%8)) != 0 }

// Add puts in the voucher at an index.
func (s *HubSet) Add(i int) {
	*s = append(*s, make([]byte, max(0, i/8+1-len(*s)))...)
	(*s)[i/8] |= 1 << (i % 8)
}

// Union returns a new set.
func (s HubSet) Union(other HubSet) HubSet {
	all := append(slices.Clone(s), make([]byte, max(0, len(other)-len(s)))...)
	for i := range other {
		all[i] |= other[i]
	}
	return all
}
