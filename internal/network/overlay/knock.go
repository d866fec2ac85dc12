package overlay

import (
	"bytes"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// Any one device of a large site may have a way to a silent hub that passes only TCP, so each follows an unanswered look with a Knock.
// But a hub that is only stalled or overloaded would accept them all, and be buried in handshakes. So the borders, which dial
// anyway, tell their LAN which hubs are closed to them: those that take no connection, or have long taken them in vain.
// The others knock only there.

// A door is what has been learnt of a hub's TCP ports since it was last heard.
type door struct {
	// The last dial is judged at judgeAt, by when the hub last took a connection.
	judgeAt, acceptedAt time.Duration
	// impostor is set if some other machine took that one.
	closed, impostor bool
	// muteSince is when it took the first of the connections that it has taken in a row.
	muteSince time.Duration
	// knockAt is when a knock follows the last look, or pace.Never.
	knockAt time.Duration
}

var untriedDoor = door{judgeAt: pace.Never, acceptedAt: longAgo, knockAt: pace.Never}

// A closedList is a set like Message.Silent, and when it came.
type closedList struct {
	hubs []byte
	at   time.Duration
}

// Accepted says that the machine at a hub's address has taken a connection, which the hub may be too busy to serve.
// A later call with false says that it was some other machine, such as a captive portal.
func (n *Node) Accepted(now time.Duration, hub wire.Key, mayBeHub bool) {
	switch p := n.byKey[hub]; {
	case p == nil:
	case mayBeHub:
		if now-p.door.acceptedAt > timing.Mute {
			p.door.muteSince = now
		}
		p.door.acceptedAt, p.door.impostor = now, false
	default:
		p.door.impostor = true
	}
}

// noteDial follows a Wide ask.
func (n *Node) noteDial(p *peer) {
	if n.border && !n.voucher && n.isHub[p.key] && n.inCrowd() {
		p.door.judgeAt = min(p.door.judgeAt, n.now+lateAfter*n.timeout(p))
	}
}

func (n *Node) inCrowd() bool { return crowded(n.neighbours, len(n.targets)) }

// knocks reports whether this device's looks are followed by knocks. In a large mesh, the looks of the sites that are not lost are already all that a thin hub can bear.
func (n *Node) knocks() bool {
	return n.inCrowd() && (n.search > assist || n.search == assist && !n.inLargeMesh())
}

// mindDoors works out which hubs are closed, passes on any change, and makes the knocks that are due.
func (n *Node) mindDoors() {
	for _, p := range n.targets {
		if n.due(p.door.judgeAt) {
			p.door.judgeAt, p.door.closed = pace.Never, !n.mayBeStalled(p)
		}
	}
	if set := n.setOf(lists.Filter(n.targets, n.findClosed())); !bytes.Equal(set, n.closedHubs) {
		n.closedHubs = set
		for _, p := range n.peers {
			n.tellClosed(p)
		}
	}
	for _, p := range n.targets {
		if n.due(p.door.knockAt) {
			n.knock(p)
		}
	}
}

// mayBeStalled reports whether a hub takes connections, and has not been mute for so long that a middlebox may be taking them.
func (n *Node) mayBeStalled(hub *peer) bool {
	d := hub.door
	takes := n.now-d.acceptedAt <= timing.Claim+lateAfter*n.timeout(hub) // no port is dialled again while its handshake waits
	return takes && !d.impostor && n.now-d.muteSince <= timing.Mute
}

// findClosed goes by a border's own dials. Any other device goes by most of its neighbours, as it does for silent hubs.
func (n *Node) findClosed() func(hub *peer) bool {
	if n.border {
		return func(hub *peer) bool { return hub.silent && hub.door.closed }
	}
	lower := n.lowerSources()
	return func(hub *peer) bool {
		says := func(p *peer) bool { return n.has(p.saysClosed.hubs, hub) && n.now-p.saysClosed.at < timing.Idle }
		return 2*count(lower, says) > len(lower)
	}
}

func (n *Node) tellClosed(p *peer) {
	if n.near(p.key) && n.follows(p) && n.view.Known(p.key) {
		n.send(p.key, Message{Kind: Closed, ClosedHubs: union([]byte{0}, n.closedHubs)}, Routed) // no datagram is empty
	}
}

func (n *Node) takeClosed(from wire.Key, hubs []byte) {
	if p := n.byKey[from]; p != nil && n.near(from) {
		p.saysClosed = closedList{bytes.Clone(hubs), n.now}
		n.wake(n.now)
	}
}

// knock repeats the last look by TCP. The borders' word may still be on its way, so it waits for that until the next look.
func (n *Node) knock(hub *peer) {
	hub.door.knockAt = pace.Never
	switch {
	case n.has(n.closedHubs, hub):
		n.send(hub.key, n.report(Ask, hub.key, hub.nonceAt(hub.askedAt)), Knock)
	case n.now-hub.askedAt < timing.Idle:
		hub.door.knockAt = n.now + timing.KnockAgain
		n.wake(hub.door.knockAt)
	}
}
