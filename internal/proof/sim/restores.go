package sim

import (
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// restoreVouchers backs some vouchers up, or restores them together. Each notices, so none counts as a fault, however many they are.
// They are restored only while some other member holds the accepted log, since no rule brings back what is on no disk.
func (w *world) restoreVouchers() {
	switch chosen := w.someVouchers(); {
	case w.chance(0.5):
		w.loseAnEntry()
	case !w.logSurvives() || w.chance(0.3):
		w.backUp(chosen)
	default:
		w.restore(chosen)
	}
}

func (w *world) someVouchers() []*node {
	return filter(w.nodes, func(n *node) bool { return n.mayVouch && n.honest() && w.chance(0.7) })
}

func (w *world) holdsTheLog(n *node) bool {
	return n.usable() && n.view.Position+1 == uint64(len(w.oracle.chain))
}

func (w *world) logSurvives() bool {
	return slices.ContainsFunc(w.members(), func(n *node) bool { return !n.mayVouch && w.holdsTheLog(n) })
}

// loseAnEntry restores vouchers from just before an entry, hides every device that still holds it, and has the admins go on.
func (w *world) loseAnEntry() {
	chosen, before := w.someVouchers(), len(w.oracle.chain)
	if len(chosen) > 1 && w.chance(0.5) {
		chosen = chosen[:1+w.rng.IntN(len(chosen)-1)]
	}
	liars := filter(w.nodes, func(n *node) bool { return !n.honest() })
	w.backUp(slices.Concat(chosen, liars))
	// As many vouchers as can miss the entry do so.
	a := w.oracle.head().roster.Authority()
	stale := some(w, w.nodes, func(n *node) bool { return a.IsSealer(n.key) && n.honest() && !slices.Contains(chosen, n) })
	w.net.split(stale[:min(len(stale), len(a.Sealers())-a.Q())], false)
	if !w.changeAtOneOf(chosen) || !w.waitFor(5*time.Second, func() bool { return len(w.oracle.chain) > before && w.logSurvives() }) {
		return
	}
	if w.wait(10 * w.Latency); !w.logSurvives() { // the vouchers may have sealed more meanwhile
		return
	}
	w.seen["entries lost in a restore"]++
	w.net.split(filter(w.nodes, func(n *node) bool { return !slices.Contains(chosen, n) && n.honest() && w.holdsTheLog(n) }), false)
	for _, n := range filter(liars, (*node).up) { // they hide the entry too
		w.crashOne(n)
		n.durable, n.claims = n.backup.Backup(), claims{contact: n.contact}
		for _, other := range filter(w.nodes, func(other *node) bool { return !slices.Contains(chosen, other) && w.holdsTheLog(other) }) {
			w.net.blocked[n.index][other.index], w.net.blocked[other.index][n.index] = true, true
		}
	}
	w.restore(chosen)
	w.wait(2*w.Pace + 10*w.Latency)
	w.changeAtOneOf(chosen)
	w.wait(w.span(10 * time.Second))
}

// changeAtOneOf has at least a quorum of admins sign a new change at one device, and reports whether any was up.
func (w *world) changeAtOneOf(devices []*node) bool {
	at := one(w, devices, (*node).usable)
	if at == nil {
		return false
	}
	admins, c := some(w, w.admins, func(a *admin) bool { return a.present() && a.serves(at) }), w.plainChange()
	for _, a := range admins[:min(len(admins), at.view.Roster.Authority().K+w.rng.IntN(w.Admins))] {
		a.run(at, func(s *signer.Session) {
			a.approveAll(s)
			a.want(s, signer.Proposal{Change: c})
		})
	}
	return true
}

func (w *world) backUp(vouchers []*node) {
	for _, n := range vouchers {
		n.backup = n.durable.Backup()
	}
	for _, a := range filter(w.admins, func(*admin) bool { return w.OldRecords }) {
		a.backup = a.Record.Clone()
	}
}

func (w *world) restore(vouchers []*node) {
	for _, n := range filter(vouchers, (*node).up) {
		w.crashOne(n)
		w.say("%s is restored (backup: %v)", n.name, n.backup != nil)
		w.seen["restored vouchers"]++
		n.durable, n.claims, n.wasRestored = &store.Memory{}, claims{contact: n.contact}, true
		if n.backup != nil {
			n.durable = n.backup.Backup()
		}
		n.durable.Write(replica.MarkRestored())
		n.durable.Sync()
	}
	share := pick(w.rng, 0, 0.3, 1, 1)
	for _, a := range filter(w.admins, func(a *admin) bool { return w.OldRecords && a.backup != nil && w.chance(share) }) {
		a.recover()
	}
}

// recover puts back an admin's old record, as `qmesh recover` leaves it. The admin may then sign twice, if that device lacks a vote which it forgets.
func (a *admin) recover() {
	w := a.w
	at := one(w, w.nodes, (*node).usable)
	if at == nil {
		return
	}
	w.say("%s's record is restored, and recovered at %s", a.name, at.name)
	w.seen["recovered records"]++
	l := w.read(at)
	a.Record, a.suspect, a.seenAdmins = a.backup.Clone(), a.suspect || !a.votesAreIn(l), 0
	a.Begin(l).MarkRecovered()
	a.keepCheckpoint(l)
}

// attend answers the challenges that a device holds, with the votes from before a sitting.
func (a *admin) attend(at *node) {
	w := a.w
	if !at.usable() {
		return
	}
	open := at.r.Challenges(at.clock(), a.key())
	if len(open) == 0 {
		return
	}
	l := w.read(at)
	s := a.Begin(l)
	a.keepCheckpoint(l)
	if lacked := s.Undelivered(); !lacked.Empty() {
		at.take(lacked.Encode())
	}
	answer := must(s.Testify(a.cheat).Sign(w.scope, a.Key, challenge.Nonces(open)))
	if at.r.Answer(at.clock(), answer) == nil {
		w.say("%s answers %v at %s (recovered: %v)", a.name, w.nameAll(lists.Map(open, func(c challenge.Challenge) wire.Key { return c.Voucher })), at.name, answer.Recovered)
		w.seen["attendances"]++
	}
	at.drain()
}

// A checkpoint is what a key's tool keeps of an accepted log.
type checkpoint struct {
	position uint64
	export   []byte
}

func (a *admin) keepCheckpoint(l *chain.Ledger) {
	if position := l.Head().Header.Position; a.w.Restores && position > a.checkpoint.position {
		a.checkpoint = checkpoint{position, l.Export(false).Accepted().Encode()}
	}
}

// returnCheckpoint hands a restored voucher the newer log that an admin has seen, as each command does.
// Here that is the last resort, once no member holds that log, so that it hides no fault in finding one that does.
func (a *admin) returnCheckpoint(at *node) {
	mayHold := func(n *node) bool { return !n.up() || n.view.Position >= a.checkpoint.position }
	if at.usable() && at.view.Restored && !slices.ContainsFunc(a.w.members(), mayHold) {
		a.w.say("%s hands %s its copy of the log", a.name, at.name)
		a.w.seen["checkpoints handed back"]++
		at.take(a.checkpoint.export)
	}
}

// followTheRunbook has every admin sit once at some member, if any voucher still waits for them.
func (w *world) followTheRunbook() {
	waiting := filter(w.members(), (*node).unproven)
	for _, n := range waiting {
		w.say("%s warns: %s", n.name, lazy(func() string { return strings.Join(n.r.VoucherWarnings(n.clock()), "; ") }))
	}
	if len(waiting) == 0 {
		return
	}
	// A cheat answers too, and rules nothing out. The limits say what one can do by lying, or by staying away.
	for _, a := range filter(w.admins, func(a *admin) bool { return a.present() || a.cheat && w.Restores }) {
		a.returnCheckpoint(waiting[0])
		if at := one(w, w.members(), (*node).usable); at != nil {
			a.attend(at)
		}
	}
	// A voucher that has only just learnt that it is one has seen no change saved since.
	saved := func(n *chain.Node) bool { return n.Saved && n.Roster != nil }
	idle := func(n *node) bool {
		return w.Restores && n.unproven() && !slices.ContainsFunc(n.ledger().Nodes(), saved)
	}
	if w.changeAtOneOf(filter(waiting, idle)) {
		w.wait(time.Second + 10*w.Latency)
	}
}

func (n *node) unproven() bool {
	return n.usable() && slices.Contains(n.r.Recovering(n.clock()), n.key)
}

// removeNewcomers is the runbook's last step, for restored vouchers that still cannot tell which entry they sealed.
// It removes the devices that no roll call can hear from: those that a waiting change adds, those that are destroyed, and liars that withhold their answers.
func (w *world) removeNewcomers() {
	for _, at := range filter(w.members(), func(n *node) bool { return w.Restores && n.unproven() }) {
		for _, n := range w.nodes {
			_, member := at.view.Roster.Member(n.key)
			if silent := member && (n.mute || n.destroyed) || !member && slices.Contains(w.plans.enrolled, n); !silent || at.view.IsBarred(n.key) {
				continue
			}
			n.stolen = true
			w.seen["silent devices removed after a restore"]++
			for _, a := range filter(w.admins, func(a *admin) bool { return a.present() && a.serves(at) }) {
				_ = a.sit(at, func(s *signer.Session) signer.Options {
					a.want(s, signer.Proposal{Change: roster.Change{Remove: []wire.Key{n.key}}})
					return signer.Options{}
				})
			}
		}
	}
}

// An excuse ends a run that has met a limit of the design.
type excuse string

// excuseALossToRemovedDevices ends a run that has forked, if every device that still held the lost entry is barred at a restored voucher.
// No roll call asks those.
func (w *world) excuseALossToRemovedDevices(position uint64) {
	if !w.Restores || position == 0 {
		return
	}
	holders := filter(w.nodes, func(n *node) bool {
		if !n.up() {
			return n.honest() && n.position >= position
		}
		return n.honest() && n.view.Position >= position && w.oracle.accepted(w.oracle.entries[n.view.Head])
	})
	removed := func(n *node) bool {
		return slices.ContainsFunc(w.nodes, func(voucher *node) bool { return voucher.wasRestored && voucher.up() && voucher.view.IsBarred(n.key) })
	}
	if len(holders) > 0 && lists.Every(holders, removed) {
		panic(excuse("only removed devices held an entry that restored vouchers had lost"))
	}
}

// lacksHistory reports whether a voucher lacks old entries. After restores, the next of them may be on no disk.
func (w *world) lacksHistory(voucher *node) bool {
	floor := voucher.ledger().Floor()
	holds := func(n *node) bool { _, held := n.ledger().Record(floor - 1); return held }
	return floor > 0 && (!w.Restores || slices.ContainsFunc(w.members(), holds))
}

// showsAsUntraced reports whether no member has the history that tells a change's fate, and each shows its effect or warns of it in `pending`.
// Only a person can say whether it is still wanted then.
func (w *world) showsAsUntraced(c *roster.Change) bool {
	id := c.ID()
	warns := func(note string) bool {
		return strings.HasPrefix(note, "WARNING") && strings.Contains(note, id.Short())
	}
	return w.Restores && !c.OnlyRemoves() && lists.Every(w.members(), func(n *node) bool {
		if !n.usable() || n.ledger().Fate(id, c.Base, n.view.Head) != chain.Unknown {
			return false
		}
		return n.view.Roster.Reflects(*c) || slices.ContainsFunc(signer.Survey(w.read(n)).Notes, warns)
	})
}

// seatsAWaitingVoucher reports whether an entry has made a voucher of a restored device, which now waits for the runbook in its turn.
func (w *world) seatsAWaitingVoucher(e *entry) bool {
	seated := lists.Without(e.roster.Authority().Vouchers, e.parent.roster.Authority().Vouchers)
	return w.Restores && slices.ContainsFunc(w.members(), func(n *node) bool { return slices.Contains(seated, n.key) && n.unproven() })
}
