package replica

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

const (
	// A link compares what its ends hold within DigestEvery of a change, and otherwise every idleDigest.
	DigestEvery, idleDigest = 10 * time.Second, 2 * time.Minute
	// resettle is how long two ends that cannot agree wait before they try again.
	resettle = 5 * time.Minute
	// grace is how long a device waits for its feed before it pulls from elsewhere.
	grace = 100 * time.Millisecond
	// A feed that has delivered within busyFeed is at work, and may be batching.
	// It gets up to busyGrace, or each pull's announcement would set off more pulls.
	busyFeed, busyGrace = longestHold + 500*time.Millisecond, 3 * time.Second

	maxItems   = 1 << 18
	maxMissing = 64
)

// A comparison is the state of a link's check that both ends hold the same.
type comparison struct {
	// told is the last digest that was sent, at toldAt.
	told    digest
	toldAt  time.Duration
	settled settlement
	// heard is the peer's last digest.
	heard digest
	// summarised means that the peer has sent a summary over this link.
	summarised bool
	offer      offer
	// bulk is open while the peer's summaries hold bulkItem.
	bulk offer
	// lacksBulk is set if the peer had missed a removal and much else when it last said what it holds.
	lacksBulk bool
	// The reply to a summary follows the orders that this device lacks, and is awaited until replyBy.
	replyBy time.Duration
	// ordersAskedAt is the length of its log when it last asked for all of those.
	ordersAskedAt uint64
	// A list that the peer was asked for has until drawnUntil to start coming. One that it draws itself has the uplink until drawsUntil.
	drawnUntil, drawsUntil time.Duration
	// piecesSent counts those of a checkpoint that the peer has been sent.
	piecesSent int
}

// A settlement records that two digests were found to differ, and summaries were
// exchanged. Ends can differ for good, as when one holds an outdated order that
// the other refuses, and must not spend the idle budget on saying so.
type settlement struct {
	ours, theirs digest
	until        time.Duration
}

// shown is what a link compares. l may be nil.
func (r *Replica) shown(l *link) *listing {
	if r.onlyOutcomes(l) {
		return &r.holdings().outcomes
	}
	return &r.holdings().listing
}

// compare sends a digest to each peer that has not had it. Silence means equal.
func (r *Replica) compare() {
	for _, l := range r.links {
		r.tellDigest(l)
	}
}

func (r *Replica) tellDigest(l *link) {
	if d := r.shown(l).digest; l.member && (l.told != d || r.now.Boot-l.toldAt >= idleDigest) {
		l.told, l.toldAt = d, r.now.Boot
		r.send(l.peer, Frame(KindDigest, d[:]))
	}
}

// recheck compares every link at once, after a suspend.
func (r *Replica) recheck() {
	for _, l := range r.links {
		l.settled = settlement{}
		r.summarise(l, true)
	}
}

func (r *Replica) receiveDigest(from wire.Key, payload []byte) error {
	if len(payload) != len(digest{}) {
		return fmt.Errorf("%w: a digest of %d bytes", wire.ErrMalformed, len(payload))
	}
	l := r.link(from)
	if l == nil {
		return nil
	}
	s := settlement{ours: r.shown(l).digest, theirs: digest(payload), until: r.now.Boot + resettle}
	l.heard = s.theirs
	if s.ours == s.theirs {
		l.lacksBulk = false
		r.proveBars(l)
	}
	if r.rest(); s.ours == s.theirs || s.ours == l.settled.ours && s.theirs == l.settled.theirs && r.now.Boot < l.settled.until {
		return nil
	}
	l.settled = s
	if l.member {
		r.summarise(l, true)
	} else {
		l.unsure = true
		r.stir(l)
	}
	return nil
}

// summary says what this device holds. l may be nil.
func (r *Replica) summary(l *link) summary {
	s := summary{Length: r.length()}
	if l == nil || l.member {
		s.Items = r.shown(l).items
	}
	if l != nil && l.member && r.mayLackList(l) {
		s.Items = with(s.Items, bulkItem)
	}
	s.Follow = l != nil && l.following
	return s
}

func (r *Replica) summarise(l *link, reply bool) {
	if l.member {
		s := r.summary(l)
		s.Reply = reply
		if reply && r.offSite(l) {
			s.Items, l.replyBy = with(s.Items, abridgedItem), r.now.Boot+siteWait
		}
		r.send(l.peer, Frame(KindSummary, wire.Encode(s)))
	}
}

