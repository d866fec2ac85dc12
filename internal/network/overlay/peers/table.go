package peers

import (
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/timing"
)

// A Table holds a device's peers.
type Table struct {
	// NearRTT and FarRTT stand in for the round trip to a peer that has not answered yet.
	NearRTT, FarRTT timing.RTT
	// Distance is the least round trip to any peer off site, since this device last moved.
	Distance Least
	// Slots is for the columns of the parts.
	Slots column.Slots

	ev *event.Context
	// all is in key order, so that a simulation replays exactly.
	all   []*Peer
	byKey map[wire.Key]*Peer
	// reserves are the gateways that this device leaves to others, and asks only once in reserveCheck.
	reserves     []wire.Key
	reserveCheck time.Duration
	lag          lag
	agenda       agenda
	allowance    allowance
}

// NewTable returns an empty table.
func NewTable(ev *event.Context) *Table {
	return &Table{ev: ev, byKey: map[wire.Key]*Peer{}, FarRTT: timing.RTT(timing.Settle), Distance: Unmeasured}
}

// All lists the peers in key order. The caller must not change the list.
func (t *Table) All() []*Peer { return t.all }

// Find returns the peer with a key, or nil. It ends the peer's rest.
func (t *Table) Find(key wire.Key) *Peer {
	p := t.byKey[key]
	p.rouse()
	return p
}

// Get returns the peer with a key, made if need be.
func (t *Table) Get(key wire.Key) *Peer {
	if p := t.Find(key); p != nil {
		return p
	}
	const never = event.LongAgo
	p := &Peer{
		Key: key, Salt: t.ev.Rand.Uint32(), Slot: t.Slots.Take(), due: pace.Never, agenda: &t.agenda,
		heard: never, askedAt: never, answerTo: never, followedAt: never, usedAt: never,
	}
	i, _ := slices.BinarySearchFunc(t.all, key, func(p *Peer, key wire.Key) int { return p.Key.Compare(key) })
	t.all, t.byKey[key] = slices.Insert(t.all, i, p), p
	t.agenda.awake = append(t.agenda.awake, p)
	return p
}

// ForgetIdle drops the peers that nothing has had to do with for a while, but for some that are always kept.
func (t *Table) ForgetIdle(kept func(wire.Key) bool) {
	t.agenda.awake = slices.DeleteFunc(t.agenda.awake, func(p *Peer) bool {
		if t.inUse(p) || kept(p.Key) {
			return false
		}
		t.Slots.Release(&p.Slot)
		delete(t.byKey, p.Key)
		p.forgotten = true
		return true
	})
	if len(t.byKey) < len(t.all) {
		t.all = slices.DeleteFunc(t.all, func(p *Peer) bool { return p.forgotten })
	}
}

func (t *Table) inUse(p *Peer) bool {
	return p.link != Unlinked || p.Role != Unwanted || t.ev.Now-max(p.askedAt, p.followedAt, p.usedAt) < timing.Forget
}

// Follows reports whether a peer counts on this device for news.
func (t *Table) Follows(p *Peer) bool {
	return !p.silent && (p.link == Inbound || t.ev.Now-p.followedAt < timing.Idle)
}

// FollowsOnLAN reports whether it does so from this LAN.
func (t *Table) FollowsOnLAN(p *Peer) bool { return t.Follows(p) && t.ev.Near(p.Key) }

// Neighbour reports whether orders are pushed to a peer.
func (t *Table) Neighbour(p *Peer) bool { return p.Linked() || p.Role >= Transient || t.Follows(p) }

// Calls reports whether a peer off site has lately been in touch.
func (t *Table) Calls(p *Peer) bool { return t.ev.Now-p.LastSign() < timing.Idle && !t.ev.Near(p.Key) }

// Lately reports whether a peer has lately answered.
func (t *Table) Lately(p *Peer) bool { return p.Answering() && t.ev.Now-p.heard < 2*timing.Pass }

// Sound reports whether a hub has lately answered, and is not lost.
func (t *Table) Sound(p *Peer) bool { return t.Lately(p) && !p.Said.Lost }

// HeardSince reports whether a peer has lately answered, and after a time.
func (t *Table) HeardSince(p *Peer, at time.Duration) bool { return p.heard > at && t.Lately(p) }

