package sim

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

// Lands promises that a change which a quorum has approved lands, once any quorum of honest admins do what the tool prints.
const Lands Promise = "lands"

// mostCommands is how many commands each of them may have to run, for as long as the admins stay the same.
const mostCommands = 4

// drawLanding returns a scenario in which only the admins and partitions make trouble.
func drawLanding(rng *rand.Rand) scenario {
	admins := pick(rng, 3, 4, 5, 5, 9, 9)
	return scenario{
		shape:   shape{Admins: admins, Vouchers: pick(rng, 1, 1, 2, 4), Lease: roster.DefaultLease, Format: roster.MergeFormat},
		Latency: pick(rng, time.Millisecond, 20*time.Millisecond), Acts: admins + rng.IntN(4*admins), Pace: pick(rng, 100*time.Millisecond, time.Second),
		Partitions: rng.IntN(3) > 0, Removals: rng.IntN(2) > 0, AdminChanges: rng.IntN(2) > 0, Rejections: true, WrongClocks: rng.IntN(4) == 0, Landing: true,
	}
}

// A wish is a change, with what the people behind the keys have said of it.
type wish struct {
	roster.Change
	id      string
	answers map[*admin]bool
}

// A debate is a run in which honest admins cross, approve, reject, withdraw and stay away.
type debate struct {
	*world
	wishes []*wish
	// told holds the changes that one admin's own tool has said are in the way. That admin tells the others.
	told []string
}

func (w *world) debate() {
	d := &debate{world: w}
	w.wait(10 * w.Latency)
	k := w.oracle.head().roster.Authority().K
	away := some(w, w.admins[:w.Admins], (*admin).present)[:w.rng.IntN(w.Admins-k+1)]
	for left := w.Acts; left > 0 || len(d.due()) == 0 && left > -2*w.Admins; left-- { // most end with something to land
		if w.Partitions && w.chance(0.2) {
			w.partition()
		}
		if a, at := w.anyAdmin(); a != nil && !slices.Contains(away, a) {
			a.run(at, func(s *signer.Session) { d.speak(a, s) })
		}
		w.wait(w.span(w.Pace))
	}
	w.say("the debate ends")
	w.net.heal()
	d.leaveItToAgents()
	d.land()
	w.oracle.checkLog(true)
}

// run is sit, with no options.
func (a *admin) run(at *node, decide func(*signer.Session)) {
	_ = a.sit(at, func(s *signer.Session) signer.Options {
		decide(s)
		return signer.Options{}
	})
}

// speak has an admin propose something, answer what waits, or think again.
func (d *debate) speak(a *admin, s *signer.Session) {
	var open, approved []signer.Item
	for _, item := range filter(s.Survey().Waiting, func(item signer.Item) bool { return item.Stage != signer.Saved && !item.Change().Seat }) {
		if yes, answered := d.wish(item).answers[a]; !answered {
			open = append(open, item)
		} else if yes {
			approved = append(approved, item)
		}
	}
	switch choice := d.rng.IntN(20); {
	case choice < 3 || len(open)+len(approved) == 0:
		if item, err := s.Prepare(d.proposal(s.Roster())); err == nil {
			d.answer(a, s, true, item)
		}
	case choice < 6 && len(open) > 0:
		d.answer(a, s, false, pick(d.rng, open...))
	case choice < 8 && len(approved) > 0:
		d.answer(a, s, choice == 7, pick(d.rng, approved...))
	case choice < 14 && len(open) > 0:
		d.answer(a, s, true, pick(d.rng, open...))
	default:
		d.answer(a, s, true, open...)
	}
}

func (d *debate) proposal(r *roster.Roster) signer.Proposal {
	if victim := d.victim(); victim != nil && d.Removals && d.chance(0.25) {
		victim.stolen = true
		return signer.Proposal{Change: roster.Change{Remove: []wire.Key{victim.key}}}
	}
	return signer.Proposal{Change: d.someChange(r)}
}

