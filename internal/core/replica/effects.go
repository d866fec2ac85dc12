package replica

import (
	"iter"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/view"
)

// Effects is what the caller must do for a replica, in the order of the fields.
type Effects struct {
	// View is nil unless it has changed.
	View *view.View
	// Judge comes with View once the log is held, for a FastPath to judge orders by.
	Judge *chain.Judge
	lists keyLists
	// Urgent holds new removal orders and proofs, to be spread to every member
	// by the fastest means, without waiting for the disk.
	Urgent []Urgent
	Sends  []Send
	// Invites names members to link to for a while, since what they lack is too large to send direct.
	Invites []wire.Key
	// Writes must be readable through Config.Disk before the next call. Once it
	// and all earlier batches are durable, call Synced(Seq).
	Writes store.Batch
	Seq    uint64
	// Vital means that Writes takes some access away. If the disk refuses them, it must count as restored at the next start.
	Vital bool
	// SyncAt is the reading of clock.Time.Boot at which to start making the batches so
	// far durable, or Never. It may be set though Writes is empty. Starting sooner does no harm.
	SyncAt time.Duration
	Events []view.Event
	// QuietUntil is when an order will have spread. Work that no gate waits for, such
	// as dropping a session or writing a line to the log, should wait until then.
	QuietUntil time.Duration
	// Wake is the reading of clock.Time.Boot at which to call Tick.
	Wake time.Duration
}

// An Urgent is a message for every member's Receive.
type Urgent struct {
	Body []byte
	// Brief is the same order packed, or nil. It is best for the first copies, but a device whose membership differs cannot read it.
	Brief []byte
	// From is the peer that brought the news, or the device itself.
	From wire.Key
	// Old means that From is ahead of this device, so the vouchers have had the news.
	Old bool
	// Bars holds the keys that it bars, unless it also carries a proof.
	Bars []wire.Key
	// Suspends holds the keys that it suspends, if it bars none.
	Suspends []wire.Key
}

// A Send is a message for one peer's Receive. Several may share a Body.
type Send struct {
	To   wire.Key
	Body []byte
	// Direct is false for a message of up to MaxMessage over a standing link,
	// reliable and in order, and true for one of up to MaxDirect that may be lost.
	Direct bool
}

// An outbox gathers effects, and holds promises back until the disk can keep
// them. It is a store.Reader that also sees the writes not yet drained.
type outbox struct {
	disk  store.Reader
	next  Effects
	stale bool // the published view is out of date
	// haste is the greatest of next.Writes.
	haste haste
	// syncs paces the writes that are only wanted soon, and soonAt is when the last of them were due.
	syncs  allowance
	soonAt time.Duration
	hold   time.Duration

	// hurried is the last batch that will be synced without waiting for another.
	hurried uint64

	drained, synced uint64
	promises        []promise // by seq
	unsynced        unsynced
	// unsyncedWords counts the batches of withdrawals that a restart could still lose.
	unsyncedWords int
}

type promise struct {
	seq  uint64
	keep func()
}

func (o *outbox) put(key string, value []byte) {
	o.next.Writes.Put(key, value)
	o.haste = atOnce
}

// putAtLeisure is for a record that nothing waits for.
func (o *outbox) putAtLeisure(key string, value []byte) {
	o.next.Writes.Put(key, value)
	o.haste = max(o.haste, atLeisure)
}

func (o *outbox) del(key string) {
	o.next.Writes.Delete(key)
	o.haste = max(o.haste, atLeisure)
}

func (o *outbox) emit(e view.Event) { o.next.Events = append(o.next.Events, e) }
func (o *outbox) republish()        { o.stale = true }

// afterSync calls keep once every write so far is durable, which may be at once.
func (o *outbox) afterSync(keep func()) {
	seq := o.drained
	if len(o.next.Writes) > 0 {
		seq++
	}
	if seq <= o.synced && len(o.promises) == 0 {
		keep()
		return
	}
	o.promises, o.haste = append(o.promises, promise{seq, keep}), max(o.haste, atLeisure)
}

func (o *outbox) release(seq uint64) {
	o.synced = max(o.synced, min(seq, o.drained))
	for len(o.promises) > 0 && o.promises[0].seq <= o.synced {
		keep := o.promises[0].keep
		o.promises[0].keep = nil
		o.promises = o.promises[1:]
		keep()
	}
}

// A haste says how soon a write must be synced.
type haste int

const (
	// withTheNext is for others' proposals and votes that decide nothing yet. Their desks and the vouchers have synced them.
	withTheNext haste = iota
	// atLeisure is within a second, or with the writes that are being held, so that a
	// device usually syncs an entry once, with its seal.
	atLeisure
	// soon is at once, but after syncBurst in a row only once in each hold.
	soon
	// atOnce is for what a person or another device waits for.
	atOnce

	syncBurst = 8
	// longestUnsynced bounds the wait of withTheNext.
	longestUnsynced = 10 * time.Minute
)

func (o *outbox) syncAt(now time.Duration) time.Duration {
	switch {
	case o.haste == withTheNext && len(o.next.Writes) == 0:
		return Never
	case o.haste == withTheNext:
		return now + longestUnsynced
	case o.haste == atLeisure && len(o.next.Writes) == 0 && o.hurried == o.drained:
		return Never // the sync that a promise waits for is due already
	case o.haste == atOnce:
		return now
	case o.haste == atLeisure:
		return max(now+time.Second, o.soonAt)
	case o.syncs.spend(now, syncBurst):
		return now
	case o.soonAt <= now:
		o.soonAt = now + o.hold
	}
	return o.soonAt
}

func (o *outbox) take(now time.Duration) Effects {
	e := o.next
	e.SyncAt = o.syncAt(now)
	if len(e.Writes) > 0 {
		o.drained++
	}
	if o.haste > withTheNext {
		o.hurried = o.drained
	}
	o.next, o.haste = Effects{}, withTheNext
	e.Seq = o.drained
	return e
}

// Get implements store.Reader.
func (o *outbox) Get(key string) ([]byte, error) {
	if value, ok := o.next.Writes[key]; ok {
		return value, nil
	}
	return o.disk.Get(key)
}

// Scan implements store.Reader.
func (o *outbox) Scan(prefix string) iter.Seq2[store.Pair, error] {
	var own []string
	for key := range o.next.Writes {
		if strings.HasPrefix(key, prefix) {
			own = append(own, key)
		}
	}
	if len(own) == 0 {
		return o.disk.Scan(prefix)
	}
	var merged store.Memory
	for p, err := range o.disk.Scan(prefix) {
		if err != nil {
			return func(yield func(store.Pair, error) bool) { yield(store.Pair{}, err) }
		}
		merged.Write(store.Batch{p.Key: slices.Clip(p.Value)})
	}
	for _, key := range own {
		merged.Write(store.Batch{key: o.next.Writes[key]})
	}
	return merged.Scan(prefix)
}