// NamedBy returns the hubs that any neighbour among some peers says are silent.
func (t *Table) NamedBy(peers []*Peer) (names datagram.HubSet) {
	for _, p := range peers {
		if len(p.Said.Silent) > 0 && !p.silent && t.Neighbour(p) {
			names = names.Union(p.Said.Silent)
		}
	}
	return names
}

// SetReserves names the gateways that are asked only so often, unless they are transients or sources.
func (t *Table) SetReserves(gateways []wire.Key, every time.Duration) {
	t.reserves, t.reserveCheck = gateways, every
}

// InReserve reports whether a peer is one of those.
func (t *Table) InReserve(p *Peer) bool {
	return p.Role < Transient && slices.Contains(t.reserves, p.Key)
}

// Timeout is how long a peer may take to answer.
func (t *Table) Timeout(p *Peer) time.Duration {
	switch {
	case t.InReserve(p) && p.heard != event.LongAgo: // so it is silent once it has missed two checks
		return t.reserveCheck / 3
	case t.Swamped() && p.Role == Unwanted && !t.ev.Near(p.Key):
		t.ev.Wake(t.allowance.swampedUntil)
		return max(p.RTT.Timeout(), timing.Queued)
	case p.RTT != 0 && t.ev.Now < t.lag.until:
		t.ev.Wake(t.lag.until)
		return max(p.RTT.Timeout(), t.lag.least)
	case p.RTT != 0:
		return p.RTT.Timeout()
	case t.ev.Near(p.Key):
		return t.NearRTT.Timeout()
	}
	return t.FarRTT.Timeout()
}

// IsFar reports whether this device's least round trip off site is longer than its hubs' turns take, as by satellite.
func (t *Table) IsFar() bool {
	return t.Distance.Known() && t.Distance.Value() > datagram.Turns*timing.Turn
}

// Owes reports whether a peer has left an ask unanswered for so many timeouts, and if it may yet, wakes then.
func (t *Table) Owes(p *Peer, timeouts int) bool {
	return p.tries > 0 && t.ev.Due(p.owedSince+time.Duration(timeouts)*t.Timeout(p))
}

// Excuse does not hold against any peer a time for which this device stood still.
func (t *Table) Excuse(stalled, now time.Duration) {
	for _, p := range t.all {
		p.owedSince = min(p.owedSince+stalled, now)
	}
}

// Prompt has a peer asked soon. It is safe to call on a peer's word.
func (t *Table) Prompt(p *Peer) {
	p.AskBy(p.askedAt + timing.Prompt)
	t.ev.Wake(p.due)
}

// Recheck has a peer asked at a time, unless its digest has come to equal this device's by then.
func (t *Table) Recheck(p *Peer, at time.Duration) {
	p.due, p.unlessEqual = min(p.due, at), p.unlessEqual || p.due == pace.Never
	p.rouse()
	t.ev.Wake(p.due)
}

// Asked notes that an ask is leaving.
func (t *Table) Asked(p *Peer) {
	if p.tries == 0 {
		p.owedSince = t.ev.Now
		t.ev.Wake(t.ev.Now + t.Timeout(p))
	}
	p.tries, p.askedAt, p.due = p.tries+1, t.ev.Now, pace.Never
}

// Answered times an answer by its nonce. It returns false for a replay, or one that is too late.
func (t *Table) Answered(p *Peer, nonce uint32) (took time.Duration, ok bool) {
	if p.askedAt == event.LongAgo {
		return 0, false
	}
	askedAt := p.askedAt - time.Duration(p.Nonce()-nonce)*time.Millisecond
	if took = t.ev.Now - askedAt; askedAt < p.answerTo+time.Millisecond || took > timing.AnswerWithin {
		return 0, false
	}
	p.answerTo = askedAt
	if p.RTT.Measure(took); t.ev.Near(p.Key) {
		t.NearRTT = p.RTT
	} else {
		t.FarRTT += (p.RTT - t.FarRTT) / 2
		t.Distance.Age(t.ev.Now, took)
		t.Distance.Note(took)
		t.lag.answered(t.ev.Now, took)
	}
	return took, true
}