func (d *debate) wish(item signer.Item) *wish {
	if i := slices.IndexFunc(d.wishes, func(x *wish) bool { return x.id == item.ID }); i >= 0 {
		return d.wishes[i]
	}
	d.wishes = append(d.wishes, &wish{item.Change(), item.ID, map[*admin]bool{}})
	return d.wishes[len(d.wishes)-1]
}

// answer is `qmesh approve ID...` or `qmesh reject ID...`.
func (d *debate) answer(a *admin, s *signer.Session, yes bool, items ...signer.Item) {
	for _, item := range items {
		d.say("%s answers %v to %.4s: %s", a.name, yes, item.ID, item.Summary)
		switch {
		case yes && !item.Outvoted():
			d.wish(item).answers[a] = true
		case !yes && !item.Settled(): // the command refuses the rest
			d.wish(item).answers[a] = false
			s.Reject(item)
		}
	}
	if yes {
		a.accept(s, items...)
	}
}

// due returns the changes that have not landed, though a quorum of today's admins have signed for them and stand by that.
// It asks no ledger.
func (d *debate) due() []*wish {
	o := &d.oracle
	now := o.head().roster
	return filter(d.wishes, func(x *wish) bool {
		signers, landed := o.approvers[x.ID()], o.logged(x.ID())
		if x.OnlyRemoves() {
			signers, landed = o.condemned[x.Remove[0]], safety.Removed(now, x.Remove...)
		}
		stands := func(a *admin) bool {
			return x.answers[a] && slices.Contains(signers, a.key()) && now.Authority().IsAdmin(a.key())
		}
		return !landed && len(filter(d.admins, stands)) >= d.quorumSince(x.Base)
	})
}

// quorumSince returns the highest quorum from a position on. An approval counts in no smaller one than its admin knew.
func (d *debate) quorumSince(position uint64) (k int) {
	for _, e := range d.oracle.chain[position:] {
		k = max(k, e.roster.Authority().K)
	}
	return k
}

// land has a quorum or more take turns at what the tool prints, until nothing that is approved waits.
func (d *debate) land() {
	turns, spare := some(d.world, d.admins, (*admin).present), d.rng.IntN(2)*d.rng.IntN(d.Admins)
	verdict, goAhead := d.chance(0.5), d.chance(0.5)
	commands, most := map[opinion]int{}, 0
	for {
		at := d.settle()
		goals := d.goals(at)
		if len(goals) == 0 && !d.awaitsItsSigners() {
			d.seen[fmt.Sprintf("landings in %d commands each", most)]++
			return
		}
		head := d.oracle.head()
		serving := filter(turns, func(a *admin) bool { return head.roster.Authority().IsAdmin(a.key()) })
		present := serving[:min(len(serving), head.roster.Authority().K+spare)]
		ran := func(a *admin) opinion { return opinion{a.key(), head.AdminsEntry().Hash} }
		a := slices.MinFunc(present, func(a, b *admin) int { return commands[ran(a)] - commands[ran(b)] })
		if commands[ran(a)]++; commands[ran(a)] > mostCommands {
			d.fail(Lands, "%d admins have each run %d commands, and %v still wait", len(present), mostCommands, goals)
		}
		most = max(most, commands[ran(a)])
		a.run(at, func(s *signer.Session) {
			d.follow(a, s, goals, verdict, func(o signer.Obstacle) bool {
				here := filter(present, func(a *admin) bool { return slices.Contains(o.Deniers, a.name) })
				return goAhead && o.Denials > 0 && len(here) >= o.Denials
			})
		})
	}
}

// awaitsItsSigners reports whether a saved change is owed, and the log has not passed its slot. If it was saved at a removed
// device, no member can list it, and only its signers' next commands bring it.
func (d *debate) awaitsItsSigners() bool {
	e, _ := d.oracle.owed()
	return e != nil && safety.Above(e.Header.Slot, d.oracle.head().Header.Slot)
}

