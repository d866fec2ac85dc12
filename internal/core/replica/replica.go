// Package replica is one device's core: it keeps the device's ledger in step
// with its neighbours', and says who belongs right now.
//
// It does no I/O, reads no clock and starts no goroutine, so the simulator runs
// the same code as the daemon. The caller makes one call at a time, and after
// each applies what [Replica.Drain] returns. docs/design/sync.md describes the protocol.
package replica

import (
	"cmp"
	"crypto/ecdh"
	"fmt"
	"io"
	"math"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/view"
)

// Never is a time on clock.Time.Boot that does not come.
const Never = time.Duration(math.MaxInt64)

// A Config is what a replica is given once.
type Config struct {
	Scope wire.Scope
	Self  wire.Signer
	// Exchange opens a group secret that was encrypted to Self.
	Exchange *ecdh.PrivateKey
	// Disk must show every batch that Drain has returned, synced or not.
	Disk    store.Reader
	Rand    io.Reader
	Machine clock.Machine
	// Reread is lease.Config.Reread.
	Reread func() clock.Machine
	// Pin is the invitation's. A device with no log takes only one that passes through it.
	Pin chain.Pin
	// Barred holds keys that were barred in an earlier run, and that Disk may have lost.
	Barred []wire.Key
	// Seq is the last Effects.Seq of a replica that this one replaces.
	Seq uint64
	// KeepMark leaves a restored disk marked, for the daemon that follows a command. Only that can tell the other files.
	KeepMark bool
	// Spent reads the processor time used so far, to charge it to the peer that causes it.
	// If it is nil, peers are charged by estimate alone.
	Spent func() time.Duration
	// Arriving says how many bytes the link from a peer has brought, and whether a message has come only in part. It may be nil.
	Arriving func(peer wire.Key) (bytes uint64, midway bool)
	// Attended keeps the device following proposals and votes, for a program that reports them.
	Attended bool
	// Witness gives the times in this device's receipts. If it is nil they have none.
	Witness Witness
	// Shared is chain.Config.Shared.
	Shared chain.Rosters
}

// A Replica is not safe for concurrent use.
type Replica struct {
	cfg    Config
	self   wire.Key
	now    clock.Time // of the call in progress
	ledger *chain.Ledger
	v      *vouching

	outbox
	neighbours
	pusher
	puller
	limits
	lightness
	offers
	packing
	pieces                 pieces
	lodged                 lodgings
	briefing               briefing
	pastGateways           pastGateways
	held                   holdings
	barred                 map[wire.Key]struct{} // shared with the view, so replaced and never changed
	provisional, suspended map[wire.Key]struct{} // likewise
	passedOver             map[wire.Key]struct{} // likewise
	urgent                 recent
	lists                  keyLists
	stats                  Stats
	// unproven holds the keys whose bars outlasted a power cut and whose orders did not.
	// Other devices may bring those again, so none is reported before provenBy.
	unproven []wire.Key
	provenBy time.Duration
	// barredUpTo is the position of the last checkpoint that barred keys while it was coming.
	barredUpTo uint64
	// savedAtSync is what Saved gave at the last sync.
	savedAtSync uint64
	restoration restoration
	// meter is that of the message in hand.
	meter meter
	// progress is the last that was reported.
	progress progress

	// stepAt is when r.v wants its next turn, and digestAt when links next compare.
	stepAt, digestAt time.Duration
	// quietUntil ends the quiet after an order.
	quietUntil time.Duration
}

// Open resumes from the disk. On an empty one, the replica waits for a member
// to offer it the log, or for an Import.
func Open(cfg Config, now clock.Time) (*Replica, error) {
	r := &Replica{cfg: cfg, self: cfg.Self.Public(), now: now}
	r.disk, r.hold = cfg.Disk, holdOf(r.self)
	r.drained, r.synced = cfg.Seq, cfg.Seq
	r.unlinked, r.briefing.since = map[wire.Key]offer{}, now.Boot
	var err error
	r.ledger, err = chain.Open(chain.Config{Scope: cfg.Scope, Disk: &r.outbox, Pin: cfg.Pin, Self: r.self, Shared: cfg.Shared})
	if err = cmp.Or(err, r.readRestoration(), r.readUntold(), r.readCheckpointBars()); err != nil {
		return nil, fmt.Errorf("reading the log: %w", err)
	}
	if restored := r.ledger.Bar(cfg.Barred).Barred; !r.ledger.Empty() {
		r.unproven, r.provenBy = restored, now.Boot+orderPatience
	}
	r.next.Writes, r.haste = r.ledger.Writes(), atLeisure
	r.stats.Durable = r.position()
	r.savedAtSync = r.Saved()
	r.refreshMembers()
	r.reviewLists()
	r.reviewUntold()
	r.pieces.resume(r.ledger)
	// Devices that start together compare at different moments.
	r.digestAt = now.Boot + DigestEvery*time.Duration(r.self[0])/256
	if err := openVouching(r); err != nil {
		return nil, err
	}
	r.stepAt = now.Boot
	r.republish()
	r.finish()
	return r, nil
}

