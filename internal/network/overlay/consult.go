package overlay

import (
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// An order must cross every tunnel that is in use, whatever either end believes about the hubs. So each end checks the
// other, in rounds, until they are seen to have barred the same keys, and again once it has barred more. Whoever holds an
// order thus offers it to every partner, and tunnels cost nothing while there is none. A check that agrees leaves no peer behind.

// A device may check leastConsults partners in a second, however few it has. With news that the links
// are seen not to have spread, it checks mostConsults, until it has been once round them.
const leastConsults, mostConsults = 8, 200

// consulting is how a device stands to the other ends of its tunnels.
type consulting struct {
	// partners is in key order. round holds those whose turn is still to come, and the next may begin at roundAt.
	partners, round []wire.Key
	roundAt         time.Duration
	// agreed holds those that have shown the digest agreedOn.
	agreed   map[wire.Key]bool
	agreedOn Digest
	// untold counts the turns that it takes to get once round since the newest order.
	untold int
	// ahead counts the checks by which haste has outrun the usual pace. It may do so by one round, however many orders come.
	ahead int
	// cameByTunnel is set if the newest order did.
	cameByTunnel bool
	flood        flood
	bridging     bridging
}

// Consult takes the peers with which this device has a tunnel in use, the most lately heard first. Call it once a second.
func (n *Node) Consult(now time.Duration, partners []wire.Key) {
	n.begin(now)
	n.partners, n.flood.all = slices.SortedFunc(slices.Values(partners), wire.Key.Compare), partners
	n.bridge()
	n.resumeFlood()
	flooded := n.flood.sent // and count as this second's turns
	n.flood.sent = 0
	agreed := n.agreement()
	turns := max(leastConsults, len(partners)/int(n.roundLength()/time.Second)+1)
	n.ahead = max(0, n.ahead-turns)
	if n.untold > 0 && n.linksFailed() {
		n.hasten(agreed, max(turns, min(mostConsults, len(partners)-n.ahead))-flooded)
		n.ahead += flooded
		return
	}
	turns -= flooded
	if len(n.round) == 0 {
		n.beginRound(agreed)
		return // so that the links have a second's start
	}
	for turns > 0 && len(n.round) > 0 {
		turns -= n.takeTurn(agreed)
	}
}

// hasten goes on from where the round stands, so that a run of orders starves no partner.
func (n *Node) hasten(agreed map[wire.Key]bool, turns int) {
	for turns > 0 && n.untold > 0 && len(n.partners) > 0 {
		if len(n.round) == 0 {
			n.fillRound()
		}
		sent := n.takeTurn(agreed)
		turns, n.ahead = turns-sent, n.ahead+sent
	}
}

// takeTurn checks the next partner unless it agrees, and returns how many checks that took.
func (n *Node) takeTurn(agreed map[wire.Key]bool) int {
	key := n.round[0]
	n.round, n.untold = n.round[1:], max(0, n.untold-1)
	if agreed[key] {
		return 0
	}
	if p := n.byKey[key]; p == nil || !n.spares(p) {
		n.send(key, n.report(Ask, key, 0), Routed)
	} else if p.due == pace.Never { // the whole site may have tunnels to it
		n.recheck(p, n.now+time.Duration(n.cfg.Rand.Int64N(int64(min(n.standbyCheck(), timing.Consult)))))
	}
	return 1
}

// linksFailed reports whether the tunnels may be all that can spread an order, which may then have several to cross.
func (n *Node) linksFailed() bool { return !n.inTouch() || n.cameByTunnel }

// roundLength is short enough for one tunnel whatever this device believes.
func (n *Node) roundLength() time.Duration {
	if n.linksFailed() {
		return timing.Consult / 2
	}
	return timing.Consult
}

// beginRound starts a round if it is time, and some partner does not agree.
func (n *Node) beginRound(agreed map[wire.Key]bool) {
	if n.round = nil; len(n.partners) == 0 || n.now < n.roundAt {
		return
	}
	if !n.inTouch() { // in case one does not count the tunnel as in use, and so tells nothing
		key := n.partners[n.cfg.Rand.IntN(len(n.partners))]
		if p := n.byKey[key]; p == nil || !p.bridge { // which is checked anyway
			delete(agreed, key)
		}
	}
	if slices.ContainsFunc(n.partners, func(key wire.Key) bool { return !agreed[key] }) {
		n.fillRound()
	}
}

// fillRound starts after this device's own key, so that not all ask the same partner first.
func (n *Node) fillRound() {
	i, _ := slices.BinarySearchFunc(n.partners, n.view.Self, wire.Key.Compare)
	n.round, n.roundAt = slices.Concat(n.partners[i:], n.partners[:i]), n.now+timing.FirstPass
}

// agreement returns the partners and servers that have shown this device's digest.
func (n *Node) agreement() map[wire.Key]bool {
	if n.agreedOn != n.digest() {
		n.agreed, n.agreedOn = map[wire.Key]bool{}, n.digest()
	}
	return n.agreed
}

// consulted takes either half of a check. Even a replay shows what its sender had barred, and no bar is ever lifted.
func (n *Node) consulted(from wire.Key, m Message) {
	if !n.serverChecked(from) && !among(n.partners, from) {
		n.rollAnswered(from, m)
		return
	}
	if m.Digest == n.digest() {
		n.agreement()[from] = true
	}
	if inRound := m.Kind == Answer && m.Nonce == 0; !inRound {
		return
	}
	if m.Digest != n.digest() {
		n.compare(n.peer(from), m.Digest)
	}
	n.floodAnswered(from)
}

// byTunnel reports whether a peer is only a partner, and so is asked by the tunnel's route, which may cross relays.
func (n *Node) byTunnel(p *peer) bool {
	return p.role != source && !n.isHub[p.key] && among(n.partners, p.key)
}
