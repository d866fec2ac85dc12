package repair

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"qmesh/internal/base/pace"
	"qmesh/internal/device/tunnel/ippacket"
)

const (
	// A device holds maxHeld bytes in all, and maxHeldForPeer for one peer, in up to maxFlows connections.
	maxHeld, maxHeldForPeer, maxFlows = 32 << 20, 8 << 20, 256
	// Held segments go on twice as fast as they came. All at once, they would make the sender overflow the modem.
	catchUp = 0.5
	// longestSpacing is the longest pause between two segments that is kept, and grain how early one may go with the one before it.
	longestSpacing, grain = 20 * time.Millisecond, 2 * time.Millisecond
)

// Room is what all of a device's Receivers share: the bytes that they hold, and their turns to rebuild. The zero value is ready for use.
type Room struct{ used, busyUntil atomic.Int64 }

// A flowKey is a connection's addresses and ports.
type flowKey [12]byte

// A flow is one direction of a TCP connection.
type flow struct {
	// next is the sequence number that follows all that has gone on, if known is set.
	next  seqnum.Value
	known bool
	// waiting is in the order of sequence numbers.
	waiting []held
	// The last segment came at cameAt, and the last that was held went on at wentAt.
	cameAt, wentAt time.Duration
}

// A held segment lies behind headroom.
type held struct {
	buf        []byte
	start, end seqnum.Value
	// It waits for the gaps that had been seen by since, and then for spacing after the segment before it.
	since, spacing time.Duration
}

func (h held) size() int { return len(h.buf) + bookkeeping }

// blocked reports whether a segment follows a hole that a repair may fill.
func (f *flow) blocked(h held, awaitedSince time.Duration) bool {
	inOrder := f.known && h.start.LessThanEq(f.next)
	return !inOrder && awaitedSince <= h.since
}

func (f *flow) pass(h held) {
	if !f.known || f.next.LessThan(h.end) {
		f.next, f.known = h.end, true
	}
}

// A hold keeps one peer's segments in order while its gaps are repaired.
type hold struct {
	room  *Room
	flows map[flowKey]*flow
	bytes int
}

// keeps takes a packet behind headroom, and reports whether it has kept a copy. If not, the packet is to go on now.
// since is when the packet came, or would have had it not been lost.
func (o *hold) keeps(now time.Duration, buf []byte, since, awaitedSince time.Duration) bool {
	const addresses = 12
	ip := buf[ippacket.Headroom:]
	tcp := segment(ip)
	if tcp == nil || len(tcp.Payload()) == 0 && !tcp.Flags().Intersects(header.TCPFlagSyn|header.TCPFlagFin|header.TCPFlagRst) {
		return false
	}
	f := o.flow(flowKey(ip[addresses:]))
	if f == nil {
		return false
	}
	h := held{buf: buf, start: seqnum.Value(tcp.SequenceNumber()), since: since}
	if h.end = h.start.Add(seqnum.Size(len(tcp.Payload()))); tcp.Flags().Contains(header.TCPFlagSyn) {
		f.next, f.known, f.cameAt = h.end.Add(1), true, now
		return false
	}
	if since == now {
		h.spacing, f.cameAt = time.Duration(catchUp*float64(min(now-f.cameAt, longestSpacing))), now
	}
	if len(f.waiting) == 0 && !f.blocked(h, awaitedSince) {
		f.pass(h)
		return false
	}
	place, _ := slices.BinarySearchFunc(f.waiting, h.start, func(w held, start seqnum.Value) int { return int(int32(w.start - start)) })
	h.buf = bytes.Clone(buf)
	f.waiting = slices.Insert(f.waiting, place, h)
	o.count(h.size())
	return true
}

// flow returns nil if there are too many.
func (o *hold) flow(key flowKey) *flow {
	if o.flows == nil {
		o.flows = map[flowKey]*flow{}
	}
	if o.flows[key] == nil && len(o.flows) < maxFlows {
		o.flows[key] = new(flow)
	}
	return o.flows[key]
}

func (o *hold) count(bytes int) {
	o.bytes += bytes
	o.room.used.Add(int64(bytes))
}

func (o *hold) overflows() bool { return o.bytes > maxHeldForPeer || o.room.used.Load() > maxHeld }

// release adds the segments that may go on to a list, and returns when the next one may, if that is known.
func (o *hold) release(now, awaitedSince time.Duration, bufs [][]byte) (_ [][]byte, next time.Duration) {
	next = pace.Never
	for _, f := range o.flows {
		for len(f.waiting) > 0 && !f.blocked(f.waiting[0], awaitedSince) {
			due := max(f.wentAt, now-longestSpacing) + f.waiting[0].spacing
			if due > now+grain {
				next = min(next, due)
				break
			}
			f.wentAt, bufs = due, append(bufs, o.pop(f))
		}
	}
	return bufs, next
}

func (o *hold) pop(f *flow) []byte {
	h := f.waiting[0]
	if f.waiting[0], f.waiting = (held{}), f.waiting[1:]; len(f.waiting) == 0 {
		f.waiting = nil
	}
	f.pass(h)
	o.count(-h.size())
	return h.buf
}

// flush adds all the segments to a list.
func (o *hold) flush(bufs [][]byte) [][]byte {
	for _, f := range o.flows {
		for len(f.waiting) > 0 {
			bufs = append(bufs, o.pop(f))
		}
	}
	return bufs
}

// forget drops the flows that have brought nothing since a time.
func (o *hold) forget(since time.Duration) {
	maps.DeleteFunc(o.flows, func(_ flowKey, f *flow) bool { return len(f.waiting) == 0 && f.cameAt < since })
}
