package replica

import (
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// add is the way into the ledger. It stores what is new, publishes the
// view, spreads what is urgent and reports the events. Part of a bundle may be
// taken although the rest is refused.
func (r *Replica) add(from wire.Key, b chain.Bundle) (chain.News, error) {
	length, frozen := r.length(), r.ledger.Frozen()
	var wanted []byte
	if b.Checkpoint != nil {
		wanted = wire.Encode(r.ledger.Want())
	}
	news, err := r.ledger.AddWithin(b, r.budget(from))
	r.stats.Verified += uint64(news.Verified)
	r.meter.wasted += news.Wasted
	if errors.Is(err, wire.ErrDamaged) {
		r.problem(err)
	}
	r.reportProgress()
	r.noteCheckpointBars(news)
	r.pieces.include(r.ledger)
	if len(news.Urgent.Removals) > 0 && r.progress.target > 0 && r.pieces.haveSteps() { // before the orders, which may be by admins that only those name
		r.passPiecesOn(from)
	}
	r.follow(from, news, length, frozen)
	r.keepPiece(from, b.Checkpoint, wanted != nil && !slices.Equal(wanted, wire.Encode(r.ledger.Want())), news)
	return news, err
}

// bar shuts out keys that a fast path has barred, if their orders have not done so.
func (r *Replica) bar(keys []wire.Key) {
	r.follow(r.self, r.ledger.Bar(keys), r.length(), r.ledger.Frozen())
}

// follow draws the consequences of news, given the ledger's length and freeze before it.
func (r *Replica) follow(from wire.Key, news chain.News, length uint64, frozen bool) {
	writes := r.ledger.Writes()
	if len(writes) == 0 {
		return
	}
	r.meter.useful = true
	r.next.Writes.Absorb(writes)
	notes, err := account.Note(r, r.ledger, news, r.now.Wall)
	if r.next.Writes.Absorb(notes); err != nil {
		r.problem(err)
	}
	moved := r.length() != length
	r.next.Vital = r.next.Vital || length > 0 && takesAway(news)
	r.v.noteRemovals(news)
	r.reviewPacking(news.Accepted)
	r.held.valid, r.stepAt = false, r.now.Boot
	r.haste = max(r.haste, r.hasteOf(from, news, moved))

	if len(r.pressing(news.Fresh.Withdrawals)) > 0 { // an order that came ahead of its dates is worth reading again
		r.urgent = recent{}
	}
	r.spreadWithdrawals(from, news)
	final := r.urgentMessages(news.Urgent, nil)
	loose := r.urgentMessages(chain.Bundle{}, news.Suspending)
	for i, b := range slices.Concat(final, loose) {
		payload := abridge(b).EncodeUrgent()
		r.urgent.add(payload)
		l := r.link(from)
		u := Urgent{Body: Frame(KindUrgent, payload), Brief: briefOf(b, dictionary(r.ledger.Roster(), nil)), From: from, Old: l != nil && l.length > length}
		if len(b.Proofs)+len(news.Suspended) == 0 {
			u.Bars = news.Barred
		}
		if i >= len(final) {
			u.Suspends = news.Suspended
		}
		r.next.Urgent = append(r.next.Urgent, u)
		if u.Brief == nil && anyOrder(b, isLong) {
			r.offerOnLinks(u.Body, from)
		}
		r.handIn(u)
		r.beginQuiet()
	}
	if anyOrder(news.Fresh, isLong) || anyOrder(news.Urgent, isLong) {
		r.reviewLists()
	}
	if moved || len(news.Barred)+len(news.Saved)+len(news.Suspended)+len(news.Released) > 0 || frozen != r.ledger.Frozen() {
		r.refreshMembers()
		r.republish()
		if moved || len(news.Saved) > 0 || slices.ContainsFunc(news.Barred, func(k wire.Key) bool { return r.link(k) != nil }) {
			r.reviewLinks()
		}
	}
	r.reportBars(news.Barred)
	r.reportQuarantine(news)
	r.reportTooLate(news)
	r.reportProven()
	r.reportEntries(news, moved)
	r.reportFreeze(news, frozen)
}

func (r *Replica) hasteOf(from wire.Key, news chain.News, moved bool) haste {
	shutsOut := len(news.Barred) + len(news.Convicted) + len(news.Suspended)
	switch {
	case from == r.self || len(r.v.seats) > 0:
		return atOnce
	case shutsOut+len(news.Released)+len(r.pressing(news.Fresh.Withdrawals)) > 0:
		return soon
	case moved && !r.logsOnlyBars(news):
		return soon
	case moved: // the keys were barred already, and the new group secret starts the sync as soon as it comes
		return atLeisure
	case len(news.Saved)+news.Kept > 0 || news.Fresh.Empty():
		return atLeisure
	}
	return withTheNext
}

// logsOnlyBars goes by the bars from before the news.
func (r *Replica) logsOnlyBars(news chain.News) bool {
	barred := func(key wire.Key) bool { _, is := r.barred[key]; return is }
	return !news.Jumped && lists.Every(news.Accepted, func(n *chain.Node) bool {
		return len(n.Removes) > 0 && lists.Every(n.Removes, barred) && lists.Every(n.Changes, func(c roster.Change) bool { return c.OnlyRemoves() })
	})
}

// reportBars says "barred" of each key, and "saved" once the disk has it.
func (r *Replica) reportBars(keys []wire.Key) {
	if len(keys) == 0 {
		return
	}
	members := r.ledger.Roster()
	say := func(kind view.Kind) {
		r.next.Events = slices.Grow(r.next.Events, len(keys))
		for _, key := range keys {
			r.emit(view.Event{Kind: kind, Key: key, Device: members.Label(key)})
		}
	}
	say(view.Barred)
	r.afterSync(func() { say(view.Saved) })
}

// reportProven says "saved" of each restored bar whose order has come again.
func (r *Replica) reportProven() {
	members := r.ledger.Roster()
	r.unproven = slices.DeleteFunc(r.unproven, func(key wire.Key) bool {
		_, logged := members.Removed(key)
		proven := logged || slices.Contains(r.ledger.Unlogged(), key)
		if proven {
			r.emitDurable(view.Event{Kind: view.Saved, Key: key, Device: members.Label(key)})
		}
		return proven
	})
}

func barredEvent(members *roster.Roster, key wire.Key) view.Event {
	return view.Event{Kind: view.Barred, Key: key, Device: members.Label(key)}
}

// absorb adds objects that r.v has made or received, such as a seal, and passes them on.
func (r *Replica) absorb(from wire.Key, b chain.Bundle) error {
	b.Log = r.cfg.Scope.Log
	news, err := r.add(from, b)
	r.spread(from, news, pushed)
	return err
}

// emitDurable reports an event that promises something, once the disk has it.
func (r *Replica) emitDurable(e view.Event) { r.afterSync(func() { r.emit(e) }) }

func (r *Replica) reportEntries(news chain.News, moved bool) {
	event := func(kind view.Kind, n *chain.Node) view.Event {
		return view.Event{Kind: kind, Position: n.Header.Position, Hash: n.Hash}
	}
	r.awaitSync(news)
	for _, n := range news.Saved {
		r.emitDurable(event(view.Saved, n))
	}
	if !moved {
		return
	}
	head := r.ledger.Head()
	position := head.Header.Position
	r.afterSync(func() { r.stats.Durable = position })
	for _, n := range news.Accepted {
		if n.Hash != head.Hash {
			r.emitDurable(event(view.Accepted, n))
		}
	}
	r.emitDurable(event(view.Accepted, head))
}

func (r *Replica) reportFreeze(news chain.News, wasFrozen bool) {
	for _, key := range news.Convicted {
		a := r.ledger.Roster().Authority()
		if i, ok := a.AdminIndex(key); ok {
			r.emit(view.Event{Kind: view.Frozen, Key: key, Position: r.position(), Detail: a.Admins[i].Name + " signed twice"})
		}
	}
	if wasFrozen && !r.ledger.Frozen() {
		r.emit(view.Event{Kind: view.Thawed, Position: r.position()})
	}
}

// progress is how far the fetching of a checkpoint has come.
type progress struct {
	target       uint64
	missingParts int
}

// reportProgress tells watchers how a catch-up is going, or that it cannot go on.
func (r *Replica) reportProgress() {
	var p progress
	if p.target, p.missingParts = r.ledger.Progress(); p != r.progress && p.target > 0 {
		r.emit(view.Event{Kind: view.CatchingUp, Position: p.target, Detail: fmt.Sprintf("%d parts of the membership to go", p.missingParts)})
	}
	r.progress = p
	if position := r.ledger.NeedsUpgrade(); position > 0 {
		r.problem(fmt.Errorf("%w: this build cannot read entry %d; install a newer qmesh", wire.ErrNeedsUpgrade, position))
	}
}

// problem reports something that needs a person, unless it was the last thing reported.
func (r *Replica) problem(err error) {
	if text := err.Error(); text != r.stats.Problem {
		r.stats.Problem = text
		r.emit(view.Event{Kind: view.Problem, Reason: wire.Reason(err), Detail: text})
	}
}

// refreshMembers works out the parts of the view that the roster does not hold.
func (r *Replica) refreshMembers() {
	r.barred, r.suspended = setOf(r.ledger.BarredKeys()), setOf(r.ledger.Suspended())
	var provisional []wire.Key
	sets := r.ledger.Sets()
	if r.reseating = len(sets) > 1; r.reseating {
		for _, set := range sets[1:] {
			for _, key := range set.Keys {
				if _, member := r.ledger.Roster().Member(key); !member {
					provisional = append(provisional, key)
				}
			}
		}
	}
	var passedOver []wire.Key
	for _, set := range r.ledger.PassedOver() {
		passedOver = append(passedOver, set.Vouchers...)
	}
	r.provisional, r.passedOver = setOf(provisional), setOf(passedOver)
}

// baseView is the view without what r.v adds to it.
func (r *Replica) baseView() view.View {
	return view.View{Self: r.self, Roster: r.ledger.Roster(), Barred: r.barred, Suspended: r.suspended, Provisional: r.provisional, PassedOver: r.passedOver}
}

func (r *Replica) isBarred(key wire.Key) bool {
	v := r.baseView()
	return v.IsBarred(key)
}

// known reports whether key may have the log: a member, or a voucher under a saved reseat.
func (r *Replica) known(key wire.Key) bool {
	v := r.baseView()
	return v.Known(key)
}

// handIn sends what a computer with a pass has made urgent over its links, ahead of the entry. Members take no datagram of a stranger's.
func (r *Replica) handIn(u Urgent) {
	if u.From != r.self || r.known(r.self) {
		return
	}
	for _, l := range r.links {
		if l.admitted {
			r.send(l.peer, u.Body)
		}
	}
}
