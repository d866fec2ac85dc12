package directory

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/timing"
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
	// Since since, it has waited for its turn, which is its place from 0 to 1 among its neighbours. The first holder of an eager device need not wait.
	since time.Duration
	place float64
	eager bool
	// reachedBy is a neighbour that has held a record which names it as a border. It can pass on whatever
	// comes for this device, so at a large site it is spared each change of the other borders.
	reachedBy wire.Key
	// published has an entry for each voucher that should hold record.
	published map[wire.Key]*publication
	// called is only kept, for the cache.
	called []netip.Addr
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
	current := o.record != nil && !o.outranked && l.equal(&o.record.Location)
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
	d.takeTurn()
	return pace.Never
}

// turn is when the record may leave the site. It waits as long as the site may take to settle, and then for its place, so that the site's
// rate does not grow with its size. A device that has just started knows few of its neighbours, so the turn moves as it meets them.
func (d *Directory) turn() time.Duration {
	return d.own.since + timing.Meet + time.Duration((1+d.own.place)*float64(d.site.Size())*float64(timing.Stagger))
}

func (d *Directory) takeTurn() {
	if d.turn() <= d.now {
		d.own.since = d.now
	}
}

// audience lists those that should hold this device's record. A voucher's goes to its sources and followers. If it is news it also
// goes to those in the invitation, so that a new organisation has somewhere to meet. So does that of a device that holds no log
// yet: it is ignored until its key is admitted, which shows if a clone was admitted in its place.
func (d *Directory) audience() []wire.Key {
	sources := lists.Filter(d.links.Sources, d.view.Known)
	switch {
	case len(d.vouchers) == 0:
		return d.hinted
	case !d.view.Known(d.cfg.Key):
		return nil
	case d.vouches(d.cfg.Key):
		if d.isNews(d.own.record) {
			sources = AppendNew(sources, lists.Filter(d.hinted, d.view.IsVoucher)...)
		}
		return AppendNew(sources, lists.Filter(d.links.Followers, d.view.Known)...)
	}
	var keys []wire.Key
	answering, holders := 0, d.holders(d.cfg.Key)
	for _, key := range holders {
		if answering == copies {
			break
		}
		keys = append(keys, key)
		if pub := d.own.published[key]; pub == nil || pub.retry.Gap < unanswered {
			answering++
		}
	}
	// Callers pass over silent holders. Only a record that would have none left is copied, or each dead hub would draw thousands.
	if heard := lists.Without(holders, slices.Concat(d.links.Silent, d.links.Missing)); len(heard) > 0 {
		keys = AppendNew(keys, heard[0])
	}
	return AppendNew(keys, lists.Filter(sources, d.view.IsVoucher)...)
}

// unanswered is the wait between retries at which one more holder is taken.
const unanswered = 4 * timing.PublishFirst

// publish sends this device's record to each of its audience that has not said that it holds it.
func (d *Directory) publish() (next time.Duration) {
	o, most := &d.own, timing.PublishMost
	if !d.view.Known(d.cfg.Key) {
		most = timing.PublishWaiting
	}
	if o.record == nil || len(d.links.Sources)+len(d.links.Followers) == 0 && most != timing.PublishWaiting {
		return pace.Never
	}
	published, next := map[wire.Key]*publication{}, pace.Never
	turn, hasWay := d.turn(), len(o.record.Homes)+len(o.record.Borders) > 0
	for i, key := range d.audience() {
		pub := cmp.Or(o.published[key], &publication{})
		published[key] = pub
		free := d.site.Near(key) || slices.Contains(d.links.Sources, key) || d.voucher
		goesFirst := i == 0 && o.eager && hasWay
		spared := key == o.reachedBy && d.site.Size() > lan.Large
		if waits := spared || !free && !goesFirst; waits && d.now < turn {
			next = min(next, turn)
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
	o.eager = o.eager && (d.now < turn || !hasWay)
	return next
}

func (d *Directory) acknowledged(holder wire.Key, seq uint64) {
	if pub := d.own.published[holder]; pub != nil && seq == d.own.record.Seq {
		*pub = publication{held: true, retry: timing.Backoff{At: d.now + timing.Republish}}
		if slices.Contains(d.own.record.Borders, holder) {
			d.own.reachedBy = holder
		}
	}
}

// republish follows a restart of a holder, which may have lost what it said that it held.
func (d *Directory) republish(holder wire.Key) {
	if pub := d.own.published[holder]; pub != nil && pub.held {
		*pub = publication{}
		d.takeTurn()
	}
}

// Retry has the record sent again soon to those that lack it, as the uplink is back.
func (d *Directory) Retry() {
	d.takeTurn()
	for _, pub := range d.own.published {
		if !pub.held {
			pub.retry = timing.Backoff{}
		}
	}
}

// Moved has it sent to every holder, and lets a new one be signed at once. Names are looked up afresh.
func (d *Directory) Moved() {
	for _, r := range d.names {
		r.retry = timing.Backoff{}
	}
	d.own.published, d.own.signing, d.own.eager = nil, timing.Backoff{}, true
	d.own.reachedBy = wire.Key{}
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
