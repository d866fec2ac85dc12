package replica

import (
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A link is what the replica knows of one neighbour.
type link struct {
	peer wire.Key
	// member records that the peer could sync when last looked at, and so has had our summary.
	// admitted records that it was known, and needed no pass from its sponsor for that.
	// voucher records that it was one.
	member, admitted, voucher bool
	sponsor                   wire.Key
	// News is pushed both ways over a link that either end follows.
	following, followed bool
	// deskUntil is when a follower that has brought news goes back to getting batches.
	deskUntil time.Duration
	unread    unread
	// list names the last long list that the peer was sent in an order.
	list wire.Hash

	claim
	comparison
	request
	losses
	interests
}

type neighbours struct {
	links []*link // by key, so that a simulation replays exactly
	// stirring holds, in that order, at least the links that are not idle. A hub looks at them after each event, and has thousands more.
	stirring []*link
	// feed is the voucher or other member that this device follows first, or zero.
	feed wire.Key
	// soleFeed is set if it follows no other.
	soleFeed bool
	// fedAt is when the feed last delivered.
	fedAt time.Duration
	// pass is what this device shows its neighbours while it awaits admission.
	pass *Pass
}

func (n *neighbours) find(peer wire.Key) (int, bool) { return findLink(n.links, peer) }

func findLink(links []*link, peer wire.Key) (int, bool) {
	return slices.BinarySearchFunc(links, peer, func(l *link, k wire.Key) int { return l.peer.Compare(k) })
}

// stir must follow whatever may keep a link from being idle.
func (n *neighbours) stir(l *link) {
	if i, held := findLink(n.stirring, l.peer); !held {
		n.stirring = slices.Insert(n.stirring, i, l)
	}
}

// idle reports whether a link has nothing to fetch, for a log of some length or any longer one.
func (l *link) idle(mine uint64) bool { return !l.asked && !l.offer.open && !l.claims(mine) }

func (n *neighbours) dropIdle(mine uint64) {
	n.stirring = slices.DeleteFunc(n.stirring, func(l *link) bool { return l.idle(mine) })
}

// link returns nil if there is none to peer.
func (n *neighbours) link(peer wire.Key) *link {
	if i, ok := n.find(peer); ok {
		return n.links[i]
	}
	return nil
}

// members returns the linked peers that are not strangers.
func (n *neighbours) members() []wire.Key {
	peers := make([]wire.Key, 0, len(n.links))
	for _, l := range n.links {
		if l.admitted {
			peers = append(peers, l.peer)
		}
	}
	return peers
}

// LinkUp reports a new standing link, which replaces any other to that peer.
func (r *Replica) LinkUp(now clock.Time, peer wire.Key) {
	r.begin(now)
	r.unlink(peer)
	i, _ := r.find(peer)
	r.links = slices.Insert(r.links, i, &link{peer: peer, request: request{queued: now.Boot, patience: turn}})
	r.showPass(r.links[i])
	r.review(r.links[i])
	r.finish()
}

// LinkDown reports that a link has closed.
func (r *Replica) LinkDown(now clock.Time, peer wire.Key) {
	r.begin(now)
	r.unlink(peer)
	r.review()
	r.finish()
}

func (r *Replica) unlink(peer wire.Key) {
	if i, ok := r.find(peer); ok {
		r.links = slices.Delete(r.links, i, i+1)
	}
	if i, ok := findLink(r.stirring, peer); ok {
		r.stirring = slices.Delete(r.stirring, i, i+1)
	}
}

// reviewLinks follows a change of members.
func (r *Replica) reviewLinks() { r.review(r.links...) }

// review follows a change of links, and looks up the peers of some. A peer that has just
// become known gets a summary, which is how a waiting device learns of its admission.
func (r *Replica) review(links ...*link) {
	var gained, admitted []*link
	for _, l := range links {
		known, syncs := r.known(l.peer), r.syncs(l.peer)
		if known && !l.admitted {
			admitted = append(admitted, l)
		}
		if syncs && !l.member || known && !l.admitted {
			gained, r.stepAt = append(gained, l), r.now.Boot
		}
		l.member, l.admitted, l.voucher = syncs, known, r.ledger.Roster().Authority().IsVoucher(l.peer)
	}
	feed := r.feed
	follows := r.chooseFeed()
	if r.feed != feed {
		r.fedAt = 0
	}
	for _, l := range r.links {
		if follow := l.member && follows(l); follow != l.following || slices.Contains(gained, l) {
			l.following = follow
			r.summarise(l, true)
		}
	}
	for _, l := range admitted {
		r.v.linkUp(r.now, l.peer)
	}
}

// chooseFeed decides whom to follow. Vouchers follow each other, and any other
// device follows its nearest voucher alone, so that it receives each object
// once. Below the top tier of a large site, one device in the tier above takes
// that voucher's place, or joins it if it is off site. A device with neither follows every neighbour. A silent peer counts only if all are.
func (r *Replica) chooseFeed() (follows func(*link) bool) {
	ros := r.ledger.Roster()
	isVoucher := ros.Authority().IsVoucher
	var vouchers, above []wire.Key
	links := r.links
	if !isVoucher(r.self) && slices.ContainsFunc(links, r.isLive) {
		links = lists.Filter(links, r.isLive)
	}
	for _, l := range links {
		if l.admitted && l.voucher {
			vouchers = append(vouchers, l.peer)
		}
	}
	if around := r.v.around; around != nil && around.Tier > 0 {
		above = lists.Among(around.Above, r.members())
	}
	r.soleFeed = len(above)+len(vouchers) > 0 && !isVoucher(r.self)
	if len(vouchers) == 0 && !r.soleFeed {
		r.feed = wire.Key{}
		if i := slices.IndexFunc(links, func(l *link) bool { return l.admitted }); i >= 0 {
			r.feed = links[i].peer
		}
		return func(l *link) bool { return len(links) == len(r.links) || !r.isSilent(l) }
	}
	voucher := r.nearestOf(vouchers)
	if r.feed = voucher; isVoucher(r.self) {
		return func(l *link) bool { return l.voucher }
	}
	if len(above) > 0 && !r.near(voucher) { // a link to a hub may be its site's only way out, or only a visit
		r.feed = above[0]
	}
	return func(l *link) bool { return l.peer == r.feed || l.peer == voucher }
}

// nearestOf returns one of some vouchers, or zero if there are none. It prefers those that answer, and then those on the LAN.
func (r *Replica) nearestOf(vouchers []wire.Key) wire.Key {
	ros := r.ledger.Roster()
	if len(vouchers) > 1 {
		vouchers = r.answering(vouchers)
		if near := lists.Filter(vouchers, r.near); len(near) > 0 && !ros.Authority().IsVoucher(r.self) {
			vouchers = near
		}
		vouchers = ros.AnchorsAmong(r.self, vouchers)
	}
	if len(vouchers) == 0 {
		return wire.Key{}
	}
	return vouchers[0]
}

// isSilent reports whether a link's peer has stopped answering checks.
func (r *Replica) isSilent(l *link) bool {
	return r.v.around != nil && slices.Contains(r.v.around.Silent, l.peer)
}

// isLive reports whether a link leads to a member that has not.
func (r *Replica) isLive(l *link) bool { return l.admitted && !r.isSilent(l) }

// answering returns those of some peers that are sources and answer, or all if none does. A link outlasts its hub by 10 s or more.
func (r *Replica) answering(peers []wire.Key) []wire.Key {
	if around := r.v.around; around != nil {
		if sources := lists.Among(peers, around.Sources); len(sources) > 0 {
			return sources
		}
	}
	return peers
}

// A claim is what a peer says that it holds and this device did not.
type claim struct {
	length uint64
	// missing is a sample of the items.
	missing []item
	// unsure means that the peer may hold more, and only a pull will tell.
	unsure bool
	// notBefore gives the feed time to push what a neighbour has announced.
	notBefore time.Duration
	// borneUntil is a while after the peer's last answer that made the log longer. lapsed means that it has left a pull unanswered.
	borneUntil time.Duration
	lapsed     bool
}

// believed reports whether the length that a peer claims is news that this device lacks. Any member can claim any length,
// so it takes a voucher's word, or entries that bear it out. Either lapses if the peer will not show the rest.
func (l *link) believed(now time.Duration) bool {
	return l.member && (l.voucher || now < l.borneUntil) && !l.lapsed
}

// claims is a quick test that ahead needs.
func (c *claim) claims(mine uint64) bool {
	return c.unsure || c.length > mine || c.length == mine && len(c.missing) > 0
}

// fromGateway reports whether peer is the one that this device follows: its voucher, or a device that passes on that voucher's news.
func (r *Replica) fromGateway(peer wire.Key) bool { return peer == r.feed && r.soleFeed }

// pullAt returns when to pull what a peer has announced.
func (r *Replica) pullAt(l *link) time.Duration {
	if l.following || l.notBefore == 0 {
		return l.notBefore
	}
	if r.soleFeed && r.spares(l) {
		return l.notBefore + congestedPatience
	}
	return max(l.notBefore, min(r.fedAt+busyFeed, l.notBefore+busyGrace))
}

// ahead reports whether a peer claims anything that is still not held.
func (r *Replica) ahead(l *link) bool {
	switch mine := r.length(); {
	case l.unsure || l.length > mine:
		return true
	case l.length < mine || !l.member:
		// Its items may be ones that are accepted here. It names them again once it has caught up.
		return false
	}
	if len(l.missing) > 0 {
		held := r.holdings()
		l.missing = slices.DeleteFunc(l.missing, held.has)
	}
	return len(l.missing) > 0
}
