// Package lease bounds how stale a device's view of the membership can be.
//
// A voucher is confirmed as of a nonce that Q sealers have answered. It grants
// devices' nonces with its age, and a device's lease runs for L from the moment
// that the M-th best grant vouches for. An answer or a grant counts only once
// the receiver holds everything that its sender did.
//
// The package is pure. No two clocks need agree: every time in it is a reading
// of this device's clock.Time.Boot. It also carries the date, on which no lease depends.
package lease

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A Host carries out a Keeper's effects. Its methods must not call back.
type Host interface {
	// Send is unreliable.
	Send(to wire.Key, m Message)
	// Fetch says that a peer holds entries or orders that this device lacks.
	Fetch(from wire.Key)
	// Surroundings returns slices that must not be changed. Call Moved when they change.
	Surroundings() Surroundings
	// Save stores what Config.Stored brings back. It must reach the disk whole,
	// and no sooner than the entries and orders in the current Facts.
	Save(Stored)
	Emit(view.Event)
}

// Config is what a Keeper is made from.
type Config struct {
	Scope   wire.Scope
	Self    wire.Signer
	Machine clock.Machine
	Rand    io.Reader
	Host    Host
	// Restored means that the disk is known to be an old one.
	Restored bool
	// Arrived is when the disk was restored or may have moved, if that was since the machine booted. It may have come from
	// another machine, whose readings are later than this one's boot, so its run counts from then.
	Arrived time.Duration
	// Reread reads Machine afresh. If it is nil, that never changes.
	Reread func() clock.Machine
	// Unlogged returns the keys that the current Facts' Frontier names.
	Unlogged func() []wire.Key
	// Stored is the last that was saved, if any.
	Stored Stored
}

func (c *Config) machineNow() clock.Machine {
	if c.Reread == nil {
		return c.Machine
	}
	return c.Reread()
}

// Stored is what a Keeper has on disk. Any part may be missing.
type Stored struct {
	Record, Marks, Past, Resumed []byte
	// Errands is nil in a Save if it has not changed.
	Errands []byte
	// Shorter means that after a reboot the record before this one would give a longer lease. It is not stored.
	Shorter bool
}

// Facts is what the device knows of the log.
type Facts struct {
	Roster   *roster.Roster
	Frontier Frontier
	Barred   func(wire.Key) bool
	// Signed is when the admins signed the accepted head, if it says so.
	Signed time.Time
	// Seated is the position of the entry that last changed the sealers or their quorum.
	Seated uint64
	// Recovered is true once a sealer has heard from Q sealers since it started (V6). Other vouchers have no votes to recover.
	Recovered bool
	// Stuck is true if the log holds an entry that this version cannot read.
	Stuck bool

	// congested is that of the Surroundings.
	congested bool
	// lists holds those that came with carried grants, by their digests.
	lists map[wire.Hash]List
}

// counts reports whether key is an unbarred voucher.
func (f *Facts) counts(key wire.Key) bool {
	return f.Roster.Authority().IsVoucher(key) && !f.Barred(key)
}

// confirms reports whether key is an unbarred sealer.
func (f *Facts) confirms(key wire.Key) bool {
	return f.Roster.Authority().IsSealer(key) && !f.Barred(key)
}

// holds reports whether the device holds at least what s names. Accepted logs
// are prefixes of one chain, so a lower position is one that it has passed.
func (f *Facts) holds(s Frontier) bool {
	mine := f.Frontier
	if s.Position > mine.Position || s.Position == mine.Position && s.Head != mine.Head {
		return false
	}
	if s.Digest != (wire.Hash{}) && s.Digest != mine.Digest {
		if f.lists[s.Digest] == nil {
			return false
		}
		s.Barred = slices.Concat(s.Barred, f.lists[s.Digest])
	}
	return !slices.ContainsFunc(s.Barred, func(k wire.Key) bool { return !f.Barred(k) })
}

// outdated reports whether the voucher behind a grant or an answer had yet to hear of the present sealers. It was confirmed by others,
// who may have been replaced long ago, or by itself alone. Its disk may be from before its seat, and lack all that it has sealed there.
func (f *Facts) outdated(s Frontier) bool { return s.Position < f.Seated }

// honours reports whether a grant counts as it stands.
func (f *Facts) honours(g *Grant) bool {
	return f.counts(g.Voucher) && f.holds(g.Frontier) && !f.outdated(g.Frontier)
}

func (f *Facts) length() time.Duration { return f.Roster.Authority().Lease }

// period is the usual time between renewals.
func (f *Facts) period() time.Duration { return f.length() / 40 }

