package chain

import (
	"fmt"
	"iter"
	"slices"

	"qmesh/internal/base/wire"
)

// Accepted reports whether an entry is known to be in the accepted log. That is
// always known of the head and of authority entries.
func (l *Ledger) Accepted(r Ref) bool {
	switch {
	case l.Empty() || r.Position > l.head.Header.Position:
		return false
	case r.Position == l.head.Header.Position:
		return r.Hash == l.head.Hash
	case r.Position == 0:
		return r.Hash == l.scope.Log
	}
	return r.Hash != wire.Hash{} && l.hashAt(r.Position) == r.Hash
}

// Floor returns the position from which every accepted entry is held.
func (l *Ledger) Floor() uint64 { return l.state.Floor }

// newest yields the positions of up to n of the newest accepted entries.
func (l *Ledger) newest(n uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		top := l.head.Header.Position
		for i := uint64(0); i < n && i <= top && yield(top-i); i++ {
		}
	}
}

// Record returns an accepted entry with its votes, if it is held. Only the head
// and authority entries come with a seal.
func (l *Ledger) Record(position uint64) (Record, bool) {
	r, ok := read[Record](&l.disk, recordKey(position))
	switch {
	case !ok:
	case l.head != nil && position == l.head.Header.Position:
		r.Seal = l.state.Seal
	case r.Entry.Header.IsAuthority():
		step, _ := l.step(position)
		r.Seal = step.Seal
	}
	return r, ok
}

// acceptedNode returns an accepted entry with no roster or mandates, or nil.
func (l *Ledger) acceptedNode(position uint64) *Node {
	r, ok := read[Record](&l.disk, recordKey(position))
	if !ok {
		return nil
	}
	n, _, err := openNode(r.Entry)
	if l.disk.fail(err); err != nil {
		return nil
	}
	n.Votes, n.tallies, n.Saved = r.Votes, r.Tallies, true
	return n
}

// mandateOf returns what an accepted authority entry installed, or nil.
func (l *Ledger) mandateOf(r Ref) *Mandate {
	if l.head != nil && r == l.head.authority {
		return l.head.mandate
	}
	if step, ok := l.step(r.Position); ok && step.Header.Hash() == r.Hash && step.checkMandate() == nil {
		return &step.Mandate
	}
	return nil
}

// MandateAt returns what an accepted authority entry installed, such as the one
// that a header names as its Admins. Every device holds all of these.
func (l *Ledger) MandateAt(r Ref) (*Mandate, bool) {
	m := l.mandateOf(r)
	return m, m != nil
}

// FirstFormat returns the format in which the log began.
func (l *Ledger) FirstFormat() uint64 {
	genesis, _ := l.step(0)
	return genesis.Header.Format
}

// indexed reports whether a held accepted entry holds a change, or lists an entry, with this id.
func (l *Ledger) indexed(id wire.Hash) bool { return l.disk.get(indexKey(id)) != nil }

func (l *Ledger) storeRecord(n *Node) {
	l.disk.put(recordKey(n.Header.Position), wire.Encode(n.Record()))
	for _, id := range slices.Concat(n.IDs, n.Header.Lists) {
		l.disk.put(indexKey(id), []byte{1})
	}
}

func (l *Ledger) deleteRecord(position uint64) {
	if n := l.acceptedNode(position); n != nil {
		for _, id := range slices.Concat(n.IDs, n.Header.Lists) {
			l.disk.delete(indexKey(id))
		}
	}
	l.disk.delete(recordKey(position))
}

// archive writes a newly accepted entry.
func (l *Ledger) archive(n *Node, seal *Certificate) {
	l.storeRecord(n)
	l.storeHashes(n.Header.Position, n.Hash[:])
	l.storeSubtrees(n.Header.Position, n.Header.Position+1)
	if n.Header.IsAuthority() {
		l.disk.put(stepKey(n.Header.Position), wire.Encode(Step{Header: n.Header, Votes: n.Votes, Seal: seal, Mandate: *n.mandate}))
	}
	l.news.Accepted = append(l.news.Accepted, n)
}

// noteHead brings what is kept in memory up to the head.
func (l *Ledger) noteHead() {
	l.disk.keepsAll = l.disk.keepsAll || l.head.Roster.Authority().IsVoucher(l.self)
	l.noteSteps(l.stage.steps)
}

