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
	// An honest device has a second code only if it was first given a wrong one.
	slipsPerKey = 8
	// evictedAtOnce spares a full hub from making room for each question.
	evictedAtOnce = 1024
)

// A record is one change to a box, and one line of its file. Exactly one field is set.
type record struct {
	Issue *issue `cbor:"1,keyasint,omitempty"`
	Slip  *Slip  `cbor:"2,keyasint,omitempty"`
	// Settled says that the admins have been told of a member's rival.
	Settled *Use `cbor:"3,keyasint,omitempty"`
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
	byKey    map[keyID][]Use
	rivalled map[Ticket]bool
	settled  map[Use]bool

	// logged holds the keys that the log has added under each code, and coded all those keys. They last for good, and are not in the file.
	logged map[Ticket][]wire.Key
	coded  map[wire.Key]bool
}

func newBox() *box {
	return &box{
		issued: map[wire.Key]map[Ticket]int64{}, issuers: map[Ticket]int{}, slips: map[Ticket][]Slip{},
		byKey: map[keyID][]Use{}, rivalled: map[Ticket]bool{}, settled: map[Use]bool{},
		logged: map[Ticket][]wire.Key{}, coded: map[wire.Key]bool{},
	}
}

// learn takes in what the log records.
func (b *box) learn(uses []Use) {
	for _, u := range uses {
		if !slices.Contains(b.logged[u.Ticket], u.Key) {
			b.logged[u.Ticket], b.coded[u.Key] = append(b.logged[u.Ticket], u.Key), true
			b.noteRivals(u.Ticket)
		}
	}
}

func (b *box) users(t Ticket) []wire.Key { return Users(b.logged[t], b.slips[t]) }

func (b *box) noteRivals(t Ticket) {
	if len(b.users(t)) > 1 {
		b.rivalled[t] = true
	}
}

// takes reports whether a code is issued, or has added a device. A second key is worth noticing however late it comes.
func (b *box) takes(t Ticket) bool { return b.issuers[t] > 0 || len(b.logged[t]) > 0 }

// wants reports whether a slip would change the box.
func (b *box) wants(s *Slip) bool {
	t := s.Ticket()
	room := len(b.slips[t]) < slipsPerCode && len(b.byKey[idOf(s.Key)]) < slipsPerKey
	return room && b.takes(t) && !hasKey(b.slips[t], s.Key)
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

// makeRoom reports whether an issue is within its member's share, and whether codes were forgotten for it.
// A full hub takes the room from whichever member has most, so that no few can keep the others out.
func (b *box) makeRoom(in *issue) (fits, evicted bool) {
	own, all := b.issued[in.Issuer], 0
	var largest map[Ticket]int64
	for _, codes := range b.issued {
		if all += len(codes); len(codes) > len(largest) {
			largest = codes
		}
	}
	fresh := len(lists.Filter(in.Tickets, func(t Ticket) bool { _, had := own[t]; return !had }))
	spare := len(largest) - (len(own) + fresh)
	switch excess := all + fresh - maxHeld; {
	case len(own)+fresh > MaxCodes, excess > max(spare, 0):
		return false, false
	case excess > 0:
		b.evict(largest, max(excess, min(spare/2, evictedAtOnce)))
		return true, true
	}
	return true, false
}

// evict ends some of a member's codes, first those with the fewest slips.
func (b *box) evict(codes map[Ticket]int64, n int) {
	for slips := range slipsPerCode + 1 {
		for t := range codes {
			if n > 0 && len(b.slips[t]) == slips {
				delete(codes, t)
				b.release(t)
				n--
			}
		}
	}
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
	b.slips[t], b.byKey[id] = append(b.slips[t], s), append(b.byKey[id], Use{Key: s.Key, Ticket: t})
	b.noteRivals(t)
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

// release forgets a code that no issuer keeps, unless it has added a device and has a rival.
func (b *box) release(t Ticket) {
	if b.issuers[t]--; b.issuers[t] > 0 {
		return
	}
	if delete(b.issuers, t); b.rivalled[t] && b.takes(t) {
		return
	}
	for _, s := range b.slips[t] {
		id, u := idOf(s.Key), Use{Key: s.Key, Ticket: t}
		if b.byKey[id] = lists.Without(b.byKey[id], []Use{u}); len(b.byKey[id]) == 0 {
			delete(b.byKey, id)
		}
		delete(b.settled, u)
	}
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
	h := holding{Known: b.issuers[r.Ticket]+len(b.slips[r.Ticket]) > 0, Has: fingerprintOf(b.slips[r.Ticket])}
	if h.Has != r.Has {
		h.Slips = b.slips[r.Ticket]
	}
	return h
}

func (b *box) loggedUnder(readings []reading) (uses []Use) {
	for _, r := range readings {
		keys := b.logged[r.Ticket]
		for _, key := range keys[:min(len(keys), slipsPerCode)] {
			uses = append(uses, Use{Key: key, Ticket: r.Ticket})
		}
	}
	return uses
}

// codesPerKey bounds an answer to Find.
const codesPerKey = 2

// find puts a key's codes that have rivals first, so that its others cannot hide them.
func (b *box) find(ids []keyID) (tickets []Ticket) {
	for _, id := range ids {
		open := lists.Filter(b.byKey[id], func(u Use) bool { return !b.settled[u] })
		shared := lists.Filter(open, func(u Use) bool { return b.rivalled[u.Ticket] })
		open = append(shared, lists.Without(open, shared)...)
		for _, u := range open[:min(len(open), codesPerKey)] {
			tickets = append(tickets, u.Ticket)
		}
	}
	return tickets
}

// unsettled returns another key that has used each member's code, where the admins have yet to hear of it.
// A member's code is the one under which the log has added it. If the log does not say, it may be any that the key has used.
func (b *box) unsettled(member func(wire.Key) bool) map[Use]wire.Key {
	rivals := map[Use]wire.Key{}
	for t := range b.rivalled {
		users := b.users(t)
		for _, key := range users {
			u, its := Use{Key: key, Ticket: t}, !b.coded[key] || slices.Contains(b.logged[t], key)
			if its && !b.settled[u] && member(key) {
				rivals[u] = lists.Without(users, []wire.Key{key})[0]
			}
		}
	}
	return rivals
}
