package route

import (
	"time"

	"qmesh/internal/network/lan"
	"qmesh/internal/network/timing"
)

// Each end of a tunnel asks after the other when it hears nothing. A laptop can afford that every second, but a gateway
// or a server to which a whole site sends cannot, and its late answers draw more questions. So it tells its
// neighbours how many they are, and they share one pace. See journal/crowds.md.

const (
	// A device is crowded once leastCrowd neighbours have tunnels to it.
	leastCrowd = 48
	// A crowd asks one question in crowdGap between them, and each gives it crowdPatience for each member to answer.
	crowdGap, crowdPatience = 100 * time.Millisecond, 10 * time.Millisecond
	// A crowd is told again after retellCrowd, and forgets after twice that.
	retellCrowd = 5 * time.Minute
)

// crowding is what a peer has said of its crowd, and when it was last told of this device's.
type crowding struct {
	crowd              int
	crowdAt, toldCrowd time.Duration
	// questionedAt is when it last sent a message about its session.
	questionedAt time.Duration
}

// countCrowd is a chore.
func (n *Node) countCrowd() {
	if n.crowd = 0; n.site.Size() < leastCrowd {
		return
	}
	for _, p := range n.peers {
		if n.now-p.usedAt < timing.Idle && n.onLAN(p.path) {
			n.crowd++
		}
	}
	if n.crowd < leastCrowd {
		n.crowd = 0
	}
}

// tellCrowd follows a question about a tunnel.
func (n *Node) tellCrowd(p *peer) {
	// One that asks again within its turn has not heard.
	unheard := n.now-p.questionedAt < turnAmong(n.crowd)/2 && n.now-p.toldCrowd > timing.Idle
	p.questionedAt = n.now
	if due := unheard || n.now-p.toldCrowd > retellCrowd; due && n.crowd > 0 && n.onLAN(p.path) {
		p.toldCrowd = n.now
		n.sendProbe(p, p.path, probe{Crowd: uint16(min(n.crowd, 1<<15))})
	}
}

func (n *Node) takeCrowd(p *peer, size uint16) {
	p.crowd, p.crowdAt = int(size), n.now
	n.touch(p)
}

// crowdAt returns the size of the crowd at either end of the tunnel to p. A path beyond the LAN fails too often to be left unchecked.
func (n *Node) crowdAt(p *peer) int {
	switch {
	case !n.site.Near(p.key), p.path != path{} && !n.onLAN(p.path):
		return 0
	case n.now-p.crowdAt < 2*retellCrowd:
		return max(p.crowd, n.crowd)
	case n.site.Size() > lan.Large && n.view.IsVoucher(p.key): // it may be too busy to say
		return n.site.Size()
	}
	return n.crowd
}

// turnAmong is the time between one device's questions. WireGuard's keepalive comes before the longest has passed.
func turnAmong(crowd int) time.Duration { return min(time.Duration(crowd)*crowdGap, timing.Idle/2) }
