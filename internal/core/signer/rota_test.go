package signer_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

var (
	rotaMonths  = flag.Int("rota-months", 0, "how many months TestMonthsOnARota plays")
	rotaSeed    = flag.Uint64("rota-seed", 0, "the first month's seed")
	rotaPresent = flag.Int("rota-present", 6, "how many of the nine admins answer on a day")
	rotaAgents  = flag.Int("rota-agents", 9, "how many admins have an agent")
	rotaDaily   = flag.Int("rota-daily", 20, "proposals a day")
)

const (
	// answerTime is the mean time in which an admin who is there answers a notice.
	answerTime = 2 * time.Hour
	// agentUptime is the share of days on which an agent is up. Its owner can answer only then, as from a phone.
	agentUptime = 0.9
)

var nineAdmins = []int{1, 2, 3, 4, 5, 6, 7, 8, 9}

// A plea is a proposal, with what the admins have said of it.
type plea struct {
	id      string
	removal bool
	done    func() bool
	// Every other admin rejects a refused plea on sight, and only its dissenter a disputed one. A regretted one looks fine until it is withdrawn.
	refused, withdrawn bool
	dissenter          int
	said               map[int]bool
	decided            bool
	decidedAt          time.Duration
}

func (p *plea) approvals() int {
	return len(lists.Filter(nineAdmins, func(admin int) bool { return p.said[admin] }))
}

func (p *plea) pleases(admin int) bool { return !p.refused && !p.withdrawn && admin != p.dissenter }

func (p *plea) awaits(admin int) bool {
	yes, answered := p.said[admin]
	return !p.decided && (!answered || yes && p.withdrawn)
}

// A rotaScore counts the approved changes, less the removals, which are in force wherever the log stands.
type rotaScore struct {
	approved int
	// late counts those that their fifth approval did not land, and stuck those that never landed.
	late, stuck int
	// errands counts the commands that only voted, and words those that needed --never-saved.
	errands, words int
}

// A rota plays days on which only some admins answer. Its vouchers and its network are ideal.
type rota struct {
	month
	*rotaScore
	present  int
	days     *rand.Rand // apart from rng, so that the rota is the same whatever the tools do
	here, up [10]bool
	missed   [10][]*plea
	called   [10]bool
	paces    [10]signer.Pace
	open     []*plea
}

func (r *rota) dawn() {
	r.here = [10]bool{}
	for _, i := range r.days.Perm(9)[:r.present] {
		r.here[1+i] = true
	}
	for _, admin := range nineAdmins {
		r.up[admin] = r.days.Float64() < agentUptime && admin <= r.sparing
		if r.here[admin] = r.here[admin] && (r.up[admin] || admin > r.sparing); r.here[admin] {
			for _, p := range r.missed[admin] {
				r.tell(admin, p)
			}
			r.missed[admin] = nil
		}
	}
	r.settle()
}

func (r *rota) tell(admin int, p *plea) {
	r.after(answerTime, func() {
		if !r.here[admin] {
			r.missed[admin] = append(r.missed[admin], p)
		} else if slices.Contains(r.open, p) && p.awaits(admin) {
			r.sit(admin, p)
		}
	})
}

func (r *rota) tellAll(p *plea) {
	for _, admin := range nineAdmins {
		r.tell(admin, p)
	}
}

// sit answers a notice, and four times in five all else that waits.
func (r *rota) sit(admin int, notice *plea) {
	all, s := r.rng.Float64() >= 0.2, r.begin(admin, r.mesh)
	waiting := s.Survey().Waiting
	for _, p := range lists.Filter(r.open, func(p *plea) bool { return p.awaits(admin) && (all || p == notice) }) {
		switch i := slices.IndexFunc(waiting, func(item signer.Item) bool { return item.ID == p.id }); {
		case i >= 0 && p.pleases(admin):
			r.must(s.Approve(waiting[i]))
		case i >= 0:
			s.Reject(waiting[i])
		case p.pleases(admin): // its proposer could not publish it yet
			if p == notice {
				r.tell(admin, p)
			}
			continue
		}
		p.said[admin] = p.pleases(admin)
	}
	r.hand(s, signer.Options{})
	r.settle()
}

// errand is what an admin does for an approved change that waits: it asks for its vote, and then gives the word if the tool asks for that.
// Nobody passes a change that may only be slow, until the approved one has waited for an hour.
func (r *rota) errand(admin int) {
	overdue := slices.ContainsFunc(r.open, func(p *plea) bool { return p.decided && r.clock-p.decidedAt > time.Hour })
	for _, word := range []bool{false, true} {
		s := r.begin(admin, r.mesh)
		sit := s.Survey()
		if !r.owing() || word && len(sit.Doubts) == 0 {
			return
		}
		if word {
			s.NeverSaved(signer.Doubted(sit.Doubts)...)
			r.words++
		}
		for _, item := range lists.Filter(sit.Waiting, func(item signer.Item) bool { return overdue && item.NeedsOnlyVotes() }) {
			s.Press(item)
		}
		if !r.hand(s, signer.Options{}).Bundle.Empty() {
			r.rotaScore.errands++
		}
		r.settle()
	}
}

func (r *rota) hand(s *signer.Session, o signer.Options) signer.Result {
	result, err := s.Sign(o)
	r.must(err)
	_, _ = r.mesh.Add(result.Bundle) // which may be empty, or hold a withdrawn vote
	r.seal()
	return result
}