// settle waits until the vouchers have sealed what they can and the members hold the same, and returns one of those.
func (d *debate) settle() *node {
	same := func() bool {
		if !d.quiet() {
			return false
		}
		members := d.members()
		first := queueAt(members[0])
		return !slices.ContainsFunc(members[1:], func(n *node) bool { return !maps.Equal(queueAt(n), first) })
	}
	if d.wait(6 * d.Latency); !d.waitFor(sealLimit, same) {
		for _, n := range d.members() {
			for _, e := range n.ledger().Nodes() {
				d.say("%s holds %s, backed by %v", n.name, d.oracle.entries[e.Hash].name, d.nameAll(e.Backers()))
			}
		}
		d.fail(Recovers, "the members do not come to hold the same")
	}
	return pick(d.rng, d.members()...)
}

// queueAt counts the serving backers of each entry, change and removal that waits at a device, with -1 for what is decided. It also gives each admin's last word.
func queueAt(n *node) map[[32]byte]int {
	l, counts := n.ledger(), map[[32]byte]int{}
	for _, e := range l.Nodes() {
		if counts[e.Hash] = len(filter(e.Backers(), l.Roster().Authority().IsAdmin)); e.Quorate() {
			counts[e.Hash] = e.Needs()
		}
		for _, id := range e.IDs {
			t, decided := l.Tally(id)
			if counts[id] = len(t.Approvals); decided {
				counts[id] = -1
			}
		}
	}
	for _, r := range l.Removals() {
		if counts[r.Key] = len(r.Signers); l.Barred(r.Key) {
			counts[r.Key] = -1
		}
	}
	for _, word := range l.Withdrawals() {
		counts[word.Admin] = max(counts[word.Admin], int(word.Serial))
	}
	maps.DeleteFunc(counts, func(_ [32]byte, count int) bool { return count == 0 })
	return counts
}

// goals returns the ids of what is due or was saved, and of all else that a device calls decided or that finishes a change of admins.
// If the admins have changed since a change was saved, the tool asks for its approval again.
func (d *debate) goals(at *node) (ids []string) {
	for _, item := range signer.Survey(at.ledger()).Waiting {
		if c := item.Change(); item.Settled() || c.Seat || d.oracle.wasSaved(append(slices.Clip(c.Revives), c.ID())...) {
			ids = append(ids, item.ID)
		}
	}
	for _, x := range filter(d.due(), func(x *wish) bool { return !slices.Contains(ids, x.id) }) {
		ids = append(ids, x.id)
	}
	return ids
}

// follow runs the one command that `qmesh pending` prints for some goals. That gives the
// verdict on each obstacle that the admins do not mean to pass, or else approves the goals.
func (d *debate) follow(a *admin, s *signer.Session, goals []string, verdict bool, passes func(signer.Obstacle) bool) {
	sit := s.Survey()
	if len(goals) == 0 { // the admin who completed it tells them
		_, id := d.oracle.owed()
		d.plans.provedSaved = append(d.plans.provedSaved, id)
	}
	a.relent(s)
	a.vouch(s, signer.Doubted(sit.Doubts))
	if blocked, ok := errors.AsType[*safety.InTheWay](s.Refusal()); ok && !slices.Contains(d.told, blocked.ID) {
		d.told = append(d.told, blocked.ID)
	}
	sit = s.Survey()
	items := filter(sit.Waiting, func(item signer.Item) bool { return slices.Contains(goals, item.ID) })
	named := filter(d.told, func(id string) bool {
		return slices.ContainsFunc(sit.Waiting, func(item signer.Item) bool { return item.ID == id && !item.Settled() })
	})
	for _, item := range items {
		d.say("%s reads of %.4s: %v", a.name, item.ID, item.Notes)
		for _, o := range filter(item.WaitsFor, func(o signer.Obstacle) bool { return !passes(o) && !slices.Contains(named, o.ID) }) {
			named = append(named, o.ID)
		}
	}
	obstacles := filter(slices.Concat(sit.Waiting, sit.Abandoned), func(item signer.Item) bool { return slices.Contains(named, item.ID) })
	if len(obstacles) < len(named) {
		d.fail(Lands, "the advice names one of %v, which no command knows", named)
	}
	for _, item := range obstacles {
		d.answer(a, s, verdict || slices.Contains(d.plans.provedSaved, item.Hash()), item)
	}
	if len(obstacles) == 0 {
		d.answer(a, s, true, items...)
	}
}
