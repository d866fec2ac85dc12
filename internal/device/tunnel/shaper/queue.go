package shaper

import (
	"hash/maphash"
	"math"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/network/packet"
)

const (
	// maxFlows is how many queues one tunnel's flows are hashed into.
	maxFlows = 1024
	// longestWait is the most that any packet is kept.
	longestWait = 900 * time.Millisecond
	// A packet marked CS4 or above, as video and voice are, counts a quarter of its size against its flow's share.
	realTime, realTimeWeight packet.TOS = 32 << 2, 4
)

// A queue holds one tunnel's packets, with CoDel (RFC 8289) for each flow.
type queue[P any] struct {
	flows   map[uint16]*flow[P]
	round   round[*flow[P]]
	backlog int // in bytes
}

type flow[P any] struct {
	turn
	hash    uint16
	packets []waiting[P]
	backlog int
	// CoDel next drops at dropAt, which is 0 while the wait is short. It has dropped count times, the last at droppedAt.
	dropAt, droppedAt time.Duration
	count             int
	// doomed is one more than the id of a datagram whose first fragment was the last to be dropped.
	doomed int
}

type waiting[P any] struct {
	ip     []byte
	parcel P
	since  time.Duration
}

func (w waiting[P]) size() int { return len(w.ip) + Overhead }

// A tolerance gives CoDel's settings. A TCP flow's target is at least forTCP.
type tolerance struct{ target, forTCP, rtt time.Duration }

func (t tolerance) interval() time.Duration { return max(100*time.Millisecond, t.rtt+2*t.target) }

// limit is for senders that do not slow down, which CoDel would take many seconds to check.
func (t tolerance) limit() time.Duration { return min(300*time.Millisecond+4*t.target, longestWait) }

var flowSeed = maphash.MakeSeed()

// hashFlow gives all of a datagram's fragments one hash, so that they stay in order.
func hashFlow(ip header.IPv4) uint16 {
	const addresses, ports = 12, header.IPv4MinimumSize
	end, proto := ports, ip.Protocol()
	if whole := !ip.More() && ip.FragmentOffset() == 0; whole && (proto == policy.TCP || proto == policy.UDP) {
		end = min(ports+4, len(ip))
	}
	return uint16(maphash.Bytes(flowSeed, ip[addresses:end])+uint64(proto)) % maxFlows
}

func (q *queue[P]) push(w waiting[P]) {
	hash := hashFlow(w.ip)
	f := q.flows[hash]
	if f == nil {
		if f = (&flow[P]{hash: hash}); q.flows == nil {
			q.flows = map[uint16]*flow[P]{}
		}
		q.flows[hash] = f
	}
	f.packets, f.backlog, q.backlog = append(f.packets, w), f.backlog+w.size(), q.backlog+w.size()
	q.round.activate(f)
}

func (q *queue[P]) takeFirst(f *flow[P]) waiting[P] {
	w := f.packets[0]
	f.packets[0], f.packets = waiting[P]{}, f.packets[1:]
	f.backlog, q.backlog = f.backlog-w.size(), q.backlog-w.size()
	return w
}

// pop takes a packet from a queue that has one, and reports whether to send it.
func (q *queue[P]) pop(now time.Duration, t tolerance) (w waiting[P], send bool) {
	f, _ := q.round.next(func(f *flow[P]) bool { return f.backlog > 0 }, func(f *flow[P]) { delete(q.flows, f.hash) })
	if w = q.takeFirst(f); header.IPv4(w.ip).Protocol() == policy.TCP {
		t.target = max(t.target, t.forTCP)
	}
	if f.drops(w.ip, now, now-w.since, t) {
		return w, false
	}
	if ippacket.TOS(w.ip) >= realTime {
		f.deficit -= w.size() / int(realTimeWeight)
	} else {
		f.deficit -= w.size()
	}
	return w, true
}

// drops judges a datagram by its first fragment, since the rest are no use without each other.
func (f *flow[P]) drops(ip header.IPv4, now, waited time.Duration, t tolerance) bool {
	if ip.FragmentOffset() != 0 {
		return waited > longestWait || f.doomed == int(ip.ID())+1
	}
	dropped := waited > t.limit() || f.stands(now, waited, t) && !ippacket.MergeECN(ip, packet.CE)
	if f.doomed = 0; dropped {
		f.doomed = int(ip.ID()) + 1
	}
	return dropped
}

// stands reports whether the flow's sender is to be told of congestion, given how long its first packet has waited.
func (f *flow[P]) stands(now, waited time.Duration, t tolerance) bool {
	switch {
	case waited < t.target || f.backlog <= fullPacket:
		f.dropAt = 0
	case f.dropAt == 0:
		if f.dropAt, f.count = now+t.interval(), f.count/2; now-f.droppedAt > 16*t.interval() {
			f.count = 0
		}
	case now >= f.dropAt:
		f.count++
		f.dropAt, f.droppedAt = now+time.Duration(float64(t.interval())/math.Sqrt(float64(f.count))), now
		return true
	}
	return false
}

// shed drops an eighth of the longest flow, so that the search for it is seldom made, and returns how many packets that was.
func (q *queue[P]) shed() int {
	longest := new(flow[P])
	for _, f := range q.flows {
		if f.backlog > longest.backlog {
			longest = f
		}
	}
	count := (len(longest.packets) + 7) / 8
	for range count {
		q.takeFirst(longest)
	}
	return count
}
