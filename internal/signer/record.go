// Package signer holds an admin's rules, and the planner that turns what the
// admin approved into signatures. It is pure: the caller stores the record and
// carries the signatures, so the simulator runs the same code as the commands.
//
//	s := signer.Admin{Key: key, Record: record, Rand: rand}.Begin(ledger)
//	s.Approve(s.Survey().Waiting...)
//	result, err := s.Sign(signer.Options{})
//	// Make record durable. Only then hand result.Bundle to a device.
//
// Safety rests on the list of checks in rules.go, which every vote passes. The
// planner only chooses what to put to them. docs/protocol.md states rules A1 to A6.
package signer

import (
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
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
	return &c
}

// top returns the slot that the next vote must be above.
func (r *Record) top() chain.Slot {
	top := r.Seen
	for _, b := range r.Votes {
		top = higher(top, b.Entry.Header.Slot)
	}
	return top
}

func (r *Record) voted(entry wire.Hash) bool {
	return slices.ContainsFunc(r.Votes, func(b Ballot) bool { return b.Vote.Entry == entry })
}

func (r *Record) rejected(id wire.Hash) bool {
	return slices.ContainsFunc(r.Rejected, func(no Rejection) bool { return no.ID == id })
}

// adopt takes in the votes of this admin that the ledger holds and the record
// lacks, as after a restore from a backup (A1), and returns how many.
func (r *Record) adopt(l *chain.Ledger, admin wire.Key) (adopted int) {
	for _, n := range l.Nodes() {
		i := slices.IndexFunc(n.Votes, func(v chain.Vote) bool { return v.Admin == admin })
		if i >= 0 && above(n.Header.Slot, r.Seen) && !r.voted(n.Hash) {
			r.Votes = append(r.Votes, Ballot{Entry: n.Entry, Vote: n.Votes[i]})
			adopted++
		}
	}
	return adopted
}

// forget drops what the accepted log has settled.
func (r *Record) forget(l *chain.Ledger) {
	head := l.Head()
	r.Seen = higher(r.Seen, head.Header.Slot)
	r.Votes = filter(r.Votes, func(b Ballot) bool { return above(b.Entry.Header.Slot, r.Seen) })
	r.Orders = filter(r.Orders, func(o chain.Order) bool { return !allRemoved(head.Roster, o.Keys) })
	r.Approved = filter(r.Approved, func(a Approval) bool {
		c := &a.Change
		logged := c.OnlyRemoves() && allRemoved(head.Roster, c.Remove)
		fate := l.Fate(c.ID(), c.Base, head.Hash)
		untraceable := fate == chain.Unknown && !c.OnlyRemoves() && c.Base+chain.Recent < head.Header.Position
		return !logged && !untraceable && fate != chain.Landed
	})
	r.Rejected = filter(r.Rejected, func(no Rejection) bool { return no.At+keepRejections > head.Header.Position })
}

func above(a, b chain.Slot) bool { return a.Compare(b) > 0 }

func higher(a, b chain.Slot) chain.Slot {
	if above(a, b) {
		return a
	}
	return b
}
