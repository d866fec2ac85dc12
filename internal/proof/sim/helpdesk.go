package sim

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/signer"
)

// A thief holds the helpdesk's key. It asks for what is out of scope too, spends uses again, and shows each agent what it likes.
// The staff's devices are members that never run.
const delegatedUses, staffDevices = 8, 6

func staffDevice(i int, tag string) roster.Member {
	return chaintest.Device{Name: fmt.Sprint(tag, i), Networks: []string{"site-1"}, Tags: []string{tag}}.Member(0)
}

func grant() roster.Change {
	c := chaintest.Delegate(delegatedUses, time.Unix(1e9, 0).Add(24*time.Hour))
	c.Delegate.Networks, c.Delegate.Tags = []string{"site-1"}, []string{"staff", "nurse"} // the admins give suspectTag to every device
	return c
}

func (w *world) delegate() {
	c := grant()
	for i := range staffDevices {
		c.Add = append(c.Add, staffDevice(i, "staff"))
	}
	w.moveFor(c)
	w.rally()
	w.wait(time.Second + 10*w.Latency)
}

func (w *world) redelegate() {
	narrow := grant()
	narrow.Delegate.RemoveOnly = true
	w.moveFor(pick(w.rng, grant(), narrow, roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}}))
}

func (w *world) moveFor(c roster.Change) {
	if a, at := w.anyAdmin(); a != nil {
		a.run(at, func(s *signer.Session) { a.want(s, signer.Proposal{Change: c}) })
	}
}

func (w *world) chore() (c roster.Change, inScope bool) {
	key, next := staffDevice(w.rng.IntN(staffDevices), "staff").Key, staffDevices+len(w.plans.requests)
	inScope = w.chance(0.8)
	tag := "staff"
	if !inScope {
		key, tag = w.nodes[w.Vouchers].key, "records"
	}
	return pick(w.rng,
		roster.Change{Add: []roster.Member{staffDevice(next, tag)}},
		roster.Change{Edit: []roster.MemberEdit{{Key: key, Tag: []string{"nurse"}}}},
		roster.Change{Remove: []wire.Key{key}, Secret: &secret.Envelope{Commitment: secret.Secret{byte(next)}.Commitment()}},
	), inScope
}

func (w *world) request() {
	at := one(w, w.nodes, (*node).usable)
	if at == nil {
		return
	}
	c, inScope := w.chore()
	r := at.view.Roster
	c.Base, c.Seen = at.view.Position, r.Revision()
	c = chaintest.Warrant(r, c, w.rng.IntN(delegatedUses+1), time.Unix(1e9, 0).Add(w.now))
	if !inScope || c.Uses().End > delegatedUses {
		w.plans.unwanted = append(w.plans.unwanted, c.ID())
	}
	w.say("the helpdesk asks for %s at %s", c.ID().Short(), at.name)
	w.plans.requests = append(w.plans.requests, delegation.Request{Change: &c, Tally: chain.Tally{Change: c.ID()}})
}

func (w *world) runAgents() {
	for _, a := range some(w, w.admins, (*admin).present) {
		if at := a.desk(); at != nil && a.serves(at) && w.chance(0.8) {
			a.asked = some(w, w.plans.requests, func(delegation.Request) bool { return w.chance(0.7) })
			_ = a.sit(at, func(*signer.Session) signer.Options { return signer.Options{Unattended: true} })
			a.asked = nil
		}
	}
}

// answered checks the approvals that an agent has given on a ledger, and passes them on.
func (a *admin) answered(l *chain.Ledger, answers []signer.Answer) {
	w := a.w
	for _, answer := range filter(answers, func(answer signer.Answer) bool { return answer.Refusal == nil }) {
		id, uses := answer.Tally.Change, answer.Change.Uses()
		if g, ok := l.Roster().Delegation(chaintest.Helpdesk.Public()); !ok || g.ID != uses.Delegation || slices.Contains(w.plans.unwanted, id) {
			w.fail(Delegated, "%s approves %s, which no delegation allows", a.name, id.Short())
		} else if g.RemoveOnly && len(answer.Change.Add)+len(answer.Change.Edit) > 0 {
			w.fail(Delegated, "%s approves %s, though the delegate may only remove", a.name, id.Short())
		}
		for i, r := range w.plans.requests {
			if _, approved := r.Tally.By(a.key()); r.Tally.Change == id {
				w.plans.requests[i].Tally = r.Tally.With(answer.Tally)
			} else if approved && r.Change.Uses().Overlaps(uses) {
				w.fail(Delegated, "%s approves %s and %s, which share a use", a.name, id.Short(), r.Tally.Change.Short())
			}
		}
		w.say("%s's agent approves %s", a.name, id.Short())
		a.wanted = append(a.wanted, id)
	}
}
