package overlay

import (
	"time"

	"qmesh/internal/base/wire"
)

// With the hubs down an order may have many tunnels to cross in a row, so no step may wait for a round. A device then checks
// its partners at once, the most lately heard first. Each answer pays for two more checks, as in TCP's slow start, so the
// pace is the network's own and dead tunnels cost little. Overload also makes a device feel lost, so it floods once in a round at most.

// A flood is one such pass over the partners.
type flood struct {
	// all holds the partners, the most lately heard first, and rest those that the pass has yet to look at.
	all, rest []wire.Key
	// asked holds those that it has checked, and is true until they answer. It is nil between floods.
	asked map[wire.Key]bool
	// sent counts its checks since the last Consult.
	sent int
	// wanted is set by each order. The next flood may begin at nextAt.
	wanted bool
	nextAt time.Duration
}

func (n *Node) beginFlood() {
	f := &n.flood
	if f.wanted && len(f.all) > 0 && n.linksFailed() && n.due(f.nextAt) {
		*f = flood{all: f.all, asked: map[wire.Key]bool{}, nextAt: n.now + n.roundLength()}
		n.resumeFlood()
	}
}

// resumeFlood starts again from the partners that were heard last, in case those checked so far are all dead.
func (n *Node) resumeFlood() {
	f := &n.flood
	if n.now >= f.nextAt {
		f.asked, f.rest = nil, nil
		return
	}
	f.rest = f.all
	n.floodTo(leastConsults)
}

func (n *Node) floodAnswered(from wire.Key) {
	if n.flood.asked[from] {
		n.flood.asked[from] = false
		n.floodTo(2)
	}
}

func (n *Node) floodTo(checks int) {
	f, agreed := &n.flood, n.agreement()
	for end := f.sent + checks; f.sent < end && len(f.rest) > 0; f.rest = f.rest[1:] {
		key := f.rest[0]
		if _, asked := f.asked[key]; !asked && !agreed[key] && !n.near(key) { // the LAN's links still stand
			f.asked[key], f.sent = true, f.sent+1
			n.send(key, n.report(Ask, key, 0), Routed)
		}
	}
}
