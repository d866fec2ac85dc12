package seal

import (
	"fmt"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A Vote is one voucher's echo or commit.
type Vote struct {
	_      struct{} `cbor:",toarray"`
	Ballot chain.Ballot
	Sig    wire.Sig
}

// A Nonce ties the answers that a voucher hears to its present start (V6).
type Nonce [16]byte

// A Report is the only message between vouchers: where its sender stands. Any
// one makes up for all that were lost before it. The transport authenticates
// its sender, and may lose, delay or repeat it.
type Report struct {
	Set wire.Hash `cbor:"1,keyasint"`
	// Position is that of the sender's accepted head.
	Position uint64 `cbor:"2,keyasint,omitempty"`
	// Top is the round that the sender's next echo must exceed.
	Top chain.Round `cbor:"3,keyasint,omitzero"`
	// Locked is the round of the sender's lock or seal, whichever is higher.
	Locked chain.Round `cbor:"4,keyasint,omitzero"`
	Echo   *Vote       `cbor:"5,keyasint,omitempty"`
	Commit *Vote       `cbor:"6,keyasint,omitempty"`

	// Poll asks for a report in return.
	Poll *Nonce `cbor:"7,keyasint,omitempty"`
	// Answer repeats the nonce of a poll. Lock is then the sender's lock if that is
	// above the poller's, and Yours the poller's highest echo if it has lost that.
	// The panel also sends Lock unasked.
	Answer *Nonce             `cbor:"8,keyasint,omitempty"`
	Lock   *chain.Certificate `cbor:"9,keyasint,omitempty"`
	Yours  *Vote              `cbor:"10,keyasint,omitempty"`
	// Unsure marks the answer of a restored voucher that may have sealed an entry which it has yet to seal again.
	// It helps to make a quorum, and is no witness. An earlier release refuses it, which is as safe.
	Unsure bool `cbor:"11,keyasint,omitempty"`
}

// report describes what this voucher has on disk.
func (v *Voucher) report() Report {
	head, sealed := v.cfg.Log.Head()
	r := Report{Set: v.cfg.Set.ID, Position: head.Position, Top: v.durable.top(sealed), Locked: v.durable.locked(sealed)}
	if v.echo != nil && v.echo.Ballot.Target.Position > head.Position {
		r.Echo = v.echo
	}
	if v.commit != nil && v.commit.Ballot.Target.Position > head.Position {
		r.Commit = v.commit
	}
	return r
}

// Receive handles a report for this voucher's set. Call Step afterwards.
func (v *Voucher) Receive(now time.Duration, from wire.Key, r *Report) error {
	p := v.peers[from]
	if p == nil {
		return fmt.Errorf("%w: a seal vote from %s, which is not in the voucher set", wire.ErrStranger, from.Short())
	}
	if err := v.adopt(r); err != nil {
		return err
	}
	if r.Unsure && v.recovery.proof > 0 {
		return nil
	}
	p.top = later(p.top, r.Top)
	v.stall.retrying = v.stall.retrying || r.Top.Retry > 0 && above(r.Top, v.stall.top)
	if r.Answer != nil && *r.Answer == v.cfg.Nonce && (!p.heard || r.Position < p.position) {
		p.heard, p.position = true, r.Position
	}
	if r.Answer != nil || v.stall.awaits(r) {
		v.stall.heard(now, from)
	}
	if r.Echo != nil && (p.echo == nil || above(r.Echo.Ballot.Round, p.echo.Ballot.Round)) {
		p.echo = r.Echo
	}
	v.count(from, chain.Echo, r.Echo)
	v.count(from, chain.Commit, r.Commit)
	if r.Poll != nil && v.recovery.proof == 0 { // an old disk is no witness
		v.answer(from, p, r)
	}
	// Entries and seals normally come by gossip. A poll means that this is taking too long.
	if (r.Poll != nil || r.Answer != nil) && v.lacks(r) {
		v.cfg.Host.Fetch(from)
	}
	return nil
}

// adopt takes a higher lock from a report, and any echo of this voucher's that it has forgotten (V6).
func (v *Voucher) adopt(r *Report) error {
	_, sealed := v.cfg.Log.Head()
	if r.Lock != nil && above(r.Lock.Ballot.Round, v.state.locked(sealed)) {
		if r.Lock.Phase != chain.Echo {
			return fmt.Errorf("%w: a lock that is not made of echoes", wire.ErrMalformed)
		}
		if err := v.cfg.Set.Verify(v.cfg.Scope, *r.Lock); err != nil {
			return err
		}
		v.lock(r.Lock)
	}
	if y := r.Yours; y != nil && y.Ballot.Set == v.cfg.Set.ID && above(y.Ballot.Round, v.state.locked(sealed)) && !v.state.covers(y.Ballot) {
		if !v.cfg.Scope.Verify(wire.Claim{Key: v.self, Message: y.Ballot.Message(v.cfg.Scope, chain.Echo), Sig: y.Sig}) {
			return fmt.Errorf("%w: an echo said to be this voucher's", wire.ErrForged)
		}
		v.state.addEcho(y.Ballot)
		v.dirty = true
	}
	return nil
}

func (v *Voucher) answer(to wire.Key, p *peer, poll *Report) {
	r := v.report()
	r.Answer, r.Unsure = poll.Poll, v.recovery.unsure
	// A poller that is behind will fetch the seal. Its lock would be a quorum's signatures again, from everyone asked.
	_, sealed := v.cfg.Log.Head()
	needless := poll.Position < r.Position && r.Locked == sealed
	if lock := v.durable.Lock; lock != nil && lock.Ballot.Round == r.Locked && above(r.Locked, poll.Locked) && !needless {
		r.Lock = lock
	}
	if p.echo != nil && above(p.echo.Ballot.Round, poll.Top) {
		r.Yours = p.echo
	}
	// Ask in return, rather than at the next retry. In a freeze there may be none: a
	// voucher has nothing to vote on until it learns of the lock.
	if poll.Answer == nil && (!v.recovery.done && !p.heard || above(poll.Locked, r.Locked)) {
		r.Poll = &v.cfg.Nonce
	}
	v.cfg.Host.Send([]wire.Key{to}, r)
}

// lacks reports whether r's sender holds a seal or an entry that this voucher needs.
func (v *Voucher) lacks(r *Report) bool {
	head, _ := v.cfg.Log.Head()
	unknown := func(vote *Vote) bool {
		return vote != nil && vote.Ballot.Target.Position > head.Position && !v.cfg.Log.Extends(vote.Ballot.Target, head)
	}
	return r.Position > head.Position || unknown(r.Echo) || unknown(r.Commit)
}