// confirmPeriod is that between confirmations. With many vouchers and a lease of
// minutes it is longer, since the cost of a round grows with their number.
func (f *Facts) confirmPeriod() time.Duration {
	affordable := 10 * pace.SendTime * time.Duration(len(f.Roster.Authority().Sealers()))
	return f.eased(min(max(f.period(), affordable), 3*f.period()))
}

// nonceLife is how long retries go on with one nonce, so that they don't restart
// a voucher's work on it.
func (f *Facts) nonceLife() time.Duration { return min(f.length()/6, 30*time.Second) }

// onFile is how long a request is worked on. Its sender repeats or replaces it sooner.
func (f *Facts) onFile() time.Duration { return f.nonceLife() + 2*lapsedRetry }

// usualAge is the most that a connected voucher's age should be.
func (f *Facts) usualAge() time.Duration { return 2 * f.confirmPeriod() }

// A Keeper is one device's part in leases: it renews its own and, on a voucher,
// grants others'. Call Step after any other method, and at the time Step returns.
type Keeper struct {
	cfg   Config
	self  wire.Key
	facts Facts
	now   clock.Time
	mint  mint
	rng   *rand.Rand

	holder     holder
	confirm    confirmer
	granter    granter
	muster     muster
	relay      relay
	lender     lender
	courier    courier
	saved      record
	storedEnd  time.Time // that of the last record of this boot
	timekeeper timekeeper
	calendar   calendar
	clientele  clientele
	checkIns   checkIns
	freshTill  time.Duration // until when the last Fresh request is on file
	recovering latest        // when each voucher last answered that it is unsure
	roll       latest        // when the devices that Answering asked about last answered
}

// Open restores what the stored record is still worth, and starts to settle.
func Open(cfg Config, facts Facts, now clock.Time) (*Keeper, error) {
	k := &Keeper{cfg: cfg, self: cfg.Self.Public(), facts: facts, now: now, roll: latest{}, recovering: latest{}}
	var seed [48]byte
	if _, err := io.ReadFull(cfg.Rand, seed[:]); err != nil {
		return nil, fmt.Errorf("seed lease nonces: %w", err)
	}
	k.mint = mint(seed[:32])
	k.rng = rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[32:]), binary.BigEndian.Uint64(seed[40:])))
	k.holder = holder{end: longAgo, calledAt: longAgo, grants: latest{}, prompt: latest{}, backlog: backlog{}}
	k.confirm = confirmer{asOf: longAgo, asked: longAgo, wanted: longAgo, answers: latest{}, backlog: backlog{}}
	k.granter = granter{signed: longAgo, requests: map[asker]*request{}}
	k.clientele = clientele{nonces: map[wire.Key]Nonce{}, toCall: map[wire.Key]bool{}, awaited: map[wire.Key]bool{}}
	k.lender.served, k.timekeeper.started = longAgo, now.Boot
	k.facts.lists, k.courier.partial = map[wire.Hash]List{}, map[wire.Key]partialList{}
	k.relay = relay{queue: map[asker]*request{}, engaged: latest{}}
	k.calendar = calendar{first: k.ownClock(), clocks: map[wire.Key]origin{}}
	if err := errors.Join(k.restore(), k.restorePast()); err != nil {
		return nil, err
	}
	k.unpackErrands()
	k.heedOwnClock()
	k.settle()
	return k, nil
}

// Update takes in a change to the log, the orders or the voucher's recovery.
func (k *Keeper) Update(now clock.Time, facts Facts) {
	k.observe(now)
	before := k.facts
	facts.congested, facts.lists = before.congested, before.lists
	k.facts = facts
	for _, t := range []latest{k.holder.grants, k.holder.prompt, k.holder.witnesses} {
		t.keep(facts.counts)
	}
	k.confirm.answers.keep(facts.confirms)
	k.calendar.keep(facts.counts)
	k.calendar.follow(&before, &facts, now.Boot)
	if facts.dated() && !before.dated() {
		k.holder.renewAt(now.Boot)
	}
	if was, is := before.Roster.Authority(), facts.Roster.Authority(); was.Lease != is.Lease || !was.SameVouchers(is) {
		k.holder.renewAt(now.Boot)
		k.confirm.asOf = min(k.confirm.asOf, k.confirm.answers.nth(is.Q())) // it must hold for these vouchers too
		k.confirm.asked = min(k.confirm.asked, k.confirm.asOf)              // a round under way has the wrong vouchers
	}
	k.redoErrands()
	k.releaseGrants()
	for _, w := range k.confirm.backlog.release(&facts) {
		k.countAnswer(w)
	}
	k.releaseEarly()
	k.granter.changed = true
}

// Overtaken says that the log left this device's quorum of one without it, as when its disk is an old one.
// It had confirmed itself on nobody else's word, so the lease that it gave itself counts for nothing.
func (k *Keeper) Overtaken(now clock.Time) {
	k.observe(now)
	k.holder.lapse(now.Boot)
}

