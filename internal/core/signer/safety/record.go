package safety

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// keepRejections is for how many entries a record keeps a rejection.
const keepRejections = 50_000

// A Record is what one admin must remember about one log.
type Record struct {
	Log wire.Hash `cbor:"1,keyasint"`
	// Seen is the slot of the newest accepted entry that the admin has seen.
	// Votes at or below it are forgotten, so nothing is signed on an older view.
	Seen chain.Slot `cbor:"2,keyasint,omitzero"`
	// Votes holds every vote above Seen, each with its entry.
	Votes []Ballot `cbor:"3,keyasint,omitempty"`
	// Orders holds the admin's signatures on removals that are not logged yet.
	Orders []chain.Order `cbor:"4,keyasint,omitempty"`
	// Approved holds the owner's approvals, oldest first, until they land.
	Approved []Approval `cbor:"5,keyasint,omitempty"`
	// Pardons holds the ids of the pardons that the owner approved.
	Pardons  []wire.Hash `cbor:"6,keyasint,omitempty"`
	Rejected []Rejection `cbor:"7,keyasint,omitempty"`
	// Head is the hash of the entry in slot Seen.
	Head wire.Hash `cbor:"8,keyasint,omitzero"`
	// HeadVotes holds the votes that saved it, in case the devices that had them are destroyed.
	HeadVotes []chain.Vote `cbor:"10,keyasint,omitempty"`
	// MotionVotes does the same for the last motion that the admin confirmed.
	MotionVotes []chain.Vote `cbor:"11,keyasint,omitempty"`
	// Adopts holds the unsaved entries that the motions in Votes follow. Without
	// them no device could place such a motion, nor anyone recall it.
	Adopts []chain.Record `cbor:"12,keyasint,omitempty"`
	// Lineage holds the unaccepted ancestors of the entries in Votes. It shows that
	// the log has passed a vote by, even if no device holds those ancestors any more.
	Lineage []Link `cbor:"9,keyasint,omitempty"`
	// Withdrawals holds the admin's last words on what it has rejected, and Serial is the highest that it has used.
	Withdrawals []chain.Withdrawal `cbor:"13,keyasint,omitempty"`
	Serial      uint64             `cbor:"14,keyasint,omitempty"`
	// Foreseen holds the keys whose removal, as the owner was shown, an approved change of admins completes.
	Foreseen []wire.Key `cbor:"15,keyasint,omitempty"`
	// Dates holds the dates that an earlier release gave the signatures in Orders.
	Dates []chain.Withdrawal `cbor:"16,keyasint,omitempty"`
	// Format is that of the log, from chain.HeardFormat on. It keeps an earlier release from reading the record.
	Format uint64 `cbor:"17,keyasint,omitempty"`
	// Witnessed holds the votes that the admin has seen on entries above Seen: those that were saved, and those
	// in Votes, of which it keeps only the header. So what one desk knew is never forgotten at the next.
	// A saved entry that the log has passed by stays until its changes land.
	Witnessed []chain.Record `cbor:"20,keyasint,omitempty"`
	// Doubted holds the entries above Seen for which the admin may have voted before it lost its record. A device
	// may drop a vote that is taken back, and then only the withdrawal is left to tell of it. They bind as votes do.
	Doubted []chain.Entry `cbor:"21,keyasint,omitempty"`
	// Tallies holds the approvals that the admin has seen, its own among them, of the changes in Approved, Votes and Witnessed.
	Tallies []chain.Tally `cbor:"30,keyasint,omitempty"`
	// Authority is the newest that the admin has seen accepted.
	Authority *removal.Authority `cbor:"40,keyasint,omitzero"`
	// Pledges holds the delegates' requests that the key has signed, until the log has spent their uses.
	Pledges []Pledge `cbor:"50,keyasint,omitempty"`
}

// A Link names an entry and its parent.
type Link struct {
	_      struct{} `cbor:",toarray"`
	Entry  chain.Ref
	Parent wire.Hash
}

// A Ballot is one of the admin's votes.
type Ballot struct {
	_     struct{} `cbor:",toarray"`
	Entry chain.Entry
	Vote  chain.Vote
}

// An Approval lets the tool sign a change, again and again if races move it.
type Approval struct {
	_      struct{} `cbor:",toarray"`
	Change roster.Change
	// Reseat lets the change go into an entry that its new vouchers seal.
	Reseat bool
}

// A Rejection keeps a change out of "approve all".
type Rejection struct {
	_  struct{} `cbor:",toarray"`
	ID wire.Hash
	// At is the accepted position when the owner rejected it.
	At uint64
}

