package peers

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/timing"
)

// maxStrangers is how many peers there may be beyond the number of members.
const maxStrangers = 10_000

// A Table holds a device's peers.
type Table struct {
	// Slots is for the columns of the parts.
	Slots column.Slots
	hops

	ev   *event.Context
	byID map[packet.ID]*Peer
	// busy holds the peers with a search or a measurement under way, and changed those with a new Snapshot.
	busy, changed []*Peer
	// onAdopt and onPathEnd are called as a path changes.
	onAdopt   []func(p *Peer, next Path)
	onPathEnd []func(column.Slot)
	swept     time.Duration
}

// NewTable returns an empty table.
func NewTable(ev *event.Context) *Table {
	return &Table{ev: ev, byID: map[packet.ID]*Peer{}, hops: newHops()}
}

// All yields the peers in no order.
func (t *Table) All() iter.Seq[*Peer] { return maps.Values(t.byID) }

// Len counts them.
func (t *Table) Len() int { return len(t.byID) }

// Sorted lists the peers that match, in the order of their keys.
func (t *Table) Sorted(match func(*Peer) bool) (list []*Peer) {
	for _, p := range t.byID {
		if match(p) {
			list = append(list, p)
		}
	}
	slices.SortFunc(list, func(a, b *Peer) int { return a.Key.Compare(b.Key) })
	return list
}

// ByID returns the peer with an ID, or nil.
func (t *Table) ByID(id packet.ID) *Peer { return t.byID[id] }

// Find returns the peer with a key if there is one, barred or not.
func (t *Table) Find(key wire.Key) *Peer {
	if p := t.byID[packet.IDOf(key)]; p != nil && p.Key == key {
		return p
	}
	return nil
}

// Get returns the peer with a key, made if need be. It returns nil for a key that nothing may be sent to.
func (t *Table) Get(key wire.Key) *Peer { return t.insert(key, true) }

// GetCaller is Get for a key that has sent a message, and that this device may not have asked for.
func (t *Table) GetCaller(key wire.Key) *Peer { return t.insert(key, false) }

func (t *Table) insert(key wire.Key, invited bool) *Peer {
	v := t.ev.View
	if v.IsBarred(key) {
		return nil
	}
	if p := t.Find(key); p != nil {
		return p
	}
	member, known := v.Roster.Peek(key)
	if key == t.ev.Key || known && member.Phone() {
		return nil
	}
	if clash := t.byID[packet.IDOf(key)]; clash != nil {
		if !known || v.Known(clash.Key) {
			return nil
		}
		t.remove(clash)
	}
	if !known && !t.makeRoom() {
		return nil
	}
	p := &Peer{Key: key, Slot: t.Slots.Take(), Invited: invited || t.ev.Dir.Hinted(key), SentAt: t.ev.Now}
	t.byID[packet.IDOf(key)] = p
	return p
}

// makeRoom reports whether there is room for a stranger, if need be after a sweep.
func (t *Table) makeRoom() bool {
	most := t.ev.View.Roster.Len() + maxStrangers
	if len(t.byID) >= most && t.ev.Now-t.swept > time.Second {
		t.sweep(timing.CrowdedIdle)
	}
	return len(t.byID) < most
}

// SweepIfDue is a chore, and reports whether it was due.
func (t *Table) SweepIfDue() bool {
	due := t.ev.Now-t.swept > timing.Sweep
	if due {
		t.sweep(timing.StrangerIdle)
	}
	return due
}

// sweep forgets barred keys, idle strangers, and idle members unless an order might have to reach them at once.
func (t *Table) sweep(strangersAfter time.Duration) {
	v := t.ev.View
	t.swept = t.ev.Now
	clear(t.presumed)
	for _, p := range t.Sorted(func(p *Peer) bool {
		switch idle := t.ev.Now - max(p.Heard, p.BackAt, p.SentAt); {
		case v.IsBarred(p.Key):
			return true
		case t.ev.Dir.Hinted(p.Key):
			return false
		case !v.Known(p.Key):
			return idle >= strangersAfter
		default:
			return idle >= timing.MemberIdle && !v.IsVoucher(p.Key)
		}
	}) {
		t.remove(p)
	}
	t.ev.Dir.Sweep(func(key wire.Key) bool { return t.Find(key) != nil })
}

