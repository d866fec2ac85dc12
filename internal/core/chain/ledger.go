package chain

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/removal/format3"
	"qmesh/internal/core/roster"
)

// A Pin is what an invitation fixes about the log, so that retired keys cannot
// lead a new device into another history.
type Pin struct {
	_ struct{} `cbor:",toarray"`
	// Position is the least at which the device will start from a checkpoint.
	Position uint64
	// Authority is the last authority entry up to there.
	Authority Ref
}

// Config says whose ledger it is.
type Config struct {
	Scope wire.Scope
	// Disk holds what earlier calls to Writes returned. If it is nil, the ledger
	// lives in memory and Writes must not be called.
	Disk store.Reader
	Pin  Pin
	// Self is the device's key. A voucher fetches and keeps the whole log, and
	// another device its recent entries. With no key, it keeps what it is given.
	Self wire.Key
	// Shared is nil but in a simulation.
	Shared Rosters
}

// Rosters holds some by their roots, for the many ledgers of one process. A ledger
// takes one from there in place of working it out, and does not store it.
type Rosters map[wire.Hash]*roster.Roster

// A Ledger is one party's verified knowledge of a log: the accepted history,
// the entries that wait above or beside it, removal orders and evidence. It is
// not safe for concurrent use.
type Ledger struct {
	scope  wire.Scope
	pin    Pin
	self   wire.Key
	disk   disk
	shared Rosters

	head   *Node // nil until the log's start is known
	state  state
	nodes  []*Node // the held entries that are not accepted, by slot and then hash
	byHash map[wire.Hash]*Node
	lock   *Certificate
	book   orderBook
	words  wordBook
	dates  wordBook
	boxes  map[wire.Hash]ballotBox // by change
	// legacy is the head's rule for orders of format 3, with the earlier quorums that the dates keep in force.
	legacy *format3.Rule
	judges *removal.Judges
	// switchedAt is the position of the first entry in format 4, or maxPosition.
	switchedAt uint64
	tenure     tenure
	suspended  []wire.Key // in order
	suspenders map[wire.Key][]wire.Key
	proofs     map[wire.Key]*Proof

	stage  stage
	lately loggedOrders
	// namesLeaver is what LatelyMayNameALeaver last found, by position.
	namesLeaver map[uint64]bool
	unreadable  uint64
	// These are of the call to Add under way.
	news         News
	quorumBefore int
}

// News says what a call to Add changed.
type News struct {
	// Fresh holds the entries, votes, seals and order signatures that were new, to pass on.
	Fresh Bundle
	// Urgent holds the orders and certificates that barred a key and the proofs that convicted an admin.
	Urgent Bundle
	// Suspending holds the signatures that suspended a key, which are as urgent.
	Suspending []Order
	Barred     []wire.Key
	Convicted  []wire.Key
	// Suspended and Released hold the keys whose quarantine has begun, and ended otherwise than by a bar.
	Suspended, Released []wire.Key
	// TooLate holds the removals and changes that turn out to have been completed in spite of withdrawals.
	TooLate []LateWithdrawal
	// Uncounted means that some signatures in earlier news may no longer count, and must not be passed on with these.
	Uncounted bool
	// Saved and Accepted hold parents before their children.
	Saved, Accepted []*Node
	// Jumped means that Accepted has a checkpoint in it, which skipped entries.
	Jumped bool
	// Skipped holds those of Accepted that were saved here, and whose seals the checkpoint passed over.
	Skipped []*Node
	// Kept counts what was taken and is not to be passed on, such as old entries.
	Kept int
	// Verified counts the entries whose votes were checked, apart from Bundle.Past.
	Verified int
	// Wasted is the processor time that went on objects which were not taken, if a Budget measured it.
	Wasted time.Duration
}

// Pressing reports whether the news has signatures that bar or suspend a key.
func (n *News) Pressing() bool {
	return len(n.Urgent.Orders)+len(n.Urgent.Removals)+len(n.Suspending) > 0
}

// Load returns a ledger in memory that holds what a self-contained bundle
// proves. The caller decides whether b.Log is the log it means.
func Load(b Bundle, scheme wire.Scheme) (*Ledger, error) {
	l, err := Open(Config{Scope: wire.Scope{Log: b.Log, Scheme: scheme}})
	if err != nil {
		return nil, err
	}
	// What the log has passed by, or its signers have left, may look different to a ledger that takes it in another order.
	_, err = l.Add(b)
	harmless := slices.Contains([]wire.Refusal{wire.ErrOlder, ErrRetired, ErrNotAdmin, ErrWithdrawn, ErrQuota}, wire.Reason(err))
	orphaned := wire.Reason(err) == ErrMissing && (errors.Is(err, ErrQuota) || errors.Is(err, ErrRetired)) // what rests on an entry that was left out goes too
	if err != nil && !harmless && !orphaned {
		return nil, err
	}
	if l.Empty() {
		return nil, fmt.Errorf("%w: this holds neither genesis nor a whole checkpoint", ErrMissing)
	}
	return l, nil
}

