package replica

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// Whoever sends an abridged order offers its list. A device takes up every offer on its LAN at once. Those from beyond it
// take turns, and the site's gateway goes first, because copies that share an uplink all arrive late.

const (
	// A device leaves the uplink to its sources on the LAN for siteWait, and for siteStep more for each of them.
	siteWait, siteStep = 6 * turn, 4 * turn
	// longestOffer is the longest that an offer waits for others, whose senders may be stalling.
	longestOffer = 20 * turn
	// linksStart is how long the links have to bring a list that a member with no link has offered.
	linksStart = 3 * turn
)

// abridgedItem, in a summary, asks for orders without their long lists.
var abridgedItem = itemOf('n', wire.Hash{}, wire.Hash{})

// bulkItem, in a summary, says that its sender holds a long list that is new, or that the receiver may have missed.
var bulkItem = itemOf('k', wire.Hash{}, wire.Hash{})

// drawingItem, in a summary on the LAN, says that a long list is crossing the uplink to its sender.
var drawingItem = itemOf('g', wire.Hash{}, wire.Hash{})

// An offer is the last list that a peer has named and this device lacked. It is open until it is taken up.
type offer struct {
	list wire.Hash
	at   time.Duration
	open bool
}

type offers struct {
	// unlinked holds those of members with no link.
	unlinked map[wire.Key]offer
	// drawn is the last link beyond the LAN to be asked. It has until drawnUntil to bring more than drawnBytes.
	drawn      *link
	drawnUntil time.Duration
	drawnBytes uint64
}

// offerOnLinks repeats an abridged order to every neighbour but one, so that each that lacks its list has a peer to ask.
func (r *Replica) offerOnLinks(body []byte, except wire.Key) {
	for _, l := range r.links {
		if l.member && l.peer != except {
			r.send(l.peer, body)
		}
	}
}

// noteOffer follows an order whose list is not held. A link loses nothing, so its peer is asked once for each list.
func (r *Replica) noteOffer(peer wire.Key, list wire.Hash) {
	o := offer{list: list, at: r.now.Boot, open: true}
	switch l := r.link(peer); {
	case l == nil && !r.unlinked[peer].open:
		r.unlinked[peer] = o
	case l != nil && !l.offer.open && l.offer.list != list:
		l.offer = o
		r.stir(l)
		if !l.bulk.open {
			l.bulk = o
		}
	}
	r.takeOffers()
}

// takeOffers asks for the lists whose turn has come.
func (r *Replica) takeOffers() {
	r.reviewDraw()
	for _, l := range r.stirring {
		if !l.offer.open || !r.near(l.peer) && !r.mayCrossUplink(l.peer, l.offer) {
			continue
		}
		if !r.near(l.peer) {
			r.draw(l)
		}
		r.askForOrders(l)
	}
	if len(r.unlinked) > 0 {
		r.inviteOfferers()
	}
}

// askForOrders asks for all that this device lacks, with their lists.
func (r *Replica) askForOrders(l *link) {
	s := r.summary(l)
	l.offer.open, l.ordersAskedAt, s.Reply = false, r.length(), true
	r.send(l.peer, Frame(KindSummary, wire.Encode(s)))
}

func (r *Replica) draw(l *link) {
	r.drawn, r.drawnUntil = l, r.now.Boot+siteWait
	r.drawnBytes, _ = r.arriving(l)
	l.drawnUntil = r.drawnUntil
	r.claimUplink()
}

// claimUplink asks the site's borders to wait, since a second copy would stall this one.
func (r *Replica) claimUplink() {
	r.due(r.drawnUntil)
	for _, l := range r.links {
		if l.member && r.near(l.peer) {
			s := r.summary(l)
			s.Items = with(s.Items, drawingItem)
			r.send(l.peer, Frame(KindSummary, wire.Encode(s)))
		}
	}
}

// mayPullList reports whether a link has its turn, and is not bringing the list already.
func (r *Replica) mayPullList(l *link) bool {
	if _, midway := r.arriving(l); midway {
		return r.due(r.now.Boot + turn)
	}
	return r.due(max(l.drawnUntil, l.replyBy)) && r.mayCrossUplink(l.peer, l.bulk)
}

// bringsList reports whether a pull would bring a long list over the uplink, in its entry, its order or a checkpoint. It then takes its turn with the offers.
func (r *Replica) bringsList(l *link) bool {
	return l.bulk.open && (len(r.lists) == 0 || r.needsCheckpoint(l)) && r.offSite(l)
}

func (r *Replica) needsCheckpoint(l *link) bool { return l.length > r.length()+maxOutcomes }

// offSite reports whether a link is known to leave this device's LAN.
func (r *Replica) offSite(l *link) bool { return r.v.around != nil && !r.near(l.peer) }

func (r *Replica) mayCrossUplink(from wire.Key, o offer) bool {
	if r.due(o.at + longestOffer) {
		return true
	}
	before := r.drawBefore(from)
	if len(before) > 0 && !r.due(o.at+siteWait+time.Duration(len(before))*siteStep) {
		return false
	}
	claims := func(key wire.Key) bool { return r.link(key) != nil && !r.due(r.link(key).drawsUntil) }
	return r.drawn == nil && !slices.ContainsFunc(before, claims)
}

// drawBefore lists the sources on the LAN that should draw a peer's list first. They are offered it only if hubs hold it, and answer them.
func (r *Replica) drawBefore(from wire.Key) []wire.Key {
	around, isVoucher := r.v.around, r.ledger.Roster().Authority().IsVoucher
	if around == nil || isVoucher(r.self) {
		return nil
	}
	if !slices.Contains(around.Sources, from) && !slices.Contains(around.Hubs, from) {
		return nil
	}
	return lists.Filter(around.Sources, func(key wire.Key) bool {
		return r.near(key) && (isVoucher(key) || slices.Contains(around.Borders, key))
	})
}

// reviewDraw goes on waiting for the last list that was asked for, as long as it is seen to be on its way.
func (r *Replica) reviewDraw() {
	if r.drawn == nil || !r.due(r.drawnUntil) {
		return
	}
	arrived, midway := r.arriving(r.drawn)
	if !midway || arrived < r.drawnBytes+leastFlow {
		r.drawn = nil
		return
	}
	r.drawnUntil, r.drawnBytes = r.now.Boot+flowTurn, arrived
	r.claimUplink()
}

// inviteOfferers links to the members whose lists no link has brought.
func (r *Replica) inviteOfferers() {
	linkedOffSite := slices.ContainsFunc(r.links, func(l *link) bool { return l.member && !r.near(l.peer) })
	for _, peer := range slices.SortedFunc(maps.Keys(r.unlinked), wire.Key.Compare) {
		o := r.unlinked[peer]
		switch linksMayBringIt := linkedOffSite || r.near(peer); {
		case r.lists[o.list].keys != nil:
		case linksMayBringIt && (!r.due(o.at+linksStart+r.hold) || !r.near(peer) && !r.mayCrossUplink(peer, o)):
			continue
		default:
			r.next.Invites = append(r.next.Invites, peer)
		}
		delete(r.unlinked, peer)
	}
}

// near reports whether a peer is on this device's LAN.
func (r *Replica) near(peer wire.Key) bool {
	if r.v.around == nil {
		return false
	}
	_, near := slices.BinarySearchFunc(r.v.around.Nearby, peer, wire.Key.Compare)
	return near
}
