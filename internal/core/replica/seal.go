package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/seal"
)

const (
	// stalled is how long a lock goes unsealed before the ledger takes it for admins' tools (A3).
	stalled = time.Second
	// overdueSeal is how long an entry goes unsealed before status mentions it.
	overdueSeal = 30 * time.Second
)

// A seat is this device's place in one voucher set. It is that voucher's seal.Log and seal.Host.
type seat struct {
	r       *Replica
	set     chain.VoucherSet
	voucher *seal.Voucher
	shown   *chain.Certificate // the last lock given to the ledger
}

func seatKey(set wire.Hash) string { return "seal/" + string(set[:]) }

// reviewSeats takes a seat in each set that names this device, and leaves the others.
func (v *vouching) reviewSeats() error {
	r := v.r
	sets := r.ledger.Sets()
	if r.isBarred(r.self) {
		sets = nil
	}
	v.seats = slices.DeleteFunc(v.seats, func(s *seat) bool {
		gone := !slices.ContainsFunc(sets, func(set chain.VoucherSet) bool { return set.ID == s.set.ID })
		if h := r.ledger.Head().Header; gone && h.IsAuthority() && h.Authority.Hash == s.set.ID {
			r.del(seatKey(s.set.ID)) // its successor is accepted, in this write or an earlier one
		}
		return gone
	})
	for _, set := range sets {
		if _, named := slices.BinarySearchFunc(set.Keys, r.self, wire.Key.Compare); named && v.seat(set.ID) == nil {
			s, err := openSeat(r, set)
			if err != nil {
				return err
			}
			v.seats = append(v.seats, s)
		}
	}
	return nil
}

func openSeat(r *Replica, set chain.VoucherSet) (*seat, error) {
	s := &seat{r: r, set: set}
	cfg := seal.Config{Scope: r.cfg.Scope, Self: r.cfg.Self, Set: set, Log: s, Host: s, Restored: r.v.mayLackVotes(), KeptVotes: r.restoration.keptVotes}
	var err error
	if cfg.Stored, err = r.Get(seatKey(set.ID)); err != nil {
		return nil, fmt.Errorf("reading the seal votes: %w", err)
	}
	if _, err := io.ReadFull(r.cfg.Rand, cfg.Nonce[:]); err != nil {
		return nil, fmt.Errorf("making a nonce: %w", err)
	}
	s.voucher, err = seal.Open(cfg)
	return s, err
}

// mayLackVotes reports whether the disk is an old one, and nothing since has shown that the device has caught up.
func (v *vouching) mayLackVotes() bool {
	return v.r.restoration.began && !v.recovered && (v.keeper == nil || v.keeper.Restored())
}

func (v *vouching) seat(set wire.Hash) *seat {
	if i := slices.IndexFunc(v.seats, func(s *seat) bool { return s.set.ID == set }); i >= 0 {
		return v.seats[i]
	}
	return nil
}

func (v *vouching) receiveReport(from wire.Key, report *seal.Report) error {
	if err := v.reviewSeats(); err != nil {
		return err
	}
	switch s := v.seat(report.Set); {
	case s != nil:
		return s.voucher.Receive(v.r.now.Boot, from, report)
	case report.Poll == nil:
	case report.Position < v.r.position():
		v.r.sendDirect(from, VoucherMessage{Ahead: true}.Frame())
	default:
		v.r.pull(from)
	}
	return nil
}

func (v *vouching) stepSeats() time.Duration {
	r, wake := v.r, Never
	if err := v.reviewSeats(); err != nil {
		r.problem(err)
	}
	proven := v.proven()
	for _, s := range v.seats {
		if proven {
			s.voucher.Endorse(v.pinned() != nil)
		}
		next, err := s.voucher.Step(r.now.Boot)
		if err = errors.Join(err, s.deliver()); err != nil && wire.Reason(err) != wire.ErrReplayed {
			r.problem(err)
		}
		wake = min(wake, next)
		if s.voucher.Recovered() && s.set.ID == r.ledger.Head().Vouchers().ID && !v.awaits(v.proof.floor) {
			v.recovered = true
		}
	}
	r.dropMark()
	return wake
}

// noticeOvertaking voids what a sole sealer has earned on its own word, if the log has left its set by an
// entry that it does not remember sealing. Then its disk is an old one, or the admins have reseated.
func (v *vouching) noticeOvertaking() {
	l := v.r.ledger
	set, a := l.Pin().Authority.Hash, l.Roster().Authority()
	left := v.alone != (wire.Hash{}) && v.alone != set
	if left && v.keeper != nil && v.sealed != set {
		v.keeper.Overtaken(v.r.now)
		v.recovered = false
		v.soon()
	}
	if v.alone = (wire.Hash{}); a.Q() == 1 && a.IsSealer(v.r.self) {
		v.alone = set
	}
}

// deliver hands the ledger a finished seal, or a lock that has got stuck.
func (s *seat) deliver() error {
	if c := s.voucher.Seal(); c != nil {
		s.r.v.sealed = c.Ballot.Target.Hash
		return s.r.absorb(s.r.self, chain.Bundle{Seals: []chain.Certificate{*c}})
	}
	if c := s.voucher.Lock(); c != nil && c != s.shown && s.voucher.Waiting(s.r.now.Boot) > stalled {
		s.shown = c
		return s.r.absorb(s.r.self, chain.Bundle{Locks: []chain.Certificate{*c}})
	}
	return nil
}

func (v *vouching) sealWarnings(now clock.Time) (warnings []string) {
	for _, s := range v.seats {
		if waited := s.voucher.Waiting(now.Boot); waited > overdueSeal {
			warnings = append(warnings, fmt.Sprintf("a saved change has waited %s to be sealed: %d of the %d vouchers must reach each other",
				waited.Round(time.Second), s.set.Q, len(s.set.Keys)))
		}
	}
	return warnings
}

func (s *seat) Head() (chain.Ref, chain.Round) {
	l := s.r.ledger
	if c := l.Seal(); c != nil && c.Ballot.Set == s.set.ID {
		return l.Head().Ref(), c.Ballot.Round
	}
	return l.Head().Ref(), chain.Round{}
}

// Extends leaves out entries that are only candidates, which the ledger would not seal.
func (s *seat) Extends(a, b chain.Ref) bool {
	n := s.r.ledger.Node(a.Hash)
	return n != nil && n.Saved && s.r.ledger.Extends(a, b)
}

func (s *seat) Ballots() (ballots []chain.Ballot) {
	l, pinned := s.r.ledger, s.r.v.pinned()
	for _, n := range l.Nodes() {
		if b, ok := l.Ballot(n); ok && b.Set == s.set.ID && l.MayEcho(n) && !rivals(l, n, pinned) {
			ballots = append(ballots, b)
		}
	}
	return ballots
}

func (s *seat) TopSlot() (top chain.Slot) {
	for _, n := range s.r.ledger.Nodes() {
		if n.Saved && !n.Void {
			top = n.Header.Slot
		}
	}
	return top
}

func (s *seat) Send(to []wire.Key, report seal.Report) {
	body := VoucherMessage{Seal: &report}.Frame()
	for _, key := range to {
		s.r.sendDirect(key, body)
	}
}

func (s *seat) Fetch(from wire.Key) { s.r.pull(from) }
func (s *seat) Duty() pace.Duty     { return s.r.v.surroundings().OnDuty() }
func (s *seat) Granting() bool      { return s.r.v.keeper != nil && s.r.v.keeper.Granting() }

func (s *seat) Save(record []byte) {
	s.r.put(seatKey(s.set.ID), record)
	s.r.afterSync(s.voucher.Synced)
}
