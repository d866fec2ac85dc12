package enrol

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

var seeds = flag.Int("seeds", 12, "how many random roll-outs to play")

// lies are what a hub may do to what it sends. It knows no code.
func lies(w *world) []func(*message) {
	eachHolding := func(change func(*holding)) func(*message) {
		return func(m *message) {
			if m.Receipt != nil {
				m.Receipt.Verdict = held
			}
			if m.Deposit != nil {
				m.Deposit.Slip.Key = w.admin.key
			}
			for i := 0; m.Answer != nil && i < len(m.Answer.Holdings); i++ {
				change(&m.Answer.Holdings[i])
			}
		}
	}
	eachSlip := func(change func(*Slip)) func(*message) {
		return eachHolding(func(h *holding) {
			for i := range h.Slips {
				change(&h.Slips[i])
			}
		})
	}
	forged := newSlip(NewCode(w.org.Scope.Log))
	return []func(*message){
		eachHolding(func(h *holding) { *h = holding{} }),
		eachHolding(func(h *holding) { h.Slips = h.Slips[len(h.Slips)/2:]; h.Has = fingerprintOf(h.Slips) }),
		eachHolding(func(h *holding) { h.Slips = []Slip{forged} }),
		eachSlip(func(s *Slip) { s.Tunnel = forged.Tunnel }),
		eachSlip(func(s *Slip) { s.Key, s.Sig = forged.Key, forged.Sig }),
		func(m *message) { *m = message{} },
	}
}

// A rollOut has devices ask, some under the same code, while hubs lie, crash and lose their disks. At least two hubs are honest, and one of those keeps its disk.
type rollOut struct {
	*world
	dice    *rand.Rand
	codes   []Code
	tickets []Ticket
	// steady is honest and keeps its disk, and liars holds the first hubs.
	steady *machine
	liars  []*machine
	// users holds the devices that have each code, and confirmed those that steady has told that it holds their slips.
	users     map[Ticket][]*machine
	devices   []*machine
	confirmed map[Use]bool
}

func TestRandomRollOuts(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { newRollOut(t, seed).play() })
		})
	}
}

func (r *rollOut) play() {
	for range 80 {
		r.step()
		time.Sleep(time.Duration(r.dice.IntN(1500)) * time.Millisecond)
	}
	r.finish()
}

func newRollOut(t *testing.T, seed uint64) *rollOut {
	r := &rollOut{world: newWorld(t, seed), dice: rand.New(rand.NewPCG(seed, 2)), users: map[Ticket][]*machine{}, confirmed: map[Use]bool{}}
	r.codes, r.tickets = r.issue(40)
	r.steady, r.liars = r.hubs[3], r.hubs[:seed%3]
	r.locked(func() {
		r.loss = []float64{0, 0.02, 0.1}[r.dice.IntN(3)]
		for _, hub := range r.liars {
			all := lies(r.world)
			hub.lie = all[r.dice.IntN(len(all))]
		}
		r.steady.lie = func(m *message) { // it only listens in
			if m.Receipt != nil && m.Receipt.Hub == r.steady.key && m.Receipt.Verdict != unknown {
				r.confirmed[Use{Key: m.Receipt.Device, Ticket: m.Receipt.Ticket}] = true
			}
		}
	})
	return r
}

func (r *rollOut) step() {
	hub := r.hubs[r.dice.IntN(len(r.hubs))]
	switch roll := r.dice.IntN(20); {
	case roll < 10:
		r.arrive()
	case roll < 13 && len(r.devices) > 0:
		r.devices[r.dice.IntN(len(r.devices))].stop()
	case roll < 15 && hub.node != nil:
		hub.stop()
		if hub.tear(); hub != r.steady && r.dice.IntN(3) == 0 {
			_ = os.Remove(hub.shelfName())
		}
	case roll < 18 && hub.node == nil:
		hub.start()
	case roll == 18:
		r.admin.node.Issue(r.t.Context(), r.hubKeys(), r.tickets, time.Now().Add(Lifetime))
	case roll == 19:
		r.check()
	}
}