// Moved says that the surroundings have changed, so that a new source is asked at once.
func (k *Keeper) Moved() {
	k.holder.canvass.moved, k.relay.canvass.moved = true, true
	k.facts.congested = k.cfg.Host.Surroundings().Congested
}

// LinkUp hints that the network has come back, so that overdue work is tried soon.
func (k *Keeper) LinkUp(peer wire.Key) {
	k.holder.canvass.meet(peer)
	k.holder.canvass.meet(k.self)
	k.relay.canvass.meet(peer)
	k.confirm.window.Hurry()
	if e := k.courier.errand; e != nil {
		e.retry.Hurry()
	}
}

// Receive handles a message from a member.
func (k *Keeper) Receive(now clock.Time, from wire.Key, m Message) error {
	k.observe(now)
	switch {
	case m.Ask != nil:
		k.cfg.Host.Send(from, Message{Answer: &Answer{Nonce: *m.Ask, Frontier: k.answer()}})
	case m.Answer != nil:
		return k.answered(from, m.Answer)
	case m.Request != nil:
		k.requested(from, *m.Request)
	case m.Reply != nil:
		k.engage(from, m.Reply.Nonce)
		return k.replied(from, m.Reply)
	case m.Wait != nil:
		k.engage(from, *m.Wait)
		k.toldToWait(from, *m.Wait)
	case m.List != nil:
		return k.toldList(from, m.List)
	case m.Call:
		k.called(from)
	case m.Reading != nil:
		k.engage(from, m.Reading.Nonce)
		k.toldTime(from, m.Reading)
	default:
		return fmt.Errorf("%w: empty lease message", wire.ErrMalformed)
	}
	return nil
}

// answer is the frontier that this device gives to one that asks.
func (k *Keeper) answer() Frontier {
	if k.forgetful() {
		return Frontier{Position: k.facts.Frontier.Position, Head: k.facts.Frontier.Head, Digest: unsure}
	}
	s := k.frontierAt(k.vouchedClock(), k.now.Boot)
	if k.cfg.Restored && k.plain(k.self) {
		s.Digest = unsure
	}
	return s
}

// unsure is the Digest in the answers of a device that has yet to catch up after a restore.
// No device holds it, so no release is confirmed by one.
var unsure = wire.Digest("unsure/1", 0)

// Restored reports whether the disk is an old one, and the device has yet to catch up.
func (k *Keeper) Restored() bool { return k.cfg.Restored }

// forgetful reports whether this is a sealer that may have forgotten what it sealed, and has yet to recover.
func (k *Keeper) forgetful() bool {
	return k.cfg.Restored && k.facts.confirms(k.self) && !k.facts.Recovered
}

// Step does whatever is due, and returns when it next has work.
func (k *Keeper) Step(now clock.Time) time.Duration {
	k.observe(now)
	k.finishRenewal()
	k.stepRenewal()
	k.stepDispute()
	k.heedOwnClock()
	k.stepErrand()
	k.stepRelay()
	wake := pace.Never
	if k.facts.counts(k.self) {
		wake = min(k.stepMuster(), k.stepConfirm(), k.stepGrants())
	}
	k.finishRenewal() // a voucher's own grant may have been the last
	return min(wake, k.stepCheckIn(), k.nextFlight(), k.nextRenewal(), k.nextErrand(), k.nextDispute(), k.stepPhase(), k.calendar.step(now.Boot), k.nextOwnClock(), k.stepRecord())
}

// observe applies the passing of time, which must come before any input is judged.
func (k *Keeper) observe(now clock.Time) {
	k.now = now
	if now.Slept-k.holder.slept >= view.WakeGap {
		k.settle()
	}
	k.holder.settling = k.holder.settling && now.Boot < k.holder.settled
	if k.holder.end != longAgo && now.Boot >= k.holder.end {
		k.holder.lapse(now.Boot)
	}
}

// Fill sets the lease's part of a view.
func (k *Keeper) Fill(v *view.View) {
	h := &k.holder
	v.Origin, v.Ended = int64(k.calendar.inForce()), k.calendar.ended
	v.Doubt = int64(k.calendar.inForce() - k.calendar.earliest())
	v.LeaseEnd, v.Slept, v.Syncing = 0, h.slept, h.settling
	if !h.settling {
		v.LeaseEnd = max(h.end, 0)
	}
}

// send delivers to this device without the network.
func (k *Keeper) send(to wire.Key, m Message) {
	if to != k.self {
		k.cfg.Host.Send(to, m)
		return
	}
	_ = k.Receive(k.now, to, m) // a refusal of our own message leaves nobody to tell
}

func (k *Keeper) upTo(d time.Duration) time.Duration {
	return time.Duration(k.rng.Int64N(int64(d) + 1))
}
