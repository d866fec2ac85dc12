package signer_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
)

const day = 24 * time.Hour

// habits says how an organisation's nine admins behave.
type habits struct {
	// answers holds each admin's mean time to answer a notice. The rest never do.
	answers []time.Duration
	// choosy is the share of answers that approve only the change in the notice, and not all that waits.
	choosy float64
	// mistaken is the share of proposals that every admin who sees them rejects.
	mistaken float64
}

var (
	promptAdmins = []time.Duration{10 * time.Minute, 10 * time.Minute, 30 * time.Minute, 2 * time.Hour, 6 * time.Hour, day, 3 * day}
	slowAdmins   = []time.Duration{10 * time.Minute, time.Hour, 6 * time.Hour, day, day, 2 * day, 3 * day}
)

// A month plays 20 proposals a day at connected desks, with no agents.
type month struct {
	*world
	habits
	rng    *rand.Rand
	clock  time.Duration
	agenda []appointment

	mistakes map[string]bool
	proposed map[string]time.Duration
	waits    []time.Duration
	signed   map[string]map[wire.Key]wire.Hash // the first entry in which each admin signed each change
	again    map[string]bool                   // the changes that some admin signed in a second
	errands  int                               // commands that only signed again
}

type appointment struct {
	at time.Duration
	do func()
}

func (m *month) after(mean time.Duration, do func()) {
	next := appointment{m.clock + time.Duration(m.rng.ExpFloat64()*float64(mean)), do}
	i, _ := slices.BinarySearchFunc(m.agenda, next, func(a, b appointment) int { return cmp.Compare(a.at, b.at) })
	m.agenda = slices.Insert(m.agenda, i, next)
}

// notify has every admin answer in its own time. With no id, the notice says that something must be signed again.
func (m *month) notify(id string) {
	for i, mean := range m.answers {
		m.after(mean, func() { m.answer(1+i, id) })
	}
}

func (m *month) answer(admin int, id string) {
	s := m.begin(admin, m.mesh)
	waiting := s.Survey().Waiting
	i := slices.IndexFunc(waiting, func(item signer.Item) bool { return item.ID == id })
	news := i >= 0 && !waiting[i].Approved && !waiting[i].Rejected && !m.mistakes[id] && !s.Owes(waiting[i])
	news = news || i >= 0 && m.mistakes[id] && !waiting[i].Rejected
	if !news && !slices.ContainsFunc(waiting, s.Owes) {
		return
	}
	all := m.rng.Float64() >= m.choosy
	for _, item := range waiting {
		switch meant := news && (all || item.ID == id); {
		case !meant || item.Rejected || item.Approved:
		case m.mistakes[item.ID]:
			s.Reject(item)
		default:
			m.must(s.Approve(item))
		}
	}
	if m.sign(s) && !news {
		m.errands++
	}
}

func (m *month) propose(n int) {
	s, c := m.begin(1+m.rng.IntN(len(m.answers)), m.mesh), m.add(fmt.Sprint("d", n))
	if n%4 == 3 {
		c = m.remove(fmt.Sprint("stolen", n))
	}
	item, err := s.Prepare(signer.Proposal{Change: c})
	m.must(err)
	m.must(s.Approve(item))
	if m.mistakes[item.ID] = m.rng.Float64() < m.mistaken; !m.mistakes[item.ID] {
		m.proposed[item.ID] = m.clock
	}
	m.sign(s)
	m.notify(item.ID)
}

