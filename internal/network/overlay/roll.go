package overlay

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// A device of a large site seldom checks its gateway, and all its sources may withhold an order. So whenever the
// gateway's digest changes, it checks every device on its LAN once, at an even pace.

// rollCall is how long that takes. It begins after timing.FirstPass, by when the tiers have usually done the work.
const rollCall = 20 * time.Second

// A roll goes on from where it stands, so that a run of orders starves no device.
type roll struct {
	digest Digest
	// next counts the checks so far, and left those still to make. The next is due at dueAt.
	next, left int
	dueAt      time.Duration
}

func (n *Node) callRoll() {
	r := &n.roll
	if !n.voucher || n.standbyCheck() <= rollCall {
		return
	}
	if r.digest != n.digest() {
		if r.left == 0 {
			r.dueAt = n.now + timing.FirstPass
		}
		r.digest, r.left = n.digest(), len(n.site)
	}
	for ; r.left > 0 && n.due(r.dueAt); r.left-- {
		key := n.site[r.next%len(n.site)]
		r.next, r.dueAt = r.next+1, r.dueAt+rollCall/time.Duration(len(n.site))
		n.send(key, n.report(Ask, key, 0), Direct)
	}
}

// rollAnswered repairs a device that turns out to differ.
func (n *Node) rollAnswered(from wire.Key, m Message) {
	if called := m.Kind == Answer && m.Nonce == 0 && n.voucher && among(n.site, from); called && m.Digest != n.digest() {
		n.compare(n.peer(from), m.Digest)
	}
}
