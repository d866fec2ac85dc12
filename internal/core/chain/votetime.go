package chain

import (
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A time mark is a hash of zeros that ends in a count of seconds, so it sorts before any real one.
const markZeros = len(wire.Hash{}) - 5

// TimeMark returns what to put among a vote's denials so that it says when it was made, in Unix seconds.
func TimeMark(unix int64) (mark wire.Hash) {
	seconds := binary.BigEndian.AppendUint64(nil, uint64(unix))
	copy(mark[markZeros:], seconds[3:])
	return mark
}

func (v *Vote) timed() bool {
	return len(v.Denied) > 0 && [markZeros]byte(v.Denied[0][:]) == [markZeros]byte{}
}

// Time returns when the admin says that it voted, by its own clock, or the zero time. No rule depends on it.
func (v *Vote) Time() time.Time {
	if !v.timed() {
		return time.Time{}
	}
	const latest = 253402300799 // the end of the year 9999, past which no RFC 3339 time can be written
	return time.Unix(int64(min(binary.BigEndian.Uint64(v.Denied[0][markZeros-3:]), latest)), 0).UTC()
}

// RecoveredFormat is the first in which a vote may bear the RecoveredMark.
const RecoveredFormat = 5

// RecoveredMark, among a vote's denials, says that its admin may have cast other votes and forgotten them.
var RecoveredMark = wire.Digest("recovered/1", 0)

// Recovered reports whether the vote bears the RecoveredMark, in either form.
func (v *Vote) Recovered() bool {
	return has(v.Denied, RecoveredMark) || slices.Contains(v.Heard, recoveredWord)
}

// denials returns Denied without the marks that the entry's format has.
func (v *Vote) denials(h *Header) []wire.Hash {
	denials := v.Denied
	if h.Format >= 2 && v.timed() {
		denials = denials[1:]
	}
	if h.Format >= RecoveredFormat && v.Recovered() {
		denials = lists.Without(denials, []wire.Hash{RecoveredMark})
	}
	return denials
}

// SignedAt returns the earliest time that the entry's votes state, or the zero time.
// It is in the past unless every one of those admins' clocks was fast.
func (n *Node) SignedAt() (earliest time.Time) {
	for i := range n.Votes {
		if at := n.Votes[i].Time(); i == 0 || at.Before(earliest) {
			earliest = at
		}
	}
	return earliest
}