// Clone returns a ledger that starts with the same knowledge and then goes its
// own way. It shares l's Disk, so it is good only while that does not change.
func (l *Ledger) Clone() *Ledger {
	c := *l
	c.disk.pending = maps.Clone(l.disk.pending)
	c.book, c.proofs, c.stage = l.book.clone(), maps.Clone(l.proofs), stage{}
	c.words, c.dates = l.words.clone(), l.dates.clone()
	c.boxes = maps.Clone(l.boxes)
	c.nodes, c.byHash = nil, make(map[wire.Hash]*Node, len(l.nodes))
	for _, n := range l.nodes {
		c.nodes = append(c.nodes, new(*n))
		c.byHash[n.Hash] = c.nodes[len(c.nodes)-1]
	}
	return &c
}

// Under returns a Clone that checks signatures by another scheme.
func (l *Ledger) Under(scheme wire.Scheme) *Ledger {
	c := l.Clone()
	c.scope.Scheme = scheme
	return c
}

// Add verifies the objects in a bundle and takes in those that are good. An
// object that is refused changes nothing, and does not hold up the others. The
// error joins the refusals, gravest first; it is wire.ErrReplayed only if every
// object was held already. The ledger keeps parts of b, which must not change.
func (l *Ledger) Add(b Bundle) (News, error) { return l.AddWithin(b, Budget{}) }

// AddWithin is Add, and gives up on the rest of a bundle once it has wasted a budget.
func (l *Ledger) AddWithin(b Bundle, budget Budget) (News, error) {
	if b.Log != (wire.Hash{}) && b.Log != l.scope.Log {
		return News{}, fmt.Errorf("%w: this is from log %s, not %s", wire.ErrForeign, b.Log.Short(), l.scope.Log.Short())
	}
	l.news = News{Fresh: l.bundle(), Urgent: l.bundle()}
	v := newVerdict(budget)
	l.depart()
	if b.Checkpoint != nil {
		began := l.Empty()
		v.note(l.addCheckpoint(b.Checkpoint))
		if began && !l.Empty() && len(b.Past) > 0 { // it tells whether an entry that was passed by is saved, and still owed
			v.note(l.addPast(b.Past))
			b.Past = nil
		}
		if head := b.Checkpoint.Head; head != nil && l.adjoins(head) { // a history's newest entry is not in its Past
			v.note(l.addPast([]Record{*head}))
		}
	}
	early, late := l.partWords(b.unwrapped())
	each(v, early, l.addWithdrawal)
	b.Removals = l.addRemovals(b.Removals, v)
	each(v, l.renewedIn(&b), l.addOrder)
	for i := range b.Records {
		if !v.hopeless() {
			v.note(l.addRecord(&b.Records[i]))
		}
	}
	if !l.Empty() {
		each(v, late, l.addWithdrawal)
		each(v, b.Tallies, l.addTally)
		l.addRest(&b, v)
	} else if b.Checkpoint == nil && len(b.Records) == 0 && !b.Empty() {
		v.note(errNoLog)
	}
	l.arrive()
	news := l.takeNews()
	news.Wasted = v.wasted
	v.taken += len(news.Convicted)
	v.dates = len(lists.Filter(news.Fresh.Withdrawals, Withdrawal.IsDate))
	return news, cmp.Or(l.disk.err, v.err())
}

// takeNews ends a call that may have changed the ledger.
func (l *Ledger) takeNews() News {
	if len(l.news.Barred)+len(l.news.Saved)+len(l.news.Accepted) > 0 {
		l.markWithdrawn(l.nodes...)
		l.noteTooLate(l.tooLate(l.news.Barred))
	}
	l.reviewQuarantine()
	news := l.news
	l.news = News{}
	return news
}

var errNoLog = fmt.Errorf("%w: this device has yet to fetch the log", ErrMissing)

