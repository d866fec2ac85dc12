package enrol

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// Lifetime is how long the hubs keep a code and its slips, from the last time that it was issued.
const Lifetime = 30 * 24 * time.Hour

// A Roll says which hubs have done all that they were asked.
type Roll struct {
	Answered []wire.Key
	// Failed gives the reason for each of the others.
	Failed map[wire.Key]string
}

// strike moves hubs from the one to the other.
func (r *Roll) strike(failed map[wire.Key]error) {
	r.Answered = lists.Filter(r.Answered, func(hub wire.Key) bool { return failed[hub] == nil })
	if r.Failed == nil {
		r.Failed = map[wire.Key]string{}
	}
	for hub, err := range failed {
		r.Failed[hub] = err.Error()
	}
}

// Issue has some hubs take slips for some codes until a date, or longer if they would already.
func (n *Node) Issue(ctx context.Context, hubs []wire.Key, tickets []Ticket, ends time.Time) Roll {
	roll := Roll{Answered: hubs}
	roll.strike(survey[Ticket]{
		size: perIssue,
		ask:  func(some []Ticket) question { return question{Issue: some, Ends: ends.Unix()} },
		take: ignore[Ticket],
	}.run(ctx, n, hubs, tickets))
	return roll
}

func ignore[Item any](wire.Key, []Item, *answer) error { return nil }

// A Query names codes by their tickets, or by the keys that have used them.
type Query struct {
	Tickets []Ticket   `cbor:"1,keyasint,omitempty"`
	Keys    []wire.Key `cbor:"2,keyasint,omitempty"`
}

// Gathered is all that the hubs hold for some codes. One hub is enough to show a slip, so none can hide what another has.
type Gathered struct {
	Roll Roll
	// Slips has an entry for each code that some hub knows, with a slip for each key that has used it.
	Slips map[Ticket][]Slip
	// Logged holds the keys that the log has added under each code.
	Logged map[Ticket][]wire.Key
	// Forgetful lists the hubs that lack a code which others know.
	Forgetful []wire.Key
}

// Gather asks some hubs, and then gives those in use the slips that they lack. So each can tell when a second key comes late.
func (n *Node) Gather(ctx context.Context, hubs []wire.Key, q Query) Gathered {
	g := &gathering{scope: n.cfg.Scope, slips: map[Ticket][]Slip{}, views: map[wire.Key]map[Ticket]fingerprint{}, found: lists.Set(q.Tickets), witnesses: map[Use][]wire.Key{}}
	roll := Roll{Answered: hubs}
	if len(q.Keys) > 0 {
		find := survey[keyID]{size: perFind, ask: func(some []keyID) question { return question{Find: some} }, take: g.takeFound}
		roll.strike(find.run(ctx, n, hubs, lists.Map(q.Keys, idOf)))
	}
	read := survey[Ticket]{size: perRead, ask: g.askToRead, take: g.takeHoldings}
	roll.strike(read.run(ctx, n, roll.Answered, slices.Collect(maps.Keys(g.found))))

	give := survey[Slip]{size: perGive, ask: func(some []Slip) question { return question{Give: some} }, take: ignore[Slip]}
	var giving sync.WaitGroup
	for _, hub := range g.inUse(roll.Answered) {
		if lacked := g.lackedBy(hub); len(lacked) > 0 {
			giving.Go(func() { give.run(ctx, n, []wire.Key{hub}, lacked) }) // the next gathering tries again
		}
	}
	giving.Wait()
	forgetful := lists.Filter(roll.Answered, func(hub wire.Key) bool { return len(g.views[hub]) < len(g.slips) })
	return Gathered{Roll: roll, Slips: g.slips, Logged: g.logged(n.cfg.View(), len(roll.Answered)), Forgetful: forgetful}
}

// A gathering joins the hubs' answers.
type gathering struct {
	scope wire.Scope

	mu    sync.Mutex
	found map[Ticket]bool
	// witnesses holds the hubs that say that the log has each use.
	witnesses map[Use][]wire.Key
	slips     map[Ticket][]Slip
	// views holds what each hub has for each code that it knows.
	views map[wire.Key]map[Ticket]fingerprint
}

func (g *gathering) takeFound(_ wire.Key, some []keyID, a *answer) error {
	if len(a.Found) > codesPerKey*len(some) {
		return errFalse
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, t := range a.Found {
		g.found[t] = true
	}
	return nil
}

func (g *gathering) askToRead(some []Ticket) question {
	g.mu.Lock()
	defer g.mu.Unlock()
	return question{Read: lists.Map(some, func(t Ticket) reading { return reading{Ticket: t, Has: fingerprintOf(g.slips[t])} })}
}

func (g *gathering) takeHoldings(hub wire.Key, some []Ticket, a *answer) error {
	fits := len(a.Holdings) == len(some) && lists.Every(a.Holdings, func(h holding) bool { return len(h.Slips) <= slipsPerCode })
	fits = fits && len(a.Logged) <= slipsPerCode*len(some) && lists.Every(a.Logged, func(u Use) bool { return slices.Contains(some, u.Ticket) })
	if !fits || !VerifyUnder(g.scope, some, func(i int) []Slip { return a.Holdings[i].Slips }) {
		return errFalse
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.views[hub] == nil {
		g.views[hub] = map[Ticket]fingerprint{}
	}
	for i, h := range a.Holdings {
		if h.Known {
			g.add(hub, some[i], h)
		}
	}
	for _, u := range a.Logged {
		if !slices.Contains(g.witnesses[u], hub) {
			g.witnesses[u] = append(g.witnesses[u], hub)
		}
	}
	return nil
}

func (g *gathering) add(hub wire.Key, t Ticket, h holding) {
	all := g.slips[t]
	for _, s := range h.Slips {
		if !hasKey(all, s.Key) {
			all = append(all, s)
		}
	}
	g.slips[t], g.views[hub][t] = all, h.Has
}

// logged believes this device, or M hubs, or all if fewer have answered. So no liar can hold a row back.
// Only vouchers are sure to hold the old entries. If too few of them tell, the second key is reported once it is in.
func (g *gathering) logged(v *view.View, answered int) map[Ticket][]wire.Key {
	logged, enough := map[Ticket][]wire.Key{}, min(v.Roster.Authority().M(), answered)
	for u, hubs := range g.witnesses {
		if len(hubs) >= enough || slices.Contains(hubs, v.Self) {
			logged[u.Ticket] = append(logged[u.Ticket], u.Key)
		}
	}
	return logged
}

// inUse returns the hubs that hold any slip, and at least as many as an invitation names. A large mesh has many others.
func (g *gathering) inUse(hubs []wire.Key) []wire.Key {
	counts := map[wire.Key]int{}
	for hub, holds := range g.views {
		for _, has := range holds {
			if has != 0 {
				counts[hub]++
			}
		}
	}
	hubs = slices.SortedStableFunc(slices.Values(hubs), func(a, b wire.Key) int { return cmp.Compare(counts[b], counts[a]) })
	return hubs[:min(len(hubs), max(len(counts), maxAlso))]
}

func (g *gathering) lackedBy(hub wire.Key) (lacked []Slip) {
	for t, has := range g.views[hub] {
		if has != fingerprintOf(g.slips[t]) {
			lacked = append(lacked, g.slips[t]...)
		}
	}
	return lacked
}
