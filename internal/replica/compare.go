package replica

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/wire"
)

const (
	// DigestEvery is how often an idle link compares what its ends hold.
	DigestEvery = 10 * time.Second
	// resettle is how long two ends that cannot agree wait before they try again.
	resettle = 5 * time.Minute
	// grace is how long a device waits for its feed before it pulls from elsewhere.
	grace = 100 * time.Millisecond

	maxItems   = 1 << 18
	maxMissing = 64
)

// A comparison is the state of a link's check that both ends hold the same.
type comparison struct {
	// heardAt is when the peer's last digest or summary arrived.
	heardAt time.Duration
	settled settlement
	// wakes and seen are summary's Wakes and Seen.
	wakes, seen uint64
	// current means that the peer has given a summary since the link came up or
	// the device woke, and synced that all it named has since been held or refused.
	current, synced bool
}

// A settlement records that two digests were found to differ, and summaries were
// exchanged. Ends can differ for good, as when one holds an outdated order that
// the other refuses, and must not spend the idle budget on saying so.
type settlement struct {
	ours, theirs digest
	until        time.Duration
}

// compare sends the periodic digests. The end with the lower key sends, and
// silence means equal. The other end takes over if it hears nothing, because a
// peer that is behind may take it for a stranger.
func (r *Replica) compare() {
	for _, l := range r.links {
		if l.member && (r.self.Compare(l.peer) < 0 || r.now.Boot-l.heardAt > DigestEvery*3/2) {
			d := r.holdings().digest
			r.send(l.peer, Frame(KindDigest, d[:]))
		}
	}
}

// recheck starts every link's comparison afresh, after a suspend.
func (r *Replica) recheck() {
	for _, l := range r.links {
		l.comparison = comparison{heardAt: r.now.Boot, wakes: l.wakes + 1, seen: l.seen}
		r.summarise(l, true)
	}
}

// inSync reports whether this device has, since the link to peer came up and
// since it last woke, come to hold everything that peer then held.
func (r *Replica) inSync(peer wire.Key) bool {
	l := r.link(peer)
	if l == nil || !l.member {
		return false
	}
	l.synced = l.synced || l.current && !r.ahead(l)
	return l.synced
}

func (r *Replica) receiveDigest(from wire.Key, payload []byte) error {
	if len(payload) != len(digest{}) {
		return fmt.Errorf("%w: a digest of %d bytes", wire.ErrMalformed, len(payload))
	}
	l := r.link(from)
	if l == nil {
		return nil
	}
	l.heardAt = r.now.Boot
	s := settlement{ours: r.holdings().digest, theirs: digest(payload), until: r.now.Boot + resettle}
	if l.current && s.ours == s.theirs || s.ours == l.settled.ours && s.theirs == l.settled.theirs && r.now.Boot < l.settled.until {
		return nil
	}
	l.settled = s
	if l.member {
		r.summarise(l, true)
	} else {
		l.unsure = true
	}
	return nil
}

// summary says what this device holds. l may be nil.
func (r *Replica) summary(l *link) summary {
	s := summary{Length: r.length()}
	if l == nil || l.member {
		s.Items = r.holdings().items
	}
	if l != nil {
		s.Follow, s.Wakes, s.Seen = l.following, l.wakes, l.seen
	}
	return s
}

func (r *Replica) summarise(l *link, reply bool) {
	if l.member {
		s := r.summary(l)
		s.Reply = reply
		r.send(l.peer, Frame(KindSummary, wire.Encode(s)))
	}
}

func (r *Replica) receiveSummary(from wire.Key, s summary) error {
	l := r.link(from)
	if l == nil {
		return nil
	}
	woke := s.Wakes > l.seen
	if err := r.note(l, s); err != nil || !l.member {
		return err
	}
	held := r.holdings()
	// Orders and proofs never wait for a pull, which a stalling peer can delay.
	if b := held.urgentBeyond(s.Items); !b.Empty() {
		b.Log = r.cfg.Scope.Log
		r.send(from, Frame(KindUrgent, wire.Encode(b)))
	}
	if woke || s.Reply && (s.Length < r.length() || s.Length == r.length() && exceeds(held.items, s.Items)) {
		r.summarise(l, false)
	}
	return nil
}

// note records what a peer says that it holds.
func (r *Replica) note(l *link, s summary) error {
	if err := s.check(); err != nil {
		return err
	}
	l.heardAt, l.followed, l.seen = r.now.Boot, s.Follow, max(l.seen, s.Wakes)
	wasAhead, held := r.ahead(l), r.holdings()
	l.length, l.missing = s.Length, nil
	for _, it := range s.Items {
		if len(l.missing) < maxMissing && !held.has(it) {
			l.missing = append(l.missing, it)
		}
	}
	if !wasAhead && l.synced && !l.following {
		l.notBefore = r.now.Boot + grace
	}
	l.current = l.current || s.Seen == l.wakes
	r.noteSynced(l)
	return nil
}

// noteSynced gives r.v a turn if a link has just come into sync.
func (r *Replica) noteSynced(l *link) {
	if !l.synced && r.inSync(l.peer) {
		r.stepAt = r.now.Boot
	}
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
