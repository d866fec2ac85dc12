package enrol

import (
	"maps"
	"math"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// Limits on what one hub keeps.
const (
	// MaxCodes is how many codes one member may have issued, and maxHeld how many all members may.
	MaxCodes, maxHeld = 30_000, 120_000
	// Two keys on a code are proof enough that it has leaked.
	slipsPerCode = 2
)

// A record is one change to a box, and one line of its file. Exactly one field is set.
type record struct {
	Issue *issue `cbor:"1,keyasint,omitempty"`
	Slip  *Slip  `cbor:"2,keyasint,omitempty"`
	// Settled says that a key's rival needs no more attention: the admins have been told, or an admin has chosen to add the key under another code.
	Settled *use `cbor:"3,keyasint,omitempty"`
}

// A use is one key's use of one code.
type use struct {
	_      struct{} `cbor:",toarray"`
	Key    wire.Key
	Ticket Ticket
}

type issue struct {
	_       struct{} `cbor:",toarray"`
	Issuer  wire.Key
	Ends    int64
	Tickets []Ticket
}

// A box is the codes that a hub knows, and their slips. It does no I/O, and verifies nothing.
type box struct {
	// issued holds when each member's codes end. A code lasts while any of its issuers keeps it, so none can end another's.
	issued map[wire.Key]map[Ticket]int64
	// soonest is no later than the first of those ends.
	soonest int64
	// issuers counts those for each code.
	issuers  map[Ticket]int
	slips    map[Ticket][]Slip
	byKey    map[keyID][]use
	rivalled map[Ticket]bool
	settled  map[use]bool
}

func newBox() *box {
	return &box{
		issued: map[wire.Key]map[Ticket]int64{}, issuers: map[Ticket]int{}, slips: map[Ticket][]Slip{},
		byKey: map[keyID][]use{}, rivalled: map[Ticket]bool{}, settled: map[use]bool{},
	}
}

func (b *box) knows(t Ticket) bool { return b.issuers[t] > 0 }

// wants reports whether a slip would change the box.
func (b *box) wants(s *Slip) bool {
	t := s.Ticket()
	return b.knows(t) && len(b.slips[t]) < slipsPerCode && !hasKey(b.slips[t], s.Key)
}

// judge says where a slip stands that the box does not want.
func (b *box) judge(t Ticket, key wire.Key) verdict {
	switch {
	case b.rivalled[t]:
		return contested
	case hasKey(b.slips[t], key):
		return held
	}
	return unknown
}

func (b *box) hasRoom(in *issue) bool {
	own, all := b.issued[in.Issuer], 0
	for _, codes := range b.issued {
		all += len(codes)
	}
	fresh := len(lists.Filter(in.Tickets, func(t Ticket) bool { _, had := own[t]; return !had }))
	return len(own)+fresh <= MaxCodes && all+fresh <= maxHeld
}

// apply reports whether a record has changed anything.
func (b *box) apply(r record) (changed bool) {
	switch {
	case r.Issue != nil:
		return b.issue(r.Issue)
	case r.Slip != nil && b.wants(r.Slip):
		b.put(*r.Slip)
		return true
	case r.Settled != nil && b.rivalled[r.Settled.Ticket]:
		changed, b.settled[*r.Settled] = !b.settled[*r.Settled], true
	}
	return changed
}

func (b *box) issue(in *issue) (changed bool) {
	if b.issued[in.Issuer] == nil {
		b.issued[in.Issuer] = map[Ticket]int64{}
	}
	own := b.issued[in.Issuer]
	b.soonest = min(b.soonest, in.Ends)
	for _, t := range in.Tickets {
		ends, had := own[t]
		if !had {
			b.issuers[t]++
		}
		if !had || in.Ends > ends {
			own[t], changed = in.Ends, true
		}
	}
	return changed
}

func (b *box) put(s Slip) {
	t, id := s.Ticket(), idOf(s.Key)
	b.slips[t], b.byKey[id] = append(b.slips[t], s), append(b.byKey[id], use{Key: s.Key, Ticket: t})
	if len(b.slips[t]) > 1 {
		b.rivalled[t] = true
	}
}

// sweep forgets the codes that have ended by some date or whose issuers are gone, and reports whether there were any.
func (b *box) sweep(date int64, gone func(issuer wire.Key) bool) (changed bool) {
	if date < b.soonest && !slices.ContainsFunc(slices.Collect(maps.Keys(b.issued)), gone) {
		return false
	}
	b.soonest = math.MaxInt64
	for issuer, codes := range b.issued {
		all := gone(issuer)
		for t, ends := range codes {
			if all || ends <= date {
				delete(codes, t)
				b.release(t)
				changed = true
			} else {
				b.soonest = min(b.soonest, ends)
			}
		}
		if len(codes) == 0 {
			delete(b.issued, issuer)
		}
	}
	return changed
}

func (b *box) release(t Ticket) {
	if b.issuers[t]--; b.knows(t) {
		return
	}
	for _, s := range b.slips[t] {
		id, u := idOf(s.Key), use{Key: s.Key, Ticket: t}
		if b.byKey[id] = lists.Without(b.byKey[id], []use{u}); len(b.byKey[id]) == 0 {
			delete(b.byKey, id)
		}
		delete(b.settled, u)
	}
	delete(b.issuers, t)
	delete(b.slips, t)
	delete(b.rivalled, t)
}

// records returns what would make the box again.
func (b *box) records() (all []record) {
	for issuer, codes := range b.issued {
		byEnd := map[int64][]Ticket{}
		for t, ends := range codes {
			byEnd[ends] = append(byEnd[ends], t)
		}
		for ends, tickets := range byEnd {
			for some := range slices.Chunk(tickets, perIssue) {
				all = append(all, record{Issue: &issue{Issuer: issuer, Ends: ends, Tickets: some}})
			}
		}
	}
	for _, slips := range b.slips {
		for _, s := range slips {
			all = append(all, record{Slip: &s})
		}
	}
	for u := range b.settled {
		all = append(all, record{Settled: &u})
	}
	return all
}

func (b *box) read(r reading) holding {
	h := holding{Known: b.knows(r.Ticket), Has: fingerprintOf(b.slips[r.Ticket]), Moved: len(b.outgrown(r.Ticket)) > 0}
	if h.Has != r.Has {
		h.Slips = b.slips[r.Ticket]
	}
	return h
}

// codesPerKey bounds an answer to Find. An honest device has a second code only if it was first given a wrong one.
const codesPerKey = 2

func (b *box) find(ids []keyID) (tickets []Ticket) {
	for _, id := range ids {
		open := lists.Filter(b.byKey[id], func(u use) bool { return !b.settled[u] })
		for _, u := range open[:min(len(open), codesPerKey)] {
			tickets = append(tickets, u.Ticket)
		}
	}
	return tickets
}

// outgrown returns the unsettled uses, by a code's only key, of codes that others have used too.
func (b *box) outgrown(t Ticket) []use {
	if len(b.slips[t]) != 1 {
		return nil
	}
	key := b.slips[t][0].Key
	return lists.Filter(b.byKey[idOf(key)], func(u use) bool { return u.Key == key && b.rivalled[u.Ticket] && !b.settled[u] })
}

// unsettled returns each member's use of a code that another key has used, with that key's slip.
func (b *box) unsettled(member func(wire.Key) bool) map[use]Slip {
	rivals := map[use]Slip{}
	for t := range b.rivalled {
		for i, s := range b.slips[t] {
			if u := (use{Key: s.Key, Ticket: t}); member(s.Key) && !b.settled[u] {
				rivals[u] = b.slips[t][1-i]
			}
		}
	}
	return rivals
}
