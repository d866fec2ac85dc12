package chain

import (
	"fmt"

	"qmesh/internal/base/wire"
)

// An Audit replays a log from genesis, one entry at a time, keeping almost none.
// It recomputes every commitment, and checks every vote and seal.
type Audit struct {
	// Scope names the log. If its Log is zero, genesis sets it.
	Scope wire.Scope

	head     *Node
	sealed   bool
	unsealed *Ref // an authority entry with no seal, which only a reseat can follow up
	short    backlog
}

// Next verifies the next entry, and returns it with the membership after it.
func (a *Audit) Next(r Record) (*Node, error) {
	if a.head == nil {
		return a.start(r.Entry)
	}
	h := &r.Entry.Header
	if h.Parent != a.head.Hash {
		return nil, fmt.Errorf("%w: entry %d does not follow entry %v", wire.ErrForged, h.Position, a.head.Ref())
	}
	if err := h.checkShape(); err != nil {
		return nil, err
	}
	if err := checkVotes(a.Scope, h, h.Hash(), a.head.mandate, r.Votes); err != nil {
		return nil, err
	}
	if err := a.short.add(h, a.head.mandate, r.Votes, r.Seal != nil); err != nil {
		return nil, err
	}
	n, err := a.head.check(a.Scope, r.Entry)
	if err != nil {
		return nil, err
	}
	if err := n.keepTallies(a.Scope, a.head.mandate, r.Tallies); err != nil {
		return nil, err
	}
	switch {
	case r.Seal != nil && a.unsealed != nil && !h.Reseat:
		return nil, fmt.Errorf("%w: authority entry %v has no seal", wire.ErrUnderSigned, a.unsealed)
	case r.Seal != nil:
		if err := n.Sealers().checkSeal(a.Scope, r.Seal, n.Ref()); err != nil {
			return nil, err
		}
		a.unsealed = nil
	case h.IsAuthority():
		a.unsealed = new(n.Ref())
	}
	n.Votes, n.Saved = r.Votes, true
	a.head, a.sealed = n, r.Seal != nil
	return n, nil
}

func (a *Audit) start(e Entry) (*Node, error) {
	hash := e.Header.Hash()
	switch {
	case e.Header.Position != 0:
		return nil, fmt.Errorf("%w: the history starts at position %d; only a voucher holds all of it", wire.ErrTruncated, e.Header.Position)
	case a.Scope.Log != wire.Hash{} && a.Scope.Log != hash:
		return nil, fmt.Errorf("%w: this starts log %s, not %s", wire.ErrForeign, hash.Short(), a.Scope.Log.Short())
	}
	n, err := Root(e)
	if err != nil {
		return nil, err
	}
	a.Scope.Log, a.head, a.sealed = hash, n, true
	return n, nil
}

// Finish returns the last entry, if a seal covers all that was replayed.
func (a *Audit) Finish() (*Node, error) {
	switch {
	case a.head == nil:
		return nil, fmt.Errorf("%w: no history", wire.ErrTruncated)
	case !a.sealed:
		return nil, fmt.Errorf("%w: the last entry, %v, has no seal", wire.ErrUnderSigned, a.head.Ref())
	}
	return a.head, nil
}

// VerifyHistory audits what a voucher's Export(true) returned. It calls visit,
// if that is not nil, for each entry, and returns the last.
func VerifyHistory(b Bundle, scheme wire.Scheme, visit func(*Node)) (*Node, error) {
	audit := Audit{Scope: wire.Scope{Log: b.Log, Scheme: scheme}}
	records := b.Past[:len(b.Past):len(b.Past)]
	if b.Checkpoint != nil && b.Checkpoint.Head != nil {
		records = append(records, *b.Checkpoint.Head)
	}
	for _, r := range records {
		n, err := audit.Next(r)
		if err != nil {
			return nil, err
		}
		if visit != nil {
			visit(n)
		}
	}
	return audit.Finish()
}
