package replica

import (
	"fmt"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A Pass is one admin's word that a device which awaits admission is its desk. A member
// syncs the log with such a device, as the admin could by file, and gives it nothing else.
type Pass struct {
	_     struct{} `cbor:",toarray"`
	Admin wire.Key
	Sig   wire.Sig
}

func passMessage(scope wire.Scope, device wire.Key) []byte {
	return wire.Message(scope, "pass/1", device)
}

// SignPass makes the pass for a device.
func SignPass(scope wire.Scope, admin wire.Signer, device wire.Key) (Pass, error) {
	sig, err := admin.Sign(passMessage(scope, device))
	return Pass{Admin: admin.Public(), Sig: sig}, err
}

// Present has this device show a pass on all its links, now and later.
func (r *Replica) Present(now clock.Time, pass Pass) {
	r.begin(now)
	defer r.finish()
	r.pass = &pass
	for _, l := range r.links {
		l.asked = false // a pull under a dead pass is never answered
		r.showPass(l)
	}
}

func (r *Replica) showPass(l *link) {
	if r.pass != nil && !r.known(r.self) {
		r.send(l.peer, Frame(KindPass, wire.Encode(r.pass)))
	}
}

// Welcome reports whether a neighbour has synced with this device at since or later, and nothing that it has offered is still to come.
// Members do not say when a pass stops counting, so only a fresh answer shows that it does. Poll it, with since the time of the first call.
func (r *Replica) Welcome(now clock.Time, since time.Duration) bool {
	r.begin(now)
	defer r.finish()
	for _, l := range r.links {
		switch {
		case !l.member:
		case l.answeredAt >= since && !r.ahead(l):
			return true
		case l.sentAt < since:
			r.ask(l, directBudget)
		}
	}
	return false
}

// HasPass reports whether Present has been called.
func (r *Replica) HasPass() bool { return r.pass != nil }

func (r *Replica) receivePass(from wire.Key, pass Pass) error {
	l := r.link(from)
	switch {
	case l == nil || l.member:
		return wire.ErrReplayed
	case !r.ledger.Roster().Authority().IsAdmin(pass.Admin):
		return fmt.Errorf("%w: %s cannot sign a pass", chain.ErrNotAdmin, pass.Admin.Short())
	case !r.cfg.Scope.Verify(wire.Claim{Key: pass.Admin, Message: passMessage(r.cfg.Scope, from), Sig: pass.Sig}):
		return fmt.Errorf("%w: a pass", wire.ErrForged)
	}
	l.sponsor = pass.Admin
	r.reviewLinks()
	return nil
}

// syncs reports whether a peer may have the log and add to it: one that is
// known, or whose pass is from an admin who is still in office.
func (r *Replica) syncs(peer wire.Key) bool {
	if r.known(peer) {
		return true
	}
	l := r.link(peer)
	return l != nil && !r.isBarred(peer) && r.ledger.Roster().Authority().IsAdmin(l.sponsor)
}
