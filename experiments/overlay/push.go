package main

import (
	"crypto/sha256"
	"slices"
	"time"

	"qmesh/internal/overlay"
	"qmesh/internal/pace"
	"qmesh/internal/sim/reach"
	"qmesh/internal/wire"
)

// A pusher keeps the standing links and their repair, but neither checks faster when busy nor looks for
// the rest. Instead the first voucher to hold an order sends it to every member until each acknowledges.
// In the simulator every device is exposed to the thief.
type pusher struct {
	*overlay.Node
	cfg   overlay.Config
	debts []*debt
	sends []overlay.Send
	at    time.Duration
}

type debt struct {
	to    wire.Key
	order []byte
	retry pace.Retry
}

const (
	// perTick orders in each pushTick are 560 kbit/s.
	perTick, pushTick = 10, 100 * time.Millisecond
	longestRetry      = 8 * time.Second
)

func newPusher(c overlay.Config, now time.Duration) reach.Core {
	return &pusher{Node: overlay.New(c, now), cfg: c, at: pace.Never}
}

func nameOf(order []byte) overlay.Name {
	sum := sha256.Sum256(order)
	return overlay.Name(sum[:])
}

func (*pusher) Carrying(time.Duration) {}

func (p *pusher) Spread(now time.Duration, body []byte, from wire.Key, old bool) {
	p.Node.Spread(now, body, from, old)
	if v := p.cfg.View(); v.IsVoucher(v.Self) && (from == v.Self || !v.IsVoucher(from)) {
		for m := range v.Roster.Members() {
			if m.Key != v.Self && m.Key != from && !v.IsBarred(m.Key) {
				p.debts = append(p.debts, &debt{to: m.Key, order: body})
			}
		}
		p.at = min(p.at, now+pushTick)
	}
}

func (p *pusher) Receive(now time.Duration, from wire.Key, m overlay.Message) {
	p.Node.Receive(now, from, m)
	if m.Order != nil {
		p.sends = append(p.sends, overlay.Send{To: from, Message: overlay.Message{Kind: overlay.Have, Names: []overlay.Name{nameOf(m.Order)}}})
	}
	if m.Kind == overlay.Have {
		p.debts = slices.DeleteFunc(p.debts, func(d *debt) bool { return d.to == from && slices.Contains(m.Names, nameOf(d.order)) })
	}
}

func (p *pusher) Tick(now time.Duration) {
	p.Node.Tick(now)
	if now < p.at {
		return
	}
	slices.SortStableFunc(p.debts, func(a, b *debt) int { return int(a.retry.Next(longestRetry) - b.retry.Next(longestRetry)) })
	for _, d := range p.debts[:min(len(p.debts), perTick)] {
		if d.retry.Try(now, longestRetry) {
			p.sends = append(p.sends, overlay.Send{To: d.to, Message: overlay.Message{Kind: overlay.Offer, Order: d.order}})
		}
	}
	if p.at = now + pushTick; len(p.debts) == 0 {
		p.at = pace.Never
	}
}

// Drain drops the asks of sweeps and watches, which are the ones that seek no route.
func (p *pusher) Drain() overlay.Effects {
	e := p.Node.Drain()
	e.Sends = slices.DeleteFunc(e.Sends, func(s overlay.Send) bool { return s.Way == overlay.Direct || s.Way == overlay.Race })
	e.Sends, e.Wake, p.sends = append(e.Sends, p.sends...), min(e.Wake, p.at), nil
	return e
}
