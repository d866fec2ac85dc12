package replica

import (
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A levelling is one member's part in Level.
type levelling struct {
	// askAt is when it may next be asked.
	askAt time.Duration
	// level means that it held nothing more than this device when it answered at levelAt.
	level   bool
	levelAt time.Duration
	// aware means that it then held every withdrawal that this device did.
	aware bool
	// shown is its last answer's summary, if that was at this device's length.
	shown summary
	// missed counts the questions in a row after which it has not been level. linked is as of the last.
	missed int
	linked bool
}

// A member lags once it has missed lagQuestions, and until nobody has asked it for lagMemory.
const (
	lagQuestions = 3
	lagMemory    = 10 * time.Second
)

// Level fetches what each of some members holds, with or without a link. It returns those that have shown,
// at since or later, that they hold nothing more than this device. Poll it, with since the time of the first call.
func (r *Replica) Level(now clock.Time, keys []wire.Key, since time.Duration) []wire.Key {
	r.begin(now)
	defer r.finish()
	return r.level(keys, since)
}

// Aware is Level, for members that have also shown that they hold this device's withdrawals. None of them will count a signature that those take back.
func (r *Replica) Aware(now clock.Time, keys []wire.Key, since time.Duration) []wire.Key {
	r.begin(now)
	defer r.finish()
	return r.levelIf(keys, func(g levelling) bool { return g.aware && g.levelAt >= since && r.unsyncedWords == 0 })
}

// Barring asks some members what they hold, and returns those that have shown that they bar all of some keys. Poll it. A bar is for good, so any answer counts.
func (r *Replica) Barring(now clock.Time, keys, barred []wire.Key) []wire.Key {
	r.begin(now)
	defer r.finish()
	return r.levelIf(keys, func(g levelling) bool {
		return lists.Every(barred, func(key wire.Key) bool {
			_, logged := r.ledger.Roster().Removed(key)
			return logged && g.shown.Length == r.length() || r.holdings().bars(g.shown.Items, key)
		})
	})
}

// Alike returns those of some members whose links last showed just what this device holds. It
// asks nothing, so it suits a computer that awaits admission, whose roll call nobody answers.
func (r *Replica) Alike(_ clock.Time, keys []wire.Key, _ time.Duration) []wire.Key {
	return lists.Filter(keys, func(key wire.Key) bool {
		l := r.link(key)
		return l != nil && !r.ledger.Empty() && l.heard == r.holdings().digest
	})
}

// Lagging returns those of some members that Level has just waited for in vain, and that have not linked since.
// It asks them once more, so that one which is back soon stops lagging.
func (r *Replica) Lagging(now clock.Time, keys []wire.Key) []wire.Key {
	r.begin(now)
	defer r.finish()
	lagging := lists.Filter(keys, func(key wire.Key) bool {
		g := r.levelled[key]
		back := !g.linked && r.link(key) != nil
		return g.missed >= lagQuestions && r.now.Boot < g.askAt+lagMemory && !back
	})
	r.level(lagging, r.now.Boot)
	return lagging
}

func (r *Replica) level(keys []wire.Key, since time.Duration) []wire.Key {
	return r.levelIf(keys, func(g levelling) bool { return g.level && g.levelAt >= since })
}

// levelIf returns the members whose last answer is good enough, and asks the others.
func (r *Replica) levelIf(keys []wire.Key, enough func(levelling) bool) (level []wire.Key) {
	if r.levelled == nil {
		r.levelled = map[wire.Key]levelling{}
	}
	for _, key := range keys {
		switch g := r.levelled[key]; {
		case enough(g):
			level = append(level, key)
		case r.known(key) && r.now.Boot >= g.askAt:
			if r.now.Boot >= g.askAt+lagMemory {
				g.missed = 0
			}
			g.askAt, g.missed, g.linked = r.now.Boot+turn/2, g.missed+1, r.link(key) != nil
			r.levelled[key] = g
			r.sendDirect(key, r.pullMessage(nil, directBudget))
		}
	}
	return level
}

// wholeItem stands for all the items, in a summary that was cut to fit.
func (h *holdings) wholeItem() item {
	var all wire.Hash
	copy(all[:], h.digest[:])
	return itemOf('*', all, wire.Hash{})
}

// liveWithdrawals names the withdrawals that still take something back, which even a light device follows.
func (h *holdings) liveWithdrawals() []item {
	return lists.Filter(h.withdrawals, func(it item) bool { return among(h.outcomes.items, it) })
}

// rollCallItems returns what a direct answer shows of a summary that was cut to fit. To show a
// withdrawal there is a promise never to count what it takes back, so none is shown until all are on disk.
func (r *Replica) rollCallItems(items []item) []item {
	cut := len(items) == directItems
	switch {
	case r.unsyncedWords > 0 && !cut:
		return lists.Without(items, r.holdings().withdrawals)
	case r.unsyncedWords == 0 && cut:
		return with(items, r.holdings().wholeItem())
	}
	return items
}

// noteLevel follows a direct answer. A summary that was cut to fit shows only that both hold the same. That of a
// member who is behind shows nothing: its votes may be for entries that it can only offer once it has caught up.
func (r *Replica) noteLevel(from wire.Key, m answer) {
	g, asked := r.levelled[from]
	theirs := m.Holds
	if !asked || theirs.Length != r.length() {
		return
	}
	g.shown = theirs
	covered := len(theirs.Items) < directItems && !exceeds(lists.Without(theirs.Items, r.outdated(m.Objects)), r.holdings().items)
	same := among(theirs.Items, r.holdings().wholeItem()) && !among(theirs.Items, unbriefedItem)
	if same {
		g.shown.Items = r.holdings().items
	}
	if covered || same {
		g.level, g.levelAt, g.missed = true, r.now.Boot, 0
		g.aware = same || !exceeds(r.holdings().liveWithdrawals(), theirs.Items)
		r.v.soon()
	}
	r.levelled[from] = g
}

// outdated names those approvals in an answer that this device has no use for, since their change is decided.
// Its own summary no longer shows them, and a light device that holds them never hears the last one.
func (r *Replica) outdated(objects chain.Bundle) (items []item) {
	objects, _ = objects.Unwrapped() // a malformed answer holds none
	for _, t := range objects.Tallies {
		if _, decided := r.ledger.Tally(t.Change); decided {
			items = append(items, approvalItems(t)...)
		}
	}
	return items
}
