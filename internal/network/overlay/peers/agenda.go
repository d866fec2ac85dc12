package peers

import (
	"container/heap"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/network/overlay/event"
)

// A hub has thousands of callers, and a tick has to do with few of them. So a caller rests once it has been tended, until the
// time that was asked for on its behalf, or until some part looks it up by key or has it asked.

// sweepEvery bounds how long a tick passes over a caller whose time has moved for any other reason, as with a new timeout.
const sweepEvery = time.Second

// An agenda says which peers the next tick tends.
type agenda struct {
	// awake holds all the peers that are not resting.
	awake []*Peer
	// alarms may also hold some whose peers have since been roused.
	alarms  alarms
	sweptAt time.Duration
}

type alarm struct {
	at   time.Duration
	peer *Peer
}

func (a alarm) stands() bool { return a.peer.resting && a.peer.restsUntil == a.at }

// alarms is a heap, with the soonest first.
type alarms []alarm

func (a *alarms) Len() int           { return len(*a) }
func (a *alarms) Less(i, j int) bool { return (*a)[i].at < (*a)[j].at }
func (a *alarms) Swap(i, j int)      { (*a)[i], (*a)[j] = (*a)[j], (*a)[i] }
func (a *alarms) Push(x any)         { *a = append(*a, x.(alarm)) }

func (a *alarms) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (p *Peer) rouse() {
	if p != nil && p.resting {
		p.resting, p.agenda.awake = false, append(p.agenda.awake, p)
	}
}

// RouseAll ends every rest. The next tick, or the one in progress, tends them all.
func (t *Table) RouseAll() { t.agenda.sweptAt = event.LongAgo }

// RouseDue begins a tick.
func (t *Table) RouseDue() {
	a := &t.agenda
	if t.ev.Now >= a.sweptAt+sweepEvery {
		clear(a.alarms)
		a.awake, a.alarms, a.sweptAt = append(a.awake[:0], t.all...), a.alarms[:0], t.ev.Now
		for _, p := range t.all {
			p.resting = false
		}
	}
	for len(a.alarms) > 0 && a.alarms[0].at <= t.ev.Now {
		if due := heap.Pop(&a.alarms).(alarm); due.stands() {
			due.peer.rouse()
		}
	}
	slices.SortFunc(a.awake, func(a, b *Peer) int { return a.Key.Compare(b.Key) }) // so that a simulation replays exactly
}

// Awake lists the peers that are not resting, which include all but callers. The caller must not change the list.
func (t *Table) Awake() []*Peer { return t.agenda.awake }

// Tend ends a tick. It calls tend for each peer that is awake, and then lets the callers among them rest.
func (t *Table) Tend(tend func(*Peer), isCaller func(*Peer) bool) {
	t.RouseDue()
	a, kept := &t.agenda, 0
	for i, due := 0, len(a.awake); i < len(a.awake); i++ { // tend may rouse more, which wait for the next tick
		p := a.awake[i]
		if i < due {
			p.restsUntil = t.ev.Soonest(func() { tend(p) })
			// The timeout of one that has never answered moves with every other's answer. A late hub of a large mesh has thousands such.
			untimed := p.Unanswered() && p.RTT == 0
			p.resting = isCaller(p) && (!untimed || t.ev.InLargeMesh())
		}
		if !p.resting {
			a.awake[kept], kept = p, kept+1
		} else if p.restsUntil != pace.Never {
			heap.Push(&a.alarms, alarm{p.restsUntil, p})
		}
	}
	clear(a.awake[kept:])
	a.awake = a.awake[:kept]
	for len(a.alarms) > 0 && !a.alarms[0].stands() {
		heap.Pop(&a.alarms)
	}
	if len(a.alarms) > 0 {
		t.ev.Wake(a.alarms[0].at)
	}
}
