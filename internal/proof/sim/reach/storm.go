package reach

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
)

// troubles holds the faults that are in force.
type troubles struct {
	unhealed []*trouble
	// notedAt is when one last began, eased or ended.
	notedAt time.Duration
}

// A trouble is one fault.
type trouble struct {
	name string
	// undo ends it, and ease heals a part of it. Either may be nil.
	undo func()
	ease func() string
}

// storm plays a few rounds. In each, something fails or heals, and an order is signed
// just before or soon after.
func (w *world) storm() {
	for range between(w.random, 2, 5) {
		first := w.chance(0.25)
		if first {
			w.order()
			w.pass(between(w.random, 0, 200*ms))
		}
		for range oneOf(w.random, 1, 1, 1, 2, 3) {
			w.change()
		}
		if !first {
			w.pass(oneOf(w.random, 0, 100*ms, between(w.random, 0, 3*time.Second), between(w.random, 0, 15*time.Second)))
			w.order()
		}
		if w.hold(); w.Misses[CutOff] != "" {
			return
		}
	}
}

// strikeOnce plays Options.Fault, with an order signed halfway through it.
func (w *world) strikeOnce() {
	w.strike(faults[slices.Index(FaultKinds(), w.Fault)])
	w.pass(10 * time.Second)
	w.order()
	w.pass(10 * time.Second)
}

// thinHubs thins the uplink of every hub for a minute, in which three orders are signed.
func (w *world) thinHubs() {
	w.strike(fault{ThinHubs, func(w *world) trouble { return alter(lists.Filter(w.sites, (*site).reachable), thin) }})
	for range 3 {
		w.pass(5 * time.Second)
		w.order()
	}
	w.pass(45 * time.Second)
}

// healAll ends every fault, and waits for the mesh to recover.
func (w *world) healAll() {
	for len(w.unhealed) > 0 {
		w.heal(0)
	}
	w.await()
	w.pass(max(0, w.calmAt+calmWithin+calmFor-w.net.Now()))
	w.reckonFlows()
}

// hold leaves the network alone: mostly until nothing is owed or every bound has run out, at
// times for so long that timers back off, and at times for so short that faults pile up.
func (w *world) hold() {
	switch n := w.random.IntN(20); {
	case n < 3:
		w.pass(between(w.random, 0, 10*time.Second))
	case n < 4:
		w.pass(between(w.random, time.Minute, 6*time.Minute))
	case n < 8:
		w.pass(promised + between(w.random, ms, 5*time.Second))
	default:
		w.await()
		w.pass(between(w.random, ms, 5*time.Second))
	}
}

func (w *world) pass(d time.Duration) {
	w.net.Run(w.net.Now() + d)
	w.collect()
}

// await runs until nothing is owed. Only a Scarce route can outlast it.
func (w *world) await() {
	for end := w.net.Now() + 6*time.Minute; w.owed > 0 && w.net.Now() < end; {
		w.pass(time.Second)
	}
}

// order has an order signed at some honest device. Half of the time its site is drawn first, so that small ones get their turn.
func (w *world) order() {
	among := w.seats
	if w.chance(0.5) {
		among = oneOf(w.random, w.sites...).seats
	}
	for _, s := range some(w.random, among, 1, (*Seat).honest) {
		w.issue(s)
	}
}

// change strikes with a new fault, or heals one in whole or in part.
func (w *world) change() {
	partial := some(w.random, w.unhealed, 1, func(t *trouble) bool { return t.ease != nil })
	switch {
	case len(partial) > 0 && w.chance(0.6):
		w.note("heal in part", partial[0].ease())
	case len(w.unhealed) > 0 && w.chance(0.3):
		w.heal(w.random.IntN(len(w.unhealed)))
	default:
		w.strike(oneOf(w.random, faults...))
	}
}

func (w *world) strike(f fault) {
	t := f.strike(w)
	if t.undo != nil {
		w.unhealed = append(w.unhealed, &t)
	}
	t.name = fmt.Sprint(f.kind, " ", t.name)
	w.note(f.kind, t.name)
}

func (w *world) heal(i int) {
	t := w.unhealed[i]
	w.unhealed = slices.Delete(w.unhealed, i, i+1)
	t.undo()
	w.note("heal", "heal: "+t.name)
}

func (w *world) note(kind, what string) {
	healed, quiet := strings.HasPrefix(kind, "heal"), w.net.Now()-w.notedAt >= promised
	w.noticed, w.notedAt = healed && (quiet || w.noticed && w.notedAt == w.net.Now()), w.net.Now()
	if w.Faults[kind]++; kind != "gateways lie" {
		w.changedAt = w.net.Now()
	}
	w.trace("%s", what)
	w.changed()
	w.reckon()
}