func (r *rota) owing() bool {
	return slices.ContainsFunc(r.open, func(p *plea) bool { return (p.decided || p.approvals() >= 5) && !p.done() })
}

// settle lets the agents that are up take turns, in any order, until they fall silent. It then scores what has been approved.
func (r *rota) settle() {
	for round, busy := 0, true; busy && round < 8 && r.owing(); round++ {
		busy = false
		for _, i := range r.rng.Perm(9) {
			if admin := 1 + i; r.up[admin] && r.owing() {
				result := r.hand(r.begin(admin, r.mesh), r.paces[admin].Options(r.mesh.Head().Header.Position))
				r.paces[admin].Note(result)
				busy = busy || result.Proposed || !result.Bundle.Empty()
			}
		}
	}
	r.expect()
	r.open = lists.Filter(r.open, r.score)
	for _, admin := range lists.Filter(nineAdmins, func(admin int) bool { return r.owing() && r.here[admin] && !r.called[admin] }) {
		r.called[admin] = true
		r.after(answerTime, func() {
			if r.called[admin] = false; r.here[admin] {
				r.errand(admin)
			}
		})
	}
}

// score reports whether anything is left to do about a plea.
func (r *rota) score(p *plea) bool {
	done := p.done()
	if done && !p.decided && p.approvals() < 5 {
		r.Fatalf("%s has landed on %d approvals", p.id, p.approvals())
	}
	if !p.decided && p.approvals() >= 5 {
		if p.decided, p.decidedAt = true, r.clock; !p.removal {
			r.approved++
		}
		if !p.removal && !done {
			r.late++
		}
	}
	return !done && (p.decided || slices.ContainsFunc(nineAdmins, p.awaits))
}

// plead makes a proposal. One in four is a removal. One in twenty is refused, one withdrawn and one disputed.
func (r *rota) plead(n int, draw *rand.Rand) {
	here := lists.Filter(nineAdmins, func(admin int) bool { return r.here[admin] })
	admin, fate, name := here[int(draw.Float64()*float64(len(here)))], draw.IntN(20), fmt.Sprint("d", n)
	p, change := &plea{said: map[int]bool{admin: true}, refused: fate == 0, done: func() bool { return r.has(name) }}, r.add(name)
	if p.removal = n%4 == 3; p.removal {
		change = r.remove(fmt.Sprint("stolen", n))
		p.done = func() bool { return safety.Removed(r.mesh.Roster(), change.Remove...) }
	}
	s := r.begin(admin, r.mesh)
	item, err := s.Prepare(signer.Proposal{Change: change})
	r.must(err)
	r.must(s.Approve(item))
	p.id, r.open = item.ID, append(r.open, p)
	r.hand(s, signer.Options{})
	r.settle()
	r.tellAll(p)
	switch fate {
	case 1:
		r.after(answerTime/2, func() {
			if p.withdrawn = !p.decided; p.withdrawn {
				r.sit(admin, p)
				r.tellAll(p)
			}
		})
	case 2:
		p.dissenter = 1 + admin%9
	}
}

// A rotaPlan says who answers, and how much there is to answer.
type rotaPlan struct{ days, daily, present, agents int }

func (plan rotaPlan) play(t *testing.T, seed uint64, score *rotaScore) {
	r := &rota{rotaScore: score, present: plan.present, days: rand.New(rand.NewPCG(seed, 7))}
	r.month = month{world: newWorld(t, 9, 0), rng: rand.New(rand.NewPCG(seed, 5))}
	r.sparing = plan.agents
	const grace = 7
	for n := range plan.days + grace {
		r.agenda = append(r.agenda, appointment{time.Duration(n) * day, r.dawn})
	}
	draw := rand.New(rand.NewPCG(seed, 6))
	for n := range plan.days * plan.daily {
		r.agenda = append(r.agenda, appointment{1 + time.Duration(draw.Int64N(int64(plan.days)*int64(day))), func() { r.plead(n, draw) }})
	}
	slices.SortStableFunc(r.agenda, func(a, b appointment) int { return cmp.Compare(a.at, b.at) })
	for len(r.agenda) > 0 && r.clock < time.Duration(plan.days+grace)*day {
		first := r.agenda[0]
		r.clock, r.agenda = first.at, r.agenda[1:]
		first.do()
	}
	r.stuck += len(lists.Filter(r.open, func(p *plea) bool { return p.decided }))
}

func (n rotaScore) check(t *testing.T) {
	if t.Logf("%+v", n); n.approved == 0 || 100*n.late > n.approved || n.stuck+n.words > 0 {
		t.Error("want 99 in 100 to land at their fifth approval, all to land, and nobody to give a word")
	}
}

func TestWithNineAgentsAChangeLandsAtItsFifthApproval(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	var score rotaScore
	rotaPlan{days: 30, daily: 6, present: 6, agents: 9}.play(t, 0, &score)
	score.check(t)
}

func TestMonthsOnARota(t *testing.T) {
	if *rotaMonths == 0 {
		t.Skip("needs -rota-months")
	}
	var score rotaScore
	for n := range uint64(*rotaMonths) {
		rotaPlan{days: 30, daily: *rotaDaily, present: *rotaPresent, agents: *rotaAgents}.play(t, *rotaSeed+n, &score)
	}
	score.check(t)
}
