package replica

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/seal"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/view"
)

// A VoucherMessage is the payload of KindVoucher. One field is set.
type VoucherMessage struct {
	Seal    *seal.Report     `cbor:"1,keyasint,omitempty"`
	Lease   *lease.Message   `cbor:"2,keyasint,omitempty"`
	Secret  *secret.Message  `cbor:"3,keyasint,omitempty"`
	Receipt *receipt.Message `cbor:"4,keyasint,omitempty"`
	// Ahead answers a poll for a voucher set that the sender's log has left behind.
	Ahead   bool                `cbor:"5,keyasint,omitempty"`
	Reports *reports.Message    `cbor:"10,keyasint,omitempty"`
	Request *delegation.Request `cbor:"12,keyasint,omitempty"`
	Alert   *delegation.Alert   `cbor:"13,keyasint,omitempty"`
}

// Frame returns the message for a peer's Receive.
func (m VoucherMessage) Frame() []byte { return Frame(KindVoucher, wire.Encode(m)) }

// vouching joins seals, leases, the group secret, receipts and reports to the replica.
// Each is a pure machine in its own package, and starts once the log is held.
type vouching struct {
	r        *Replica
	keeper   *lease.Keeper
	ring     *secret.Ring
	receipts *receipt.Service
	book     *reports.Book
	board    *delegation.Board
	alerts   *delegation.Alerts
	// challenges holds what restored vouchers ask of the admins.
	challenges *challenge.Board
	seats      []*seat
	// around is nil until the first Survey.
	around *lease.Surroundings
	// Until then, anchors holds those of the roster ranked.
	anchors []wire.Key
	ranked  *roster.Roster

	// told is what the machines were last told of the ledger.
	told struct {
		head             wire.Hash
		roster           *roster.Roster
		barred, unlogged []wire.Key
		outdated         []wire.Key
		recovered, stuck bool
	}
	// removed holds the keys in the entries accepted since, and jumped says that some were skipped.
	removed   []wire.Key
	jumped    bool
	recovered bool // V6, for the voucher set at the head
	published view.View
	// alone is the set at the head while this device seals for it by itself, and sealed is what it last sealed.
	alone, sealed wire.Hash
	proof         proof
	// forks holds, by voucher, how its accepted log differs from this device's.
	forks    map[wire.Key]error
	odometer odometer
	seating  seating
}

func openVouching(r *Replica) error {
	r.v = &vouching{r: r, board: delegation.NewBoard(boardHost{r}), challenges: challenge.NewBoard(challengeHost{r}, r.cfg.Self), forks: map[wire.Key]error{}}
	r.v.alerts = delegation.NewAlerts(boardHost{r})
	if err := r.v.refresh(); err != nil {
		return err
	}
	return r.v.reviewSeats()
}

// refresh tells the machines of any change to the ledger. It comes before all
// their work, so that nothing is answered or granted in ignorance of an order.
func (v *vouching) refresh() error {
	l, told := v.r.ledger, &v.told
	if l.Empty() {
		return nil
	}
	v.noticeOvertaking()
	barred, unlogged, stuck := l.BarredKeys(), l.Unlogged(), l.NeedsUpgrade() != 0
	moved := told.head != l.Head().Hash || !slices.Equal(told.barred, barred)
	if !moved && slices.Equal(told.unlogged, unlogged) && told.recovered == v.recovered && told.stuck == stuck {
		return nil
	}
	facts := lease.Facts{
		Roster: l.Roster(), Frontier: lease.NewFrontier(v.r.position(), l.Head().Hash, unlogged),
		Barred: l.Barred, Recovered: v.recovered, Stuck: stuck, Seated: l.Seated(), Signed: l.Head().SignedAt(),
	}
	if v.keeper == nil {
		if err := v.start(facts); err != nil {
			return err
		}
	}
	if moved {
		v.ring.Update(v.r.now.Boot, l.Roster().Rotations())
		v.tellReceipts(told.barred, barred)
		v.book.Update(v.reportFacts())
	}
	v.keeper.Update(v.r.now, facts)
	told.head, told.barred, told.unlogged, told.recovered, told.stuck = l.Head().Hash, barred, unlogged, v.recovered, stuck
	return nil
}

func (v *vouching) start(facts lease.Facts) (err error) {
	if v.ring, err = v.openRing(); err != nil {
		return err
	}
	if v.book, err = v.openBook(); err != nil {
		return err
	}
	v.receipts = v.newReceipts()
	if v.keeper, err = v.openKeeper(facts); err == nil {
		v.alerts.Resume()
	}
	return err
}

func (v *vouching) receive(now clock.Time, from wire.Key, payload []byte) error {
	if len(payload) > MaxDirect {
		return fmt.Errorf("%w: a voucher's message holds at most %d bytes", wire.ErrOversized, MaxDirect)
	}
	m, err := wire.Decode[VoucherMessage](payload)
	if err != nil {
		return err
	}
	if err := v.refresh(); err != nil {
		return err
	}
	switch {
	case m.Reports != nil && v.book != nil:
		return v.receiveReports(from, *m.Reports)
	case !v.r.known(from):
		return fmt.Errorf("%w: a pass opens only the log and the reports", wire.ErrStranger)
	case m.Seal != nil:
		return v.receiveReport(from, m.Seal)
	case m.Ahead:
		v.r.pull(from)
	case v.keeper == nil || !v.member(from):
		return fmt.Errorf("%w: until its reseat is accepted, a new voucher may only sync and vote", wire.ErrStranger)
	case m.Lease != nil:
		v.noticeFork(from, m.Lease)
		return v.keeper.Receive(now, from, *m.Lease)
	case m.Secret != nil:
		v.ring.Receive(from, *m.Secret)
	case m.Receipt != nil:
		return v.receipts.Receive(now.Boot, from, *m.Receipt)
	case m.Request != nil:
		return v.board.Receive(now.Boot, from, *m.Request)
	case m.Alert != nil:
		return v.alerts.Receive(from, *m.Alert)
	default:
		return fmt.Errorf("%w: an empty voucher's message", wire.ErrMalformed)
	}
	return nil
}

