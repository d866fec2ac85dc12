package lease

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A device that boots from a backup may have the backup's time on its clock too, and so find its
// stored lease young. The vouchers that it asks know better. Each answers a request with a reading of its own
// clocks, and the device stores how much lease it had left at that reading.

// A Reading is a voucher's clocks, read after it saw a nonce.
type Reading struct {
	_     struct{} `cbor:",toarray"`
	Nonce Nonce
	Clock Clock
}

// A Clock is one reading of a machine's clocks.
type Clock struct {
	_ struct{} `cbor:",toarray"`
	// Run names the run of the machine that Boot counts from.
	Run [8]byte
	// Boot holds two counts, since the released message has room for no more. Its whole seconds are those of the run,
	// and its nanoseconds are the seconds for which the daemon has served.
	Boot time.Duration
	// Wall is in Unix milliseconds, or 0 if no battery keeps it.
	Wall int64
}

// since returns the least time that can have passed since an earlier reading of the same machine.
func (c Clock) since(earlier Clock) time.Duration {
	switch {
	case c.Run == earlier.Run:
		return max(c.Boot.Truncate(time.Second)-earlier.Boot.Truncate(time.Second), 0)
	case c.Wall != 0 && earlier.Wall != 0:
		return max(c.served(), time.UnixMilli(c.Wall).Sub(time.UnixMilli(earlier.Wall)))
	}
	return c.served()
}

// served is the time since the daemon started, which was after any reading from another run. The run itself
// may have begun long before that reading, if another machine stood in for this one.
func (c Clock) served() time.Duration {
	seconds := int64(c.Boot % time.Second)
	return max(min(c.Boot, time.Duration(seconds)*time.Second), 0)
}

func (k *Keeper) tellTime(to wire.Key, nonce Nonce) {
	id := k.cfg.Machine.BootID
	if to == k.self || id == "" {
		return
	}
	if k.cfg.Arrived != 0 {
		id += k.cfg.Arrived.String()
	}
	run := wire.Digest("run/1", id)
	served := (k.now.Boot - k.timekeeper.started) / time.Second
	c := Clock{Run: [8]byte(run[:]), Boot: (k.now.Boot - k.cfg.Arrived).Truncate(time.Second) + served}
	if k.cfg.Machine.Battery {
		c.Wall = k.now.Wall.UnixMilli()
	}
	k.send(to, Message{Reading: &Reading{Nonce: nonce, Clock: c}})
}

// A mark says how much of the lease was left at most when a voucher read its clocks.
type mark struct {
	_       struct{} `cbor:",toarray"`
	Voucher wire.Key
	Clock   Clock
	Left    time.Duration
}

const (
	marksVersion = 1
	maxMarks     = 8
)

// storedMarks is saved with each record.
type storedMarks struct {
	Version int `cbor:"1,keyasint"`
	// Wall is that of the record which they belong to.
	Wall  int64  `cbor:"2,keyasint"`
	Marks []mark `cbor:"3,keyasint"`
}

// A sighting is a voucher's reading, taken no sooner than at on this device's clock.
type sighting struct {
	voucher wire.Key
	clock   Clock
	at      time.Duration
}

type timekeeper struct {
	started   time.Duration // when the daemon did
	sightings []sighting    // newest first
	// inherited holds the marks of a lease from an earlier run, until grants replace that lease.
	inherited []mark
	// saved counts the marks on disk.
	saved int
}

func (k *Keeper) toldTime(from wire.Key, r *Reading) {
	made, ok := k.mint.madeAt(r.Nonce)
	if f := k.relay.flying(r.Nonce); f != nil {
		made, ok = f.left, true
	}
	if !ok || !k.facts.counts(from) {
		return
	}
	k.age(from, r.Clock)
	t := &k.timekeeper
	i := slices.IndexFunc(t.sightings, func(s sighting) bool { return s.voucher == from })
	switch {
	case i < 0:
		t.sightings = append(t.sightings, sighting{from, r.Clock, made})
	case t.sightings[i].at < made: // the first reading for a nonce is the closest to it
		t.sightings[i] = sighting{from, r.Clock, made}
	}
	lists.SortStable(t.sightings, func(a, b sighting) int { return cmp.Compare(b.at, a.at) })
	t.sightings = t.sightings[:min(len(t.sightings), maxMarks)]
}

// age shortens an inherited lease to what a voucher's clock allows. It never lengthens one.
func (k *Keeper) age(voucher wire.Key, c Clock) {
	h, now := &k.holder, k.now.Boot
	for _, m := range k.timekeeper.inherited {
		if m.Voucher != voucher || h.lapsed() {
			continue
		}
		if left := m.Left - c.since(m.Clock); left <= 0 {
			h.lapse(now)
		} else {
			h.end = min(h.end, now+left)
		}
	}
}

// marks returns those of the present lease.
func (k *Keeper) marks() (marks []mark) {
	h, t := &k.holder, &k.timekeeper
	if h.lapsed() {
		return nil
	} else if t.inherited != nil {
		return t.inherited
	}
	for _, s := range t.sightings {
		marks = append(marks, mark{Voucher: s.voucher, Clock: s.clock, Left: h.end - s.at})
	}
	return marks
}
