package sim

import (
	"slices"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/seal"
	"qmesh/internal/core/signer"
)

// restoreVouchers backs some vouchers up, or restores them together. Each notices, so none counts as a fault, however many they are.
// They are restored only while some other member holds the accepted log, since no rule brings back what is on no disk.
func (w *world) restoreVouchers() {
	chosen := filter(w.nodes, func(n *node) bool { return n.mayVouch && w.chance(0.7) })
	survives := false
	for _, n := range w.members() {
		survives = survives || !n.mayVouch && !n.stolen && n.usable() && n.view.Position+1 == uint64(len(w.oracle.chain))
	}
	backUp := !survives || w.chance(0.3)
	for _, n := range chosen {
		if backUp {
			n.backup = n.durable.Backup()
			continue
		}
		if !n.up() {
			continue
		}
		w.crashOne(n)
		w.say("%s is restored (backup: %v)", n.name, n.backup != nil)
		w.seen["restored vouchers"]++
		n.durable, n.claims = &store.Memory{}, claims{contact: n.contact}
		if n.backup != nil {
			n.durable = n.backup.Backup()
		}
		n.durable.Write(replica.MarkRestored())
		n.durable.Sync()
	}
}

// attend answers a restored voucher's challenge, with the votes from before a sitting.
// In other storms than those of restores, only a sole voucher or one of two may need that, and gets it in the calm.
func (a *admin) attend(at *node) {
	w := a.w
	if !at.usable() || !w.Restores && (w.net.stormy || len(at.view.Roster.Authority().Sealers()) > 2) {
		return
	}
	challenge, _ := at.r.Challenge()
	if challenge == (wire.Hash{}) {
		return
	}
	s := a.Begin(w.read(at))
	if s.Behind() {
		return
	}
	if lacked := s.Undelivered(); !lacked.Empty() {
		at.take(lacked.Encode())
	}
	attendance, _ := seal.Attend(w.scope, a.Key, challenge, s.OpenVotes()...)
	if at.up() && at.r.TakeAttendance(at.clock(), attendance) == nil {
		w.say("%s attends %s", a.name, at.name)
		w.seen["attendances"]++
		at.drain()
	}
}

// followTheRunbook has every admin sit at each voucher that still waits for them.
func (w *world) followTheRunbook() {
	for _, at := range w.members() {
		for _, a := range filter(w.admins, (*admin).present) {
			a.attend(at)
		}
	}
}

// removeNewcomers is the runbook's last step, for restored vouchers that still cannot tell which entry they sealed.
func (w *world) removeNewcomers() {
	waits := func(n *node) bool {
		return w.Restores && n.usable() && slices.Contains(n.r.Recovering(n.clock()), n.key)
	}
	for _, at := range filter(w.members(), waits) {
		for _, n := range w.plans.enrolled {
			if _, member := at.view.Roster.Member(n.key); member || at.view.IsBarred(n.key) {
				continue
			}
			n.stolen = true
			w.seen["newcomers removed after a restore"]++
			for _, a := range filter(w.admins, func(a *admin) bool { return a.present() && a.serves(at) }) {
				_ = a.sit(at, func(s *signer.Session) signer.Options {
					a.want(s, signer.Proposal{Change: roster.Change{Remove: []wire.Key{n.key}}})
					return signer.Options{}
				})
			}
		}
	}
}

// lacksHistory reports whether a voucher lacks old entries. After restores, the next of them may be on no disk.
func (w *world) lacksHistory(voucher *node) bool {
	floor := voucher.ledger().Floor()
	holds := func(n *node) bool { _, held := n.ledger().Record(floor - 1); return held }
	return floor > 0 && (!w.Restores || slices.ContainsFunc(w.members(), holds))
}