// Clone returns a copy that shares nothing which either will change.
func (r *Record) Clone() *Record {
	c := *r
	c.Votes, c.Orders, c.Approved = slices.Clone(r.Votes), slices.Clone(r.Orders), slices.Clone(r.Approved)
	c.Pardons, c.Rejected = slices.Clone(r.Pardons), slices.Clone(r.Rejected)
	c.Lineage, c.Adopts = slices.Clone(r.Lineage), slices.Clone(r.Adopts)
	c.Withdrawals, c.Foreseen = slices.Clone(r.Withdrawals), slices.Clone(r.Foreseen)
	c.Witnessed, c.Dates, c.Doubted = slices.Clone(r.Witnessed), slices.Clone(r.Dates), slices.Clone(r.Doubted)
	c.Tallies, c.Pledges = slices.Clone(r.Tallies), slices.Clone(r.Pledges)
	return &c
}

// Top returns the slot that the next vote must be above.
func (r *Record) Top() chain.Slot {
	top := r.Seen
	for _, b := range r.Votes {
		top = Higher(top, b.Entry.Header.Slot)
	}
	for i := range r.Doubted {
		top = Higher(top, r.Doubted[i].Header.Slot)
	}
	return top
}

// doubt takes in the entries on which a withdrawal that the record has forgotten may have taken a vote back.
func (r *Record) doubt(l *chain.Ledger, w chain.Withdrawal) {
	for _, n := range l.Nodes() {
		if Above(n.Header.Slot, r.Seen) && !r.boundBy(n.Hash) && takesBack(l, w, n) {
			r.Doubted = append(r.Doubted, n.Entry)
		}
	}
}

// boundBy reports whether the record holds a vote on an entry, or doubts it.
func (r *Record) boundBy(entry wire.Hash) bool {
	return r.Voted(entry) || slices.ContainsFunc(r.Doubted, func(e chain.Entry) bool { return e.Header.Hash() == entry })
}

// takesBack reports whether a withdrawal would take back its admin's vote on an entry.
func takesBack(l *chain.Ledger, w chain.Withdrawal, n *chain.Node) bool {
	named := len(lists.Among(slices.Concat(n.IDs, l.Pardons(n)), w.Changes))+len(lists.Among(n.Removes, w.Keys)) > 0
	return named && !Above(n.Header.Slot, w.Through) && !n.Header.Reseat
}

// Voted reports whether the record holds a vote on an entry.
func (r *Record) Voted(entry wire.Hash) bool {
	return slices.ContainsFunc(r.Votes, func(b Ballot) bool { return b.Vote.Entry == entry })
}

// Rejects reports whether the owner has rejected a change, by its ID, or a pardon.
func (r *Record) Rejects(id wire.Hash) bool {
	return slices.ContainsFunc(r.Rejected, func(no Rejection) bool { return no.ID == id })
}

// undecide forgets the pardons and rejections with some ids.
func (r *Record) undecide(ids ...wire.Hash) {
	r.Pardons = lists.Without(r.Pardons, ids)
	r.Rejected = lists.Filter(r.Rejected, func(no Rejection) bool { return !slices.Contains(ids, no.ID) })
}

// note adds a new vote, on a child of parent.
func (r *Record) note(v *View, b Ballot, parent *chain.Node) {
	r.Votes = append(r.Votes, b)
	if b.Entry.Header.Confirms() {
		r.MotionVotes = parent.Votes
	}
	if b.Entry.Header.Motion() {
		r.keep(v.Adopts(parent))
	}
	r.trace(v.Ancestry(parent))
}

// trace adds to the lineage the entries before a new vote, newest first.
func (r *Record) trace(ancestors []*chain.Node) {
	for _, n := range ancestors {
		link := Link{Entry: n.Ref(), Parent: n.Header.Parent}
		if slices.Contains(r.Lineage, link) {
			return
		}
		r.Lineage = append(r.Lineage, link)
	}
}

// keep adds to Adopts the unsaved entries before a motion, which come newest first.
func (r *Record) keep(adopted []*chain.Node) {
	for _, n := range slices.Backward(adopted) {
		if !slices.ContainsFunc(r.Adopts, func(kept chain.Record) bool { return kept.Entry.Header.Hash() == n.Hash }) {
			r.Adopts = append(r.Adopts, n.Record())
		}
	}
}

// offChain reports whether an entry is known to conflict with the accepted log.
func (r *Record) offChain(l *chain.Ledger, h *chain.Header) bool {
	top := l.Head().Header.Position
	if h.Position <= top || h.Admins.Position <= top && !l.Accepted(h.Admins) {
		return true
	}
	at := chain.Ref{Position: h.Position - 1, Hash: h.Parent}
	for at.Position > top {
		i := slices.IndexFunc(r.Lineage, func(link Link) bool { return link.Entry == at })
		if i < 0 {
			return false
		}
		at = chain.Ref{Position: at.Position - 1, Hash: r.Lineage[i].Parent}
	}
	return !l.Accepted(at)
}

