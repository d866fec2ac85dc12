package directory

import (
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// A want asks for a key's record, if there is one newer than Have.
type want struct {
	Key  wire.Key
	Have uint64
	_    struct{} `cbor:",toarray"`
}

// lookup is the message on packet.Lookups.
type lookup struct {
	Wants []want
	// At is a reading of the asker's own clock, which the answer echoes.
	At time.Duration
	_  struct{} `cbor:",toarray"`
}

const (
	// anchors is how many vouchers hold each device's record, and maxAnchors how many are tried to find them.
	anchors, maxAnchors = 3, 12
	// maxWants keeps a lookup to about a datagram.
	maxWants = 24
)

// A holder is a device that is being asked for records. It has one lookup to answer at a time,
// so the longer its queue, the more each asks.
type holder struct {
	key   wire.Key
	wants []want
	// The last lookup left at asked. The next may leave at free, or once that is answered.
	asked, free time.Duration
	// lag is how long the last answer took.
	lag time.Duration
}

// LookUp asks for a key's record: at the likeliest holder, or widely. It returns those that it asks.
func (d *Directory) LookUp(key wire.Key, wide bool) (asked []wire.Key) {
	if !d.view.Known(d.cfg.Key) || d.now < d.get(key).askAt {
		return nil
	}
	e, voucher := d.entry(key), d.view.IsVoucher(key)
	holders, others := d.holdersOf(key, wide && e.record != nil)
	if wide {
		e.turn++
	}
	switch {
	case len(holders) == 0:
		asked = Pick(others, d.peers.Routed, 1, 1, e.turn)
	case !wide:
		asked = Pick(holders, d.peers.Routed, 1, 1, 0)[:1]
	case !voucher || e.turn%4 == 0:
		asked = slices.Concat(Pick(holders, d.peers.Routed, 2, 1, e.turn), Pick(others, d.peers.Routed, 1, 0, e.turn))
	default: // one turn for all, so that lookups of several vouchers share packets
		asked = Pick(holders, d.peers.Routed, 1, 1, int(d.now/time.Second))[:1]
	}
	for i, holder := range asked {
		// Asking others before a slow holder could have answered would make every holder slower. No order waits for this.
		if h := d.ask(holder, key); i == 0 && !voucher {
			e.askAt = d.now + 3*h.lag
		}
	}
	return asked
}

// holdersOf lists those who should have a key's record, and others who might.
func (d *Directory) holdersOf(key wire.Key, newest bool) (holders, others []wire.Key) {
	voucher := d.view.IsVoucher(key)
	for _, q := range slices.Concat(d.peers.Links(), d.peers.Homes(), d.hinted) {
		switch {
		case q == key || !d.view.Known(q):
		case voucher && d.view.IsVoucher(q):
			holders = AppendNew(holders, q)
		default:
			others = AppendNew(others, q)
		}
	}
	// A voucher's anchors only have its newest record sooner, and may be as hard to find as it is.
	if voucher && !newest {
		return holders, others
	}
	for _, q := range d.holding(d.view.Roster.Anchors(key)) {
		findable := !voucher || d.Located(q)
		if findable && q != d.cfg.Key && d.view.Known(q) {
			holders = AppendNew(holders, q)
		}
	}
	return holders, others
}

// holding returns those of a device's anchors that should hold its record: the first few, and one more for each that is down.
func (d *Directory) holding(all []wire.Key) (keys []wire.Key) {
	for i, live := 0, 0; i < min(len(all), maxAnchors) && live < anchors; i++ {
		down := d.peers.Down(all[i])
		if !down {
			live++
		}
		if !down || i < anchors {
			keys = append(keys, all[i])
		}
	}
	return keys
}

func (d *Directory) holder(key wire.Key) *holder {
	if i := slices.IndexFunc(d.holders, func(h *holder) bool { return h.key == key }); i >= 0 {
		return d.holders[i]
	}
	return nil
}

// ask queues a lookup at one holder.
func (d *Directory) ask(at, key wire.Key) *holder {
	w, h := want{Key: key}, d.holder(at)
	if l := d.Location(key); l != nil {
		w.Have = l.Seq
	}
	if h == nil {
		h = &holder{key: at}
		d.holders = append(d.holders, h)
	}
	h.wants = AppendNew(h.wants, w)
	return h
}

func (d *Directory) answered(from wire.Key, asked time.Duration) {
	if h := d.holder(from); h != nil {
		h.lag = min(max(d.now-asked, 0), timing.MaxLag)
		if asked == h.asked {
			h.free = asked + 2*timing.Grain
		}
	}
}

// Flush sends the lookups and news that are due, and returns when more will be.
func (d *Directory) Flush() time.Duration {
	next := pace.Never
	switch {
	case d.news == nil:
	case d.now >= d.newsAt:
		d.flushNews()
	default:
		next = d.newsAt
	}
	d.holders = slices.DeleteFunc(d.holders, func(h *holder) bool { return h.wants == nil && d.now-h.asked > timing.LagFor })
	for _, h := range d.holders {
		switch {
		case h.wants == nil:
		case d.now < h.free:
			next = min(next, h.free)
		default:
			for some := range slices.Chunk(h.wants, maxWants) {
				d.Out.Messages = append(d.Out.Messages, Message{To: h.key, Channel: packet.Lookups, Body: wire.Encode(lookup{Wants: some, At: d.now})})
			}
			h.wants, h.asked, h.free = nil, d.now, d.now+max(2*h.lag, timing.MinTimeout)
		}
	}
	return next
}

// ReceiveLookup takes a member's message on packet.Lookups.
func (d *Directory) ReceiveLookup(from wire.Key, body []byte) error {
	asked, err := wire.Decode[lookup](body)
	if err != nil {
		return err
	}
	if len(asked.Wants) > maxWants {
		return wire.ErrOversized
	}
	var found []record
	for _, w := range asked.Wants {
		r := d.get(w.Key).record
		if w.Key == d.cfg.Key {
			r = d.own.record
		}
		if r != nil && r.Seq > w.Have && d.view.Known(w.Key) {
			found = append(found, *r)
		}
	}
	if len(found) == 0 { // silence would cost the asker a check of its route
		d.tell(from, ByRoute, records{Echo: asked.At})
	}
	d.sendRecords(from, found, asked.At)
	return nil
}

// stock fetches every voucher's record ahead of need, from each link in turn, so that nobody can hide one
// and any that is reachable can be asked for news. It backs off to a refresh every few hours.
func (d *Directory) stock() (next time.Duration) {
	if d.now+timing.Grain < d.fetch.At {
		return d.fetch.At
	}
	holders := slices.DeleteFunc(slices.Concat(d.peers.Links(), d.hinted), func(key wire.Key) bool { return !d.peers.Routed(key) || !d.view.Known(key) })
	if len(holders) == 0 || !d.view.Known(d.cfg.Key) {
		return pace.Never
	}
	// A neighbour spares the uplink, while a new device has all of them to fetch.
	near := slices.DeleteFunc(slices.Clone(holders), func(key wire.Key) bool { return !d.peers.Near(key) })
	if len(near) > 0 && d.fetch.Gap < timing.Chores {
		holders = near
	}
	keys, first := slices.DeleteFunc(slices.Clone(d.anchors), func(key wire.Key) bool { return d.Location(key) != nil }), timing.PublishFirst
	if len(keys) == 0 || d.fetch.Gap >= timing.RefreshFirst {
		first = timing.RefreshFirst
		if justFetched := d.fetch.Gap > 0 && d.fetch.Gap < first; !justFetched {
			keys = d.anchors
		}
	}
	d.fetch.Take(d.now, first, timing.RefreshMost)
	d.turn++
	for _, key := range keys {
		d.ask(holders[d.turn%len(holders)], key)
	}
	return d.fetch.At
}

// Linked prompts what a new link makes possible. The peer may have restarted.
func (d *Directory) Linked(key wire.Key) {
	delete(d.own.published, key)
	fellow := d.voucher && d.view.IsVoucher(key)
	if fellow || d.fetch.Gap < timing.RefreshFirst {
		d.fetch = timing.Backoff{At: min(d.fetch.At, d.now+2*timing.Chores)}
	}
}