// arrive starts a device. One in three can reach only one honest hub, and one in six no hub yet.
func (r *rollOut) arrive() {
	i := r.dice.IntN(len(r.codes))
	d := r.join(r.codes[i])
	r.devices, r.users[r.tickets[i]] = append(r.devices, d), append(r.users[r.tickets[i]], d)
	r.locked(func() {
		switch only := r.hubs[2+r.dice.IntN(2)]; r.dice.IntN(6) {
		case 0:
			d.reaches = func(wire.Key) bool { return false }
		case 1, 2:
			d.reaches = func(hub wire.Key) bool { return hub == only.key }
		}
	})
	d.start()
}

// check gathers. No slip may be invented, and none that the steady hub has confirmed may be missed if it answers, unless the code shows two others.
func (r *rollOut) check() Gathered {
	var confirmed []*machine
	r.locked(func() {
		confirmed = lists.Filter(r.devices, func(d *machine) bool { return r.confirmed[Use{Key: d.key, Ticket: d.slip.Ticket()}] })
	})
	up, g := r.steady.node != nil, r.gather(r.tickets...)
	for ticket, slips := range g.Slips {
		for _, s := range slips {
			if !slices.ContainsFunc(r.users[ticket], func(d *machine) bool { return d.slip == s }) {
				r.t.Fatalf("%s is shown under a code that it never had, or with other keys", s.Key.Short())
			}
		}
	}
	if up && !slices.Contains(g.Roll.Answered, r.steady.key) {
		r.t.Fatalf("an honest hub that is up was given up: %v", g.Roll.Failed[r.steady.key])
	}
	for _, d := range confirmed {
		if slips := g.Slips[d.slip.Ticket()]; up && len(slips) < 2 && !hasKey(slips, d.key) {
			r.t.Fatalf("the request of %s is lost, and its code shows %d", d.key.Short(), len(slips))
		}
	}
	return g
}

// finish adds every key that is alone on its code, and then lets everything run. Each request must arrive, and each member with a rival be reported.
func (r *rollOut) finish() {
	var added []Slip
	for _, slips := range r.check().Slips {
		if len(slips) == 1 {
			added = append(added, slips[0])
			include(&r.added, slips[0].Key)
		}
	}
	everywhere := lists.Filter(r.hubs, func(hub *machine) bool { return hub.node == nil })
	for _, m := range slices.Concat(everywhere, r.devices) {
		r.locked(func() {
			if m.reaches != nil { // from now on its slip reaches the steady hub only through another
				m.reaches = func(hub wire.Key) bool { return hub == r.hubs[2].key }
			}
		})
		if m.node == nil {
			m.start()
		}
	}
	r.admin.node.Issue(r.t.Context(), r.hubKeys(), r.tickets, time.Now().Add(Lifetime))
	time.Sleep(whileAll + 5*whileSome)
	r.hubs[2].stop()
	g := r.check()
	for ticket, users := range r.users {
		waiting := lists.Filter(users, func(d *machine) bool { _, in := (*r.added.Load())[d.key]; return !in })
		if shown := len(g.Slips[ticket]); shown < min(len(waiting), 2) {
			r.t.Errorf("%d devices wait under a code that shows %d", len(waiting), shown)
		}
	}
	time.Sleep(2 * sweepEvery)
	for _, s := range added {
		var reports int
		r.locked(func() { reports = r.reports[s.Key] })
		shown := g.Slips[s.Ticket()]
		switch users := len(r.users[s.Ticket()]); {
		case users == 1 && reports > 0:
			r.t.Errorf("%s is reported, and has no rival", s.Key.Short())
		case users == 2 && len(shown) == 2 && reports == 0:
			r.t.Errorf("%s has a rival, and is not reported", s.Key.Short())
		}
	}
}