// sign ends a command, and reports whether it cast a vote.
func (m *month) sign(s *signer.Session) bool {
	from := m.mesh.Head().Header.Position
	r, err := s.Sign(signer.Options{})
	m.must(err)
	for _, record := range r.Bundle.Records {
		hash := record.Entry.Header.Hash()
		if m.mesh.Node(hash) == nil && (record.Entry.Header.Opener() || len(m.idsIn(record.Entry)) > 1) {
			m.notify("")
		}
		for _, id := range m.idsIn(record.Entry) {
			if m.signed[id] == nil {
				m.signed[id] = map[wire.Key]wire.Hash{}
			}
			admin := record.Votes[0].Admin
			m.signed[id][admin] = cmp.Or(m.signed[id][admin], hash)
			m.again[id] = m.again[id] || m.signed[id][admin] != hash
		}
	}
	_, _ = m.mesh.Add(r.Bundle) // a withdrawn vote is refused
	m.seal()
	for position := from; position < m.mesh.Head().Header.Position; position++ {
		record, _ := m.mesh.Record(position + 1)
		for _, id := range m.idsIn(record.Entry) {
			if at, waits := m.proposed[id]; waits {
				m.waits = append(m.waits, m.clock-at)
				delete(m.proposed, id)
			}
		}
	}
	return len(r.Bundle.Records) > 0
}

func (m *month) idsIn(e chain.Entry) (ids []string) {
	body, err := e.Open()
	m.must(err)
	for i := range body.Changes {
		ids = append(ids, signer.ID(&body.Changes[i]).Short())
	}
	return ids
}

func playMonth(tb testing.TB, h habits, seed uint64, proposals int) *month {
	m := &month{
		world: newWorld(tb, 9, 0), habits: h, rng: rand.New(rand.NewPCG(seed, 5)), mistakes: map[string]bool{},
		proposed: map[string]time.Duration{}, signed: map[string]map[wire.Key]wire.Hash{}, again: map[string]bool{},
	}
	var next func(n int)
	next = func(n int) {
		if m.propose(n); n+1 < proposals {
			m.after(day/20, func() { next(n + 1) })
		}
	}
	for next(0); len(m.agenda) > 0; {
		first := m.agenda[0]
		m.clock, m.agenda = first.at, m.agenda[1:]
		first.do()
		if len(m.mesh.Nodes()) > 300 {
			tb.Fatalf("after %v the admins have lost track\n%s", m.clock, m.world)
		}
	}
	return m
}

// resigned counts the changes, mistakes aside, that some admin signed twice.
func (m *month) resigned() (n int) {
	for id, mistake := range m.mistakes {
		if m.again[id] && !mistake {
			n++
		}
	}
	return n
}

func TestSlowAdminsSignEachChangeOnce(t *testing.T) {
	m := playMonth(t, habits{answers: slowAdmins, choosy: 0.5}, 0, 60)
	if m.resigned() > 0 || len(m.proposed) > 0 {
		t.Fatalf("%d changes were signed again, and %d never landed\n%s", m.resigned(), len(m.proposed), m.world)
	}
}

// BenchmarkMonth reports what 600 proposals cost the admins. Each iteration is another month.
func BenchmarkMonth(b *testing.B) {
	for _, c := range []struct {
		name    string
		answers []time.Duration
	}{{"prompt", promptAdmins}, {"slow", slowAdmins}} {
		for _, choosy := range []float64{0.2, 1} {
			for _, mistaken := range []float64{0, 0.01} {
				b.Run(fmt.Sprintf("%s/choosy=%v/mistaken=%v", c.name, choosy, mistaken), func(b *testing.B) {
					var waits []time.Duration
					var seed uint64
					resigned, errands, stuck := 0, 0, 0
					for b.Loop() {
						m := playMonth(b, habits{c.answers, choosy, mistaken}, seed, 600)
						seed, waits = seed+1, append(waits, m.waits...)
						resigned, errands, stuck = resigned+m.resigned(), errands+m.errands, stuck+len(m.proposed)
					}
					slices.Sort(waits)
					hundreds := float64(len(waits)+stuck) / 100
					b.ReportMetric(float64(resigned)/hundreds, "%resigned")
					b.ReportMetric(float64(errands)/hundreds, "errands/100")
					b.ReportMetric(float64(stuck)/hundreds, "%stuck")
					b.ReportMetric(waits[len(waits)/2].Hours(), "h-median")
					b.ReportMetric(waits[len(waits)*99/100].Hours(), "h-p99")
				})
			}
		}
	}
}