func (t *Table) remove(p *Peer) {
	for len(p.proven) > 0 {
		t.Disprove(p, p.proven[0])
	}
	delete(t.byID, packet.IDOf(p.Key))
	t.Slots.Release(&p.Slot)
	t.Touch(p)
}

// Touch has a peer's Snapshot published again.
func (t *Table) Touch(p *Peer) {
	if !p.changed {
		p.changed, t.changed = true, append(t.changed, p)
	}
}

// Touched returns the peers that have been since it was last called.
func (t *Table) Touched() (changed []*Peer) {
	for _, p := range t.changed {
		p.changed = false
	}
	changed, t.changed = t.changed, nil
	return changed
}

// SetBusy has every tick visit a peer, and the next come by some time.
func (t *Table) SetBusy(p *Peer, until time.Duration) {
	if !p.busy {
		p.busy, t.busy = true, append(t.busy, p)
		t.ev.Busy++
	}
	t.ev.Wake(until)
}

// VisitBusy visits those peers, and then lets go of any that are no longer busy.
func (t *Table) VisitBusy(visit func(*Peer), stillBusy func(*Peer) bool) {
	for _, p := range slices.Clone(t.busy) {
		visit(p)
	}
	t.busy = slices.DeleteFunc(t.busy, func(p *Peer) bool {
		p.busy = stillBusy(p)
		return !p.busy
	})
	t.ev.Busy = len(t.busy)
}

// Flows reports whether a peer is beyond the LAN, and is being sent a flow.
func (t *Table) Flows(p *Peer) bool {
	return t.ev.Within(timing.Persist, p.flowAt) && !t.ev.Loopback && !t.ev.Site.Near(p.Key)
}

// Reached reports whether a peer has a path that works, and is not barred.
func (t *Table) Reached(p *Peer) bool { return p.Works() && !t.ev.View.IsBarred(p.Key) }

// FirstHop returns the nearest relay on a peer's path, or else the peer.
func (t *Table) FirstHop(p *Peer) *Peer { return cmp.Or(t.byID[p.Path.Relays[0]], p) }

// IsStreamed reports whether a peer's path begins with a connection. That turns each loss into delay, so one late answer says little.
func (t *Table) IsStreamed(p *Peer) bool { return t.FirstHop(p).Path.Stream != 0 }

// CrossesBarred reports whether a path has a relay that has been removed.
func (t *Table) CrossesBarred(r Path) bool {
	return slices.ContainsFunc(r.Through(), func(id packet.ID) bool {
		relay := t.byID[id]
		return relay != nil && t.ev.View.IsBarred(relay.Key)
	})
}

// OnAdopt has f called before each Adopt.
func (t *Table) OnAdopt(f func(p *Peer, next Path)) { t.onAdopt = append(t.onAdopt, f) }

// NewPathColumn returns a column that is reset whenever a peer's path changes or ends.
func NewPathColumn[T any](t *Table, initial T) *column.Column[T] {
	c := column.New(&t.Slots, initial)
	t.onPathEnd = append(t.onPathEnd, c.Reset)
	return c
}

// Adopt makes r the path to a peer.
func (t *Table) Adopt(p *Peer, r Path) {
	if r == p.Path {
		return
	}
	for _, f := range t.onAdopt {
		f(p, r)
	}
	t.endPath(p)
	p.Path, p.Limit, p.Since, p.serial = r, InitialLimit(r.Hop), t.ev.Now, p.serial+1
	t.Touch(p)
}

func (t *Table) endPath(p *Peer) {
	p.Path, p.Limit = Path{}, 0
	for _, reset := range t.onPathEnd {
		reset(p.Slot)
	}
}
