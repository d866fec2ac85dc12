package sim

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

// Unattended promises that where every admin has an agent, what a quorum has approved lands with no further command,
// a change of admins is finished, and the former quorum is closed.
const Unattended Promise = "unattended"

const (
	// agentsEvery is the mean time between an agent's rounds.
	agentsEvery = time.Second
	// agentsLimit is how long the agents of a healed organisation get to finish.
	agentsLimit = 2 * time.Minute
)

// An agent casts its admin's votes by itself, on its own timer, and so races the other agents and the commands.
type agent struct {
	*admin
	at   *node
	pace signer.Pace
	// An agent that is down comes back at downUntil. If its owner is phoneOnly, the key stays sparing meanwhile.
	downUntil time.Duration
	phoneOnly bool
	// held is why its last round cast no vote, if the rules refused one.
	held error
	// idle holds what the last round saw, if that round found nothing to do.
	idle *agentsView
}

// An agentsView changes whenever another round could do more than the last.
type agentsView struct {
	device replica.Fingerprint
	rounds int
	level  bool
}

func (w *world) startAgents() {
	for _, a := range filter(w.admins, func(a *admin) bool { return w.Agents > 0 && !a.cheat && w.chance(w.Agents) }) {
		g := &agent{admin: a, at: a.home, phoneOnly: w.chance(0.5)}
		a.Sparing, w.agents = true, append(w.agents, g)
		w.say("%s has an agent at %s", a.name, g.at.name)
		w.after(w.upTo(agentsEvery), g.tick)
	}
}

func (g *agent) tick() {
	w := g.w
	if g.gone {
		return
	}
	w.after(agentsEvery/2+w.upTo(agentsEvery), g.tick)
	if w.net.stormy && w.chance(0.02) {
		g.downUntil, g.pace = w.now+w.span(time.Minute), signer.Pace{}
	}
	down := w.net.stormy && w.now < g.downUntil
	if g.Sparing = !down || g.phoneOnly; down {
		return
	}
	if members := w.members(); !w.net.stormy && len(members) > 0 && !slices.Contains(members, g.at) {
		g.at = pick(w.rng, members...) // its owner has moved it
	}
	if g.at.usable() && g.serves(g.at) {
		g.work()
	}
}

func (g *agent) view() agentsView {
	return agentsView{g.at.r.Fingerprint(), g.rounds, g.w.everySiteIsLevel(g.at)}
}

func (g *agent) work() {
	if g.attend(g.at); g.idle != nil && *g.idle == g.view() {
		return
	}
	result := g.round(g.at, func(s *signer.Session) signer.Options {
		o := g.pace.Options(s.Head.Header.Position)
		if !g.w.everySiteIsLevel(g.at) {
			return o
		}
		if item, due := s.Closing(); due {
			g.w.say("%s's agent approves the closing %.4s", g.name, item.ID)
			g.w.seen["closings that agents approved"]++
			g.accept(s, item)
			o.FollowOnly = false
		}
		return o
	})
	g.pace.Note(result)
	g.held = result.Held
	g.w.seen["agents' votes"] += len(result.Bundle.Records)
	if g.idle = nil; result.Bundle.Empty() && !result.Proposed && g.at.usable() {
		g.idle = new(g.view())
	}
}

// everySiteIsLevel is the roll call for a closing: a former quorum is open, every device holds the same log, and none has a removal to log.
func (w *world) everySiteIsLevel(at *node) bool {
	if len(at.ledger().Judges().Open) == 1 {
		return false
	}
	return lists.Every(w.nodes, func(n *node) bool {
		_, member := at.view.Roster.Member(n.key)
		level := n.usable() && n.view.Head == at.view.Head && len(n.ledger().Unlogged()) == 0
		return !member || level && !n.unproven() && w.net.open(at, n)
	})
}

// leaveItToAgents checks Unattended, unless tooFewCanDeny or a change completesARemoval.
func (d *debate) leaveItToAgents() {
	if len(d.agents) < len(d.admins) {
		return
	}
	var goals []string
	done := func() bool {
		at := d.settle()
		goals = d.goals(at)
		queued := slices.ContainsFunc(signer.Survey(at.ledger()).Waiting, func(item signer.Item) bool { return !item.Change().Close })
		return len(goals) == 0 && (queued || d.closingIsDisputed() || !d.everySiteIsLevel(at))
	}
	for start := d.now; !done(); d.wait(agentsEvery) {
		if d.now > start+15*agentsEvery && (d.tooFewCanDeny(goals) || d.completesARemoval()) {
			d.seen["landings that agents left to people"]++
			return
		}
		if d.now > start+agentsLimit {
			d.fail(Unattended, "the agents have not finished %v, or not closed a former quorum", goals)
		}
	}
	d.seen["landings by agents alone"]++
}

func (d *debate) closingIsDisputed() bool {
	return slices.ContainsFunc(d.wishes, func(x *wish) bool { return x.Close && slices.Contains(slices.Collect(maps.Values(x.answers)), false) })
}

// tooFewCanDeny reports, from who signed what, whether A4 keeps any opener from passing the changes that are not among some goals.
// That happens when several admins proposed one in a partition, or the admins have changed since. People must then decide it.
func (d *debate) tooFewCanDeny(goals []string) bool {
	head := d.oracle.head()
	a, voters, noticers := head.roster.Authority(), map[wire.Hash][]wire.Key{}, map[wire.Hash][]wire.Key{}
	able := safety.AdminKeys(a)
	for _, e := range filter(d.oracle.order, func(e *entry) bool { return safety.Above(e.Header.Slot, head.Header.Slot) }) {
		for i, id := range e.IDs {
			if d.oracle.logged(id) || slices.Contains(goals, signer.ID(&e.Changes[i]).Short()) {
				continue
			}
			noticers[id] = append(noticers[id], e.noticers...)
			if voters[id] = append(voters[id], e.voters...); e.Header.Admins != head.AdminsEntry() {
				able = lists.Without(able, e.voters)
			}
		}
	}
	tooFew := func(id wire.Hash) bool { // a change with only notices needs no denials, though a notice is never denied
		return len(voters[id]) > 0 && len(lists.Without(able, slices.Concat(voters[id], noticers[id]))) <= len(a.Admins)-a.K
	}
	return len(able) < a.K || slices.ContainsFunc(slices.Collect(maps.Keys(voters)), tooFew)
}

// completesARemoval reports whether a lower quorum would cut a device off, which a key signs only once its owner has been shown that.
func (d *debate) completesARemoval() bool {
	return slices.ContainsFunc(d.agents, func(g *agent) bool { return wire.Reason(g.held) == signer.ErrUnforeseen })
}
