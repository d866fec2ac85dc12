package main

import (
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/overlay"
	"qmesh/internal/sim/reach"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// A poller has no links. A site's border nodes ask the reachable vouchers in turn, the rest ask the border
// nodes, and either turns to the next at once when one is silent. An order is pushed across a LAN, and among
// the reachable vouchers.
type poller struct {
	cfg    overlay.Config
	around overlay.Surroundings
	orders [][]byte
	digest overlay.Digest
	sends  []overlay.Send
	// misses counts the asks since the last answer, of which the newest left at askedAt.
	turn, misses            int
	now, askedAt, busyUntil time.Duration
}

const (
	borderNodes = 3
	idlePoll    = 10 * time.Second
	pollTimeout = 300 * time.Millisecond
)

func newPoller(c overlay.Config, now time.Duration) reach.Core {
	return &poller{cfg: c, digest: 1 << 63, turn: c.Rand.IntN(1 << 16), askedAt: now - time.Duration(c.Rand.Int64N(int64(idlePoll)))}
}

func (*poller) Review(time.Duration)                                {}
func (*poller) LinkUp(time.Duration, wire.Key, bool, time.Duration) {}
func (*poller) LinkDown(time.Duration, wire.Key)                    {}
func (*poller) Heard(time.Duration, wire.Key)                       {}

func (p *poller) Survey(now time.Duration, s overlay.Surroundings) { p.now, p.around = now, s }
func (p *poller) Carrying(now time.Duration)                       { p.now, p.busyUntil = now, now+timing.BusyFor }

// targets returns whom to ask, and whether they are off site.
func (p *poller) targets() (keys []wire.Key, offSite bool) {
	v := p.cfg.View()
	lower, _ := slices.BinarySearchFunc(p.around.Nearby, v.Self, wire.Key.Compare)
	if lower >= borderNodes && !v.IsVoucher(v.Self) && !p.around.OwnWayOut && p.misses < borderNodes {
		return p.around.Nearby[:borderNodes], false
	}
	return slices.DeleteFunc(slices.Clone(p.around.Reachable), func(key wire.Key) bool { return key == v.Self }), true
}

func (p *poller) due() time.Duration {
	switch {
	case p.misses > 0:
		return p.askedAt + pollTimeout
	case p.now < p.busyUntil:
		return p.askedAt + timing.BusyCheck
	}
	return p.askedAt + idlePoll
}

func (p *poller) Tick(now time.Duration) {
	if p.now = now; now < p.due() {
		return
	}
	p.askedAt = now
	keys, offSite := p.targets()
	if len(keys) == 0 {
		return
	}
	s := overlay.Send{To: keys[p.turn%len(keys)], Message: overlay.Message{Kind: overlay.Ask, Digest: p.digest}, Way: overlay.Direct}
	if offSite && p.misses > 1 {
		s.Way = overlay.Race
	}
	if !offSite && now < p.busyUntil {
		s.Message.Flags = overlay.Busy
	}
	p.turn, p.misses, p.sends = p.turn+1, p.misses+1, append(p.sends, s)
}

func (p *poller) Receive(now time.Duration, from wire.Key, m overlay.Message) {
	switch p.now = now; m.Kind {
	case overlay.Ask:
		p.sends = append(p.sends, overlay.Send{To: from, Message: overlay.Message{Kind: overlay.Answer, Digest: p.digest}})
		if m.Flags&overlay.Busy != 0 {
			p.Carrying(now)
		}
	case overlay.Answer:
		p.misses = 0
	default:
		return
	}
	for _, order := range p.orders {
		if m.Digest != p.digest {
			p.offer(order, from)
		}
	}
}

func (p *poller) offer(order []byte, to ...wire.Key) {
	for _, key := range to {
		p.sends = append(p.sends, overlay.Send{To: key, Message: overlay.Message{Kind: overlay.Offer, Order: order}})
	}
}

func (p *poller) Spread(now time.Duration, body []byte, from wire.Key, _ bool) {
	v, name := p.cfg.View(), nameOf(body)
	p.now, p.orders, p.digest = now, append(p.orders, body), p.digest^overlay.Digest(binary.BigEndian.Uint64(name[:])>>1)
	if !slices.Contains(p.around.Nearby, from) {
		p.offer(body, p.around.Nearby...)
	}
	if v.IsVoucher(v.Self) && (from == v.Self || !v.IsVoucher(from)) {
		keys, _ := p.targets()
		p.offer(body, keys...)
	}
}

func (p *poller) Drain() overlay.Effects {
	e := overlay.Effects{Sends: p.sends, Wake: max(p.due(), p.now)}
	p.sends = nil
	return e
}