func (v *vouching) member(key wire.Key) bool {
	_, ok := v.r.ledger.Roster().Member(key)
	return ok && !v.r.isBarred(key)
}

func (v *vouching) linkUp(now clock.Time, peer wire.Key) {
	if v.keeper == nil {
		return
	}
	v.keeper.LinkUp(peer)
	v.ring.LinkUp(peer)
	v.book.LinkUp(peer)
	v.board.LinkUp(peer)
	v.alerts.LinkUp(peer)
	v.challenges.LinkUp(now.Boot, peer)
	for _, s := range v.seats {
		s.voucher.LinkUp()
	}
}

// Survey reports a change in the device's surroundings. The replica keeps the slices.
func (r *Replica) Survey(now clock.Time, s lease.Surroundings) {
	r.begin(now)
	was := r.v.around
	r.v.anchors, r.v.ranked = nil, nil
	if r.v.around = &s; r.v.keeper != nil {
		r.v.keeper.Moved()
	}
	if was != nil && r.bearsOnFeed(was, &s) {
		r.reviewLinks()
	}
	r.v.soon()
	r.finish()
}

func (r *Replica) bearsOnFeed(was, is *lease.Surroundings) bool {
	if !slices.Equal(was.Silent, is.Silent) && !r.ledger.Roster().Authority().IsVoucher(r.self) {
		return true
	}
	return !slices.Equal(was.Above, is.Above) || r.soleFeed && !slices.Equal(was.Sources, is.Sources)
}

// surroundings returns the last survey. With none, it takes every voucher for a hub, and
// for sources its first anchor, those that it is linked to, and then a few more.
func (v *vouching) surroundings() lease.Surroundings {
	if v.around != nil {
		return *v.around
	}
	ros := v.r.ledger.Roster()
	s := lease.Surroundings{Hubs: ros.Authority().Vouchers}
	var spares []wire.Key
	if v.ranked != ros {
		v.ranked, v.anchors = ros, ros.Anchors(v.r.self)
	}
	for i, key := range v.anchors {
		if i == 0 || v.r.link(key) != nil {
			s.Sources = append(s.Sources, key)
		} else if i <= ros.Authority().M() {
			spares = append(spares, key)
		}
	}
	s.Sources = append(s.Sources, spares...)
	return s
}

// step returns when it should next be called.
func (v *vouching) step(now clock.Time) time.Duration {
	wake := v.stepSeats()
	if err := v.refresh(); err != nil {
		v.r.problem(err)
	}
	if v.keeper == nil {
		return wake
	}
	if !v.r.isBarred(v.r.self) {
		receipts, err := v.receipts.Step(now.Boot)
		if err != nil {
			v.r.problem(err)
		}
		wake = min(wake, receipts, v.ring.Step(now.Boot), v.stepReports(now), v.board.Step(now.Boot), v.alerts.Step(now.Boot))
	}
	wake = min(wake, v.stepOdometer(), v.keeper.Step(now), v.stepChallenge())
	var is view.View
	v.keeper.Fill(&is)
	wake = min(wake, v.r.stepBriefing(is.Syncing))
	v.r.fillBriefing(&is)
	if was := &v.published; is.LeaseEnd != was.LeaseEnd || is.Syncing != was.Syncing || is.Slept != was.Slept || is.Origin != was.Origin {
		v.r.republish()
	}
	return wake
}

func (v *vouching) fill(out *view.View) {
	if v.keeper == nil {
		out.Syncing = true
		return
	}
	v.keeper.Fill(out)
	v.r.fillBriefing(out)
	v.published = view.View{LeaseEnd: out.LeaseEnd, Syncing: out.Syncing, Slept: out.Slept, Origin: out.Origin}
	for _, h := range v.ring.Held() {
		out.Secrets = append(out.Secrets, view.Secret{Epoch: h.Epoch, Key: h.Secret})
	}
}

// soon has step run before the current call returns.
func (v *vouching) soon() { v.r.stepAt = v.r.now.Boot }

// VoucherWarnings says what needs a person about the lease, the group secret or sealing.
func (r *Replica) VoucherWarnings(now clock.Time) []string {
	if r.v.keeper == nil || !r.ledger.Roster().Has(r.self) || r.isBarred(r.self) {
		return nil
	}
	warnings := slices.Concat(r.Lease(now).Warnings(), r.v.unprovenWarnings(), r.v.sealWarnings(now))
	removed := func(key wire.Key) bool {
		_, gone := r.ledger.Roster().Removed(key)
		return gone
	}
	if warning, ok := r.v.ring.Warning(now.Boot, removed); ok {
		warnings = append(warnings, warning)
	}
	return warnings
}