// restore takes in the votes of this admin that the ledger holds and the record
// lacks, as after a restore from a backup (A1), and returns how many.
func (r *Record) restore(l *chain.Ledger, admin wire.Key) (restored int) {
	for _, n := range l.Nodes() {
		i := slices.IndexFunc(n.Votes, func(v chain.Vote) bool { return v.Admin == admin })
		if i >= 0 && Above(n.Header.Slot, r.Seen) && !r.Voted(n.Hash) {
			r.Votes = append(r.Votes, Ballot{Entry: n.Entry, Vote: n.Votes[i]})
			restored++
		}
	}
	return restored
}

// forgetAtAPardon drops the removals that a conviction took back, if the admin has been pardoned since the record last saw the log.
func (r *Record) forgetAtAPardon(l *chain.Ledger, admin wire.Key) {
	if !slices.ContainsFunc(l.Head().Mandate().Pardons, func(p chain.Pardon) bool { return p.Admin == admin && Above(p.Below, r.Seen) }) {
		return
	}
	gone := map[wire.Key]bool{}
	r.Orders = lists.Filter(r.Orders, func(o chain.Order) bool {
		for _, key := range o.Keys {
			held, _ := l.Removal(key)
			gone[key] = o.Named() && !l.Barred(key) && !slices.Contains(held.Signers, admin)
		}
		return !slices.ContainsFunc(o.Keys, func(key wire.Key) bool { return gone[key] })
	})
	r.disown(gone)
}

// forget drops what the accepted log has settled.
func (r *Record) forget(l *chain.Ledger) {
	head := l.Head()
	if !Above(r.Seen, head.Header.Slot) {
		r.Seen, r.Head, r.HeadVotes = head.Header.Slot, head.Hash, head.Votes
		r.Pledges = lists.Filter(r.Pledges, func(p Pledge) bool { return head.Roster.Unspent(p.Uses) })
	}
	r.endRecovery(l)
	r.forgetWitnessed(l)
	r.Votes = lists.Filter(r.Votes, func(b Ballot) bool { return Above(b.Entry.Header.Slot, r.Seen) })
	r.Doubted = lists.Filter(r.Doubted, func(e chain.Entry) bool { return Above(e.Header.Slot, r.Seen) })
	if len(r.Votes) == 0 {
		r.MotionVotes = nil
	}
	r.Lineage = lists.Filter(r.Lineage, func(link Link) bool { return link.Entry.Position > head.Header.Position })
	r.Adopts = lists.Filter(r.Adopts, func(kept chain.Record) bool { return len(r.Votes) > 0 && !r.offChain(l, &kept.Entry.Header) })
	r.Orders = lists.Filter(r.Orders, func(o chain.Order) bool { return !Removed(head.Roster, o.Keys...) })
	r.Dates = lists.Filter(r.Dates, l.Outstanding)
	r.noteAuthority(l)
	if head.Header.Format >= chain.HeardFormat {
		r.Format = max(r.Format, head.Header.Format)
	}
	r.Approved = lists.Filter(r.Approved, func(a Approval) bool {
		c, id := &a.Change, a.Change.ID()
		if Repeats(head.Roster, c) {
			return l.MissesASuccessor(*c)
		}
		fate := l.Fate(id, c.Base, head.Hash)
		untraceable := fate == chain.Unknown && !c.OnlyRemoves() && c.Base+chain.Recent < head.Header.Position
		outvoted := a.Reseat && Outvoted(l, c)
		return !untraceable && fate != chain.Landed && !outvoted
	})
	if !slices.ContainsFunc(r.Approved, func(a Approval) bool { return a.Change.TouchesAdmins() }) {
		r.Foreseen = nil
	}
	r.Rejected = lists.Filter(r.Rejected, func(no Rejection) bool { return no.At+keepRejections > head.Header.Position })
}

// Outvoted reports whether another reseat has been accepted since this one was made, and no motion still holds it.
func Outvoted(l *chain.Ledger, c *roster.Change) bool {
	if id := c.ID(); slices.ContainsFunc(l.Nodes(), func(n *chain.Node) bool { return n.Roster != nil && slices.Contains(n.IDs, id) }) {
		return false
	}
	for position := l.Head().Header.Position; position > c.Base; position-- {
		if r, ok := l.Record(position); !ok || r.Entry.Header.Reseat {
			return ok
		}
	}
	return false
}