func (l *Ledger) addRest(b *Bundle, v *verdict) {
	addProof := func(p Proof) error { return l.addProof(&p) }
	serving := l.head.mandate // whose convicts must be known before their orders are counted
	each(v, lists.Filter(b.Proofs, func(p Proof) bool { return serving.isAdmin(p.Admin) }), addProof)
	behind := l.head.Header.Position < b.Under
	if !behind {
		l.addOrders(b, v)
	}
	if b.Trail != nil {
		v.note(l.addTrail(b.Trail))
	}
	if len(b.Past) > 0 {
		v.note(l.addPast(b.Past))
	}
	for votes := b.Votes; len(votes) > 0 && !v.hopeless(); {
		n := 1
		for n < len(votes) && votes[n].Entry == votes[0].Entry {
			n++
		}
		v.note(l.addVotes(votes[:n]))
		votes = votes[n:]
	}
	each(v, b.Seals, l.addSeal)
	each(v, b.Removals, l.addRemoval)
	if behind {
		l.addOrders(b, v)
	}
	each(v, b.Locks, l.addAnyLock)
	each(v, lists.Filter(b.Proofs, func(p Proof) bool { return !serving.isAdmin(p.Admin) }), addProof)
}

func (l *Ledger) addOrders(b *Bundle, v *verdict) {
	if at := l.head.Header.Position; at < b.Under && l.LeavesOpen(b.Orders) {
		v.note(fmt.Errorf("%w: these signatures count under the admins of entry %d, and this device is at %d", ErrMissing, b.Under, at))
		return
	}
	if l.addComplete(*b) {
		v.note(nil)
	}
	each(v, b.Orders, l.addOrder)
}

func each[T any](v *verdict, objects []T, add func(T) error) {
	for i := 0; i < len(objects) && !v.hopeless(); i++ {
		v.note(add(objects[i]))
	}
}

func (l *Ledger) bundle() Bundle { return Bundle{Log: l.scope.Log} }

// Scope returns what binds signatures to this log.
func (l *Ledger) Scope() wire.Scope { return l.scope }

// Empty reports whether the ledger has yet to see genesis or a checkpoint.
func (l *Ledger) Empty() bool { return l.head == nil }

// Head returns the newest accepted entry, or nil if the ledger is empty.
func (l *Ledger) Head() *Node { return l.head }

// Seal returns the head's seal. Genesis has none.
func (l *Ledger) Seal() *Certificate { return l.state.Seal }

var emptyRoster = sync.OnceValue(roster.Empty)

// Roster returns the membership at the head. It is never nil.
func (l *Ledger) Roster() *roster.Roster {
	if l.Empty() {
		return emptyRoster()
	}
	return l.head.Roster
}

// Pin returns what an invitation made now should pin.
func (l *Ledger) Pin() Pin {
	if l.Empty() {
		return l.pin
	}
	return Pin{Position: l.head.Header.Position, Authority: l.head.authority}
}

// NeedsUpgrade returns the position of a quorum-signed entry that this build
// cannot read, or 0 if it has met none since it was opened.
func (l *Ledger) NeedsUpgrade() uint64 { return l.unreadable }

// Node finds the head, or a held entry that is not accepted. It returns nil for any other.
func (l *Ledger) Node(hash wire.Hash) *Node {
	if l.head != nil && l.head.Hash == hash {
		return l.head
	}
	return l.byHash[hash]
}

// Nodes returns the held entries that are not accepted, by slot, so parents come first.
func (l *Ledger) Nodes() []*Node { return slices.Clone(l.nodes) }

// Extends reports whether a is known to be b or to descend from it.
func (l *Ledger) Extends(a, b Ref) bool {
	for a.Position > b.Position {
		n := l.byHash[a.Hash]
		if n == nil {
			return l.Accepted(a) && l.Accepted(b)
		}
		a = Ref{Position: n.Header.Position - 1, Hash: n.Header.Parent}
	}
	return a == b
}

// path returns the entries after the head up to n, which must extend it.
func (l *Ledger) path(n *Node) (path []*Node) {
	for ; n != nil; n = l.byHash[n.Header.Parent] {
		path = append(path, n)
	}
	slices.Reverse(path)
	return path
}

// Pending returns everything that waits: entries with their votes, approvals, orders, proofs and withdrawals.
func (l *Ledger) Pending() Bundle {
	b := l.bundle()
	for _, n := range l.nodes {
		if l.offers(n) {
			b.Records = append(b.Records, n.Record())
		}
	}
	b.Removals, b.Tallies = l.Certificates(l.book.unlogged...), l.pendingTallies()
	b.Orders, b.Proofs, b.Withdrawals = l.Uncertified(), l.Proofs(), append(l.Withdrawals(), l.current(l.dates)...)
	return l.Qualify(b)
}