// keepsFrom returns the lowest position that this device has any use for.
func (l *Ledger) keepsFrom() uint64 {
	if l.self == (wire.Key{}) || l.disk.keepsAll {
		return 0
	}
	top := l.head.Header.Position
	return min(top-min(top, Recent), l.depth())
}

// prune deletes old entries, a few at a time so that no call takes long.
func (l *Ledger) prune() {
	if l.disk.keepsAll && l.disk.get(keepsAllKey) == nil {
		l.disk.put(keepsAllKey, []byte{1})
	}
	s := &l.state
	for end := min(l.keepsFrom(), s.Floor+lately); s.Floor < end; s.Floor++ {
		l.deleteRecord(s.Floor)
		s.Whole = min(s.Whole, s.Floor)
	}
}

// adjoins reports whether an entry is the parent of the oldest that is held, and is wanted.
func (l *Ledger) adjoins(r *Record) bool {
	h := &r.Entry.Header
	if justBelow := l.state.Floor > 0 && h.Position == l.state.Floor-1; l.Empty() || !justBelow || h.Position < l.keepsFrom() {
		return false
	}
	lowest, _ := l.Record(l.state.Floor)
	return lowest.Entry.Header.Parent == h.Hash()
}

// addPast takes accepted entries from below the floor. The hash chain proves
// them. Their votes are checked too, since they are the audit record.
func (l *Ledger) addPast(records []Record) error {
	s := &l.state
	lowest, _ := l.Record(s.Floor)
	want, keep := Ref{Position: s.Floor - 1, Hash: lowest.Entry.Header.Parent}, max(l.keepsFrom(), s.Whole)
	var nodes []*Node
	judges := map[Ref]*Mandate{}
	for _, r := range slices.Backward(records) {
		h := &r.Entry.Header
		if h.Position >= s.Floor || h.Position < keep {
			continue
		}
		if h.Position != want.Position {
			return fmt.Errorf("%w: old entry %d does not adjoin those held", ErrMissing, h.Position)
		}
		if judges[h.Admins] == nil {
			judges[h.Admins] = l.mandateOf(h.Admins)
		}
		n, err := l.checkPast(r, want, judges[h.Admins], nodes)
		if err != nil {
			return err
		}
		nodes, want = append(nodes, n), Ref{Position: h.Position - 1, Hash: h.Parent}
	}
	if len(nodes) == 0 {
		return wire.ErrReplayed
	}
	for _, n := range nodes {
		l.storeRecord(n)
		if n.Header.Position < s.HashesFrom {
			l.storeHashes(n.Header.Position, n.Hash[:])
		}
		l.examine(n, n.Votes, l.nodes)
	}
	l.news.Kept += len(nodes)
	s.Floor -= uint64(len(nodes))
	for s.Floor > s.Whole && l.disk.keepsAll && l.disk.get(recordKey(s.Floor-1)) != nil { // which a jump has left behind
		s.Floor--
	}
	if s.Floor <= s.Whole {
		s.Floor, s.Whole = 0, 0
	}
	l.review()
	l.reviewTallies()
	l.storeState()
	return nil
}

func (l *Ledger) checkPast(r Record, want Ref, judges *Mandate, later []*Node) (*Node, error) {
	h := &r.Entry.Header
	if h.Hash() != want.Hash {
		return nil, fmt.Errorf("%w: old entry %d is not the log's", wire.ErrForged, h.Position)
	}
	n, _, err := openNode(r.Entry)
	if err != nil || h.Position == 0 {
		return n, err
	}
	if judges == nil {
		return nil, fmt.Errorf("%w: old entry %d names unknown admins", ErrInvalid, h.Position)
	}
	n.Votes = r.Votes
	if err := n.keepTallies(l.scope, judges, r.Tallies); err != nil {
		return nil, err
	}
	if !quorate(h, judges, r.Votes) && l.adoptedLater(r, judges, later) {
		return n, checkVotes(l.scope, h, n.Hash, judges, r.Votes)
	}
	return n, checkQuorum(l.scope, h, n.Hash, judges, r.Votes)
}