func (r *Replica) receiveSummary(from wire.Key, s summary) error {
	l := r.link(from)
	if l == nil {
		return nil
	}
	if err := r.note(l, s); err != nil || !l.member {
		return err
	}
	if s.Length == r.length() {
		r.proveBars(l)
		r.restAlone(l, s.Items)
	}
	held := r.shown(l)
	// What a peer that is behind announces is pulled only once it has caught up, so it is told to.
	mustCatchUp := s.Length < r.length() && (s.Reply || len(l.missing) > 0)
	lacksItems := s.Length == r.length() && s.Reply && exceeds(held.items, s.Items)
	if mustCatchUp && l.lacksBulk { // after the orders, so that no pull gets ahead of their lists
		defer r.summarise(l, false)
	} else if mustCatchUp || lacksItems {
		r.summarise(l, false)
	}
	// A hub that only announces news has had its orders by now, or has logged them. If it has not, its next check shows that.
	if announced := !s.Reply && s.Length >= r.length(); announced && r.callsHub(from) {
		return nil
	}
	// Orders and proofs never wait for a pull, which a stalling peer can delay.
	if 0 < s.Length && s.Length < r.length() {
		r.bill(from, costOfAnswer)
	}
	for _, m := range r.repairsFor(s) {
		r.serve(from, r.formFor(l, m), false)
	}
	return nil
}

// repairsFor returns the urgent messages that a summary's sender lacks. They are kept until the ledger changes,
// since all of a hub's callers send the same summary after a large removal, and its answer takes a read for each key.
func (r *Replica) repairsFor(s summary) (messages []*outgoing) {
	const mostKept = 8
	h, id := r.holdings(), wire.Digest("holdings/1", summary{Length: s.Length, Items: s.Items, Reply: s.Reply})
	if kept, is := h.repairs[id]; is {
		return kept
	}
	asksForLists := s.Reply && !among(s.Items, abridgedItem)
	logged := r.ordersMissedBy(s.Length, asksForLists)
	messages = r.adminsMissedBy(s.Length, asksForLists)
	for _, b := range r.urgentBeyond(s.Items, logged) {
		if !asksForLists { // it will ask for any list that it lacks
			b = abridge(b)
		}
		b = abridgeFor(b, s.Items)
		messages = append(messages, newOutgoing(KindUrgent, b.EncodeUrgent(), &b))
	}
	if long := len(r.lists) > 0 || slices.ContainsFunc(logged, isLong); long && h.valid {
		if h.repairs == nil || len(h.repairs) == mostKept {
			h.repairs = map[wire.Hash][]*outgoing{}
		}
		h.repairs[id] = messages
	}
	return messages
}

// note records what a peer says that it holds.
func (r *Replica) note(l *link, s summary) error {
	if err := s.check(); err != nil {
		return err
	}
	l.followed = s.Follow || r.now.Boot < l.limitedUntil
	wasAhead, held := r.ahead(l), r.holdings()
	if s.Length > l.length && l.length < r.length() {
		r.v.repeatReports(l)
	}
	l.length, l.missing = s.Length, nil
	r.noteMissed(l, s.Length)
	r.stir(l)
	for _, it := range s.Items {
		if len(l.missing) < maxMissing && !held.has(it) && !slices.Contains([]item{abridgedItem, bulkItem, drawingItem}, it) {
			l.missing = append(l.missing, it)
		}
	}
	if bulk := among(s.Items, bulkItem); bulk != l.bulk.open {
		l.bulk = offer{at: r.now.Boot, open: bulk}
	}
	if among(s.Items, drawingItem) {
		l.drawsUntil = r.now.Boot + siteWait + turn
	}
	if !wasAhead && l.summarised && !l.following {
		l.notBefore = r.now.Boot + grace
	}
	if l.summarised = true; !s.Reply {
		l.replyBy = 0
	}
	return nil
}

func (s *summary) check() error {
	if len(s.Items) > maxItems {
		return fmt.Errorf("%w: a summary names at most %d items", wire.ErrOversized, maxItems)
	}
	if !slices.IsSorted(s.Items) {
		return fmt.Errorf("%w: a summary's items are out of order", wire.ErrMalformed)
	}
	return nil
}