// Tick runs whatever is due. Calling it early does no harm.
func (r *Replica) Tick(now clock.Time) {
	r.begin(now)
	if now.Boot >= r.digestAt {
		r.digestAt = now.Boot + DigestEvery
		r.compare()
		r.reviewUntold()
		r.rest()
		r.reviewLists()
		r.reviewPacking(nil)
		r.held.repairs = nil
		r.forgive(now.Boot)
	}
	r.finish()
}

// Synced reports that the batches up to seq are durable.
func (r *Replica) Synced(now clock.Time, seq uint64) {
	r.begin(now)
	r.release(seq)
	r.savedAtSync = r.Saved()
	r.stepAt = min(r.stepAt, max(now.Boot, r.quietUntil))
	r.finish()
}

// begin starts every call. What the links said before a suspend is stale.
func (r *Replica) begin(now clock.Time) {
	woke := now.Slept-r.now.Slept >= view.WakeGap
	stepped := (now.Wall.Round(0).Sub(r.now.Wall) - (now.Boot - r.now.Boot)).Abs() > time.Second
	r.now = now
	if woke {
		r.briefing = briefing{since: now.Boot}
		r.recheck()
	}
	if woke || stepped { // the stored lease follows the wall clock
		r.stepAt = now.Boot
	}
	r.pushDue()
}

// finish ends every call with the work that has come due.
func (r *Replica) finish() {
	for r.stepAt <= r.now.Boot {
		// A step that changes the ledger asks for another.
		r.stepAt = Never
		next := r.v.step(r.now)
		r.stepAt = min(r.stepAt, max(next, r.now.Boot+time.Microsecond))
	}
	r.reviewInterest()
	r.fetch()
	r.lodgeAgain()
}

// Drain returns what the calls since the last Drain have caused.
func (r *Replica) Drain() Effects {
	if r.stale {
		r.stale = false
		r.next.View, r.next.lists = r.view(), r.lists
		if !r.ledger.Empty() {
			r.next.Judge = r.ledger.FastJudge()
		}
	}
	e := r.take(r.now.Boot)
	e.SyncAt, e.QuietUntil = max(e.SyncAt, r.quietUntil), r.quietUntil
	e.Wake = min(r.stepAt, r.digestAt, r.fetchAt, r.pushAt(), r.lodged.dueAt())
	return e
}

func (r *Replica) view() *view.View {
	v := new(r.baseView())
	v.Frozen, v.Attended = r.ledger.Frozen(), r.attended
	if !r.ledger.Empty() {
		head := r.ledger.Head()
		v.Position, v.Head = r.position(), head.Hash
	}
	r.v.fill(v)
	r.holdBack(v)
	return v
}

// position is that of the accepted head, or 0 with no log.
func (r *Replica) position() uint64 {
	if r.ledger.Empty() {
		return 0
	}
	return r.ledger.Head().Header.Position
}

// length counts the accepted entries, so unlike position it tells genesis from no log.
func (r *Replica) length() uint64 {
	if r.ledger.Empty() {
		return 0
	}
	return r.position() + 1
}

// Ledger gives read access to the log, until the next call. The caller must not add to it.
func (r *Replica) Ledger() *chain.Ledger { return r.ledger }

// Stats is what the ledger and the view do not say about a replica.
type Stats struct {
	// Durable is the highest accepted position that is on disk.
	Durable uint64
	// Heard is the highest accepted position that a link claims, and is believed.
	Heard uint64
	// Verified counts the entries checked since the start.
	Verified uint64
	// Problem is the last thing reported that needs a person, or empty.
	Problem string
}

// Stats returns the current figures.
func (r *Replica) Stats() Stats {
	s := r.stats
	s.Heard = r.position()
	for _, l := range r.links {
		if l.believed(r.now.Boot) {
			s.Heard = max(s.Heard, max(l.length, 1)-1)
		}
	}
	return s
}
