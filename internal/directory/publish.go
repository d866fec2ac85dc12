package directory

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// own is the state of this device's record.
type own struct {
	record         *record
	seq, run, over uint64
	// outranked is set once another record for this key is known to beat record.
	outranked bool
	// signing slows a run of changes. While a twin is about, nothing is signed before quiet.
	signing timing.Backoff
	quiet   time.Duration
	// staggered is a random time soon after the start, or the uplink's return.
	staggered time.Duration
	// published has an entry for each voucher that should hold record.
	published map[wire.Key]*publication
}

type publication struct {
	held  bool
	retry timing.Backoff
}

// Outranked reports whether Describe must sign a new record, whatever has changed.
func (d *Directory) Outranked() bool { return d.own.outranked && d.now >= d.own.quiet }

// Describe signs a new record if anything in it has changed. It returns when to call again, if it must wait.
func (d *Directory) Describe(l Location) time.Duration {
	o := &d.own
	l.Key, l.Seq, l.Run, l.Over = d.cfg.Key, o.seq, o.run, o.over
	current := o.record != nil && !o.outranked && bytes.Equal(wire.Encode(l), wire.Encode(o.record.Location))
	if current || d.now < o.quiet {
		return pace.Never
	}
	if d.now-o.signing.At > 2*timing.Chores {
		o.signing = timing.Backoff{}
	}
	if !o.outranked && !o.signing.Take(d.now, timing.Settle, timing.Chores) {
		return o.signing.At
	}
	o.seq++
	l.Seq = o.seq
	o.record, o.outranked, o.published = &record{Location: l, Sig: d.cfg.Sign(d.signed(l))}, false, nil
	d.unsaved = true
	return pace.Never
}

// publish sends this device's record to each voucher that should hold it and has not said that it does.
// Vouchers also tell those in their invitation, so that a new organisation has somewhere to meet. So does a device
// that holds no log yet: it is ignored until its key is admitted, which shows if a clone was admitted in its place.
func (d *Directory) publish() (next time.Duration) {
	o, waiting := &d.own, len(d.anchors) == 0 && !d.voucher
	if o.record == nil || !waiting && !d.view.Known(d.cfg.Key) {
		return pace.Never
	}
	targets, most := d.hinted, timing.PublishWaiting
	if !waiting {
		targets, most = slices.Concat(d.holding(d.anchors), d.peers.Links()), timing.PublishMost
		if d.voucher {
			targets = append(targets, d.hinted...)
		}
		targets = slices.DeleteFunc(targets, func(key wire.Key) bool { return !d.view.IsVoucher(key) })
	}
	// After a power cut or an outage, a site's devices do not all seek their other anchors at once.
	early := d.now < o.staggered && !d.voucher && !waiting && d.peers.Near(d.anchors[0])
	published, next := map[wire.Key]*publication{}, pace.Never
	for _, key := range targets {
		pub := cmp.Or(published[key], o.published[key], &publication{})
		published[key] = pub
		if early && !d.peers.Near(key) && !slices.Contains(d.peers.Links(), key) {
			continue
		}
		limit := most
		if pub.held {
			limit = timing.Republish
		}
		if pub.retry.Take(d.now, timing.PublishFirst, limit) {
			pub.held = false
			d.tell(key, ByRoute, records{List: []record{*o.record}, Publish: true})
		}
		next = min(next, pub.retry.At)
	}
	o.published = published
	return next
}

func (d *Directory) acknowledged(holder wire.Key, seq uint64) {
	if pub := d.own.published[holder]; pub != nil && seq == d.own.record.Seq {
		*pub = publication{held: true, retry: timing.Backoff{At: d.now + timing.Republish}}
	}
}

// Retry has the record sent again soon to those that lack it, as the uplink is back.
func (d *Directory) Retry() {
	d.stagger()
	for _, pub := range d.own.published {
		if !pub.held {
			pub.retry = timing.Backoff{}
		}
	}
}

// Moved has it sent to every holder, and lets a new one be signed at once.
func (d *Directory) Moved() { d.own.published, d.own.signing = nil, timing.Backoff{} }

func (d *Directory) stagger() {
	d.own.staggered = d.now + time.Duration(d.cfg.Rand.Int64N(int64(timing.Stagger)))
}

// takeOwn handles a holder's copy of this device's record.
func (d *Directory) takeOwn(r *record) error {
	o := &d.own
	// A record that names this run was signed after it began, so by a live twin.
	twin := r.Over == o.run
	if r.Run == o.run || r.Seq < o.seq && !twin {
		return nil
	}
	if err := d.verify(r); err != nil {
		return err
	}
	if twin {
		if _, known := d.twins[d.cfg.Key]; known && !o.outranked {
			o.quiet = d.now + timing.TwinQuiet
		}
		d.noteTwin(d.cfg.Key)
	}
	if r.Seq >= o.seq {
		o.seq, o.over, o.outranked = r.Seq, r.Run, true
	}
	return nil
}
