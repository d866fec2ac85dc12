package enrol

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// A key has used a code that has leaked, and then one of its own. Only the log says which of them is the member's.
func TestAMemberIsJudgedByTheCodeThatAddedIt(t *testing.T) {
	for under, reports := range map[string]int{"the leaked code": 1, "its own code": 0, "no code": 1} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			codes, _ := w.issue(2)
			id := store.NewIdentity("laptop", nil)
			leaked, own := codes[0].Sign(&id), codes[1].Sign(&id)
			w.hubs[0].take(leaked, newSlip(codes[0]), own)
			if s, recorded := map[string]Slip{"the leaked code": leaked, "its own code": own}[under]; recorded {
				w.add(s)
			}
			include(&w.added, own.Key)
			time.Sleep(time.Minute)
			if got := w.reportsOn(own.Key); got != reports {
				t.Errorf("added under %s, it has %d reports", under, got)
			}
		})
	}
}

func TestAMemberCannotLeaveItsRivalBehind(t *testing.T) {
	for _, recorded := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			codes, _ := w.issue(2)
			id := store.NewIdentity("thief", nil)
			stolen := codes[0].Sign(&id)
			if include(&w.added, stolen.Key); recorded {
				w.add(stolen)
			}
			w.hubs[0].take(stolen, newSlip(codes[0]), codes[1].Sign(&id))
			time.Sleep(time.Minute)
			if got := w.reportsOn(stolen.Key); got != 1 {
				t.Errorf("with recorded=%v, it has %d reports", recorded, got)
			}
		})
	}
}

func TestASecondKeyIsReportedWhateverTheHubsHaveForgotten(t *testing.T) {
	for name, forget := range map[string]func(*world){
		"they lose their files": func(w *world) {
			for _, hub := range w.hubs {
				hub.wipe()
			}
		},
		"the issuer is removed": func(w *world) { include(&w.barred, w.admin.key) },
		"only one had the slip": func(w *world) { w.hubs[0].stop() },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				codes, tickets := w.issue(1)
				thief := newSlip(codes[0])
				w.hubs[0].take(thief)
				w.add(thief)
				forget(w)
				time.Sleep(time.Minute)
				d := w.join(codes[0])
				d.start()
				time.Sleep(time.Minute)
				if w.reportsOn(thief.Key) == 0 || !d.node.Progress().Contested {
					t.Errorf("there are %d reports, and the device is told %+v", w.reportsOn(thief.Key), d.node.Progress())
				}
				g := w.hubs[1].node.Gather(t.Context(), w.hubKeys(), Query{Tickets: tickets})
				if users := Users(g.Logged[tickets[0]], g.Slips[tickets[0]]); !slices.Equal(users, []wire.Key{thief.Key, d.key}) {
					t.Errorf("the code's users are %v", users)
				}
			})
		})
	}
}

func TestOneHubCannotCallACodeUsed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(2)
		used := newSlip(codes[1])
		w.add(used)
		w.locked(func() {
			w.hubs[0].lie = func(m *message) {
				if m.Answer != nil && len(m.Answer.Holdings) > 0 {
					m.Answer.Logged = slices.Repeat([]Use{{Key: w.admin.key, Ticket: tickets[0]}}, 2)
				}
			}
		})
		time.Sleep(2 * sweepEvery)
		if g := w.gather(tickets...); len(g.Logged) != 1 || !slices.Equal(g.Logged[tickets[1]], []wire.Key{used.Key}) {
			t.Errorf("%v", g.Logged)
		}
	})
}

func TestThePortsReaderNeverWaitsForTheBox(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(1)
		hub, s := w.hubs[0], newSlip(codes[0])
		look(hub.node.keeper.Load().shelf, func(*box) bool { // each of these would hang
			hub.deliver(s.Key, wire.Encode(message{Deposit: &deposit{Slip: s}}))
			hub.deliver(w.hubs[1].key, wire.Encode(message{Receipt: &receipt{Hub: w.hubs[1].key, Device: s.Key}}))
			hub.deliver(w.admin.key, wire.Encode(message{Question: &question{Read: []reading{{}}}}))
			return true
		})
		if g := w.gather(tickets...); len(g.Slips[tickets[0]]) != 1 {
			t.Errorf("the slip is lost: %+v", g)
		}
	})
}

// A sweep and a search each go through all of a key's slips.
func TestOneKeyHasFewSlips(t *testing.T) {
	b := newBox()
	for i := range 100 {
		s := Slip{Key: wire.Key{7}, Code: wire.Key{byte(i)}}
		b.apply(record{Issue: &issue{Issuer: wire.Key{1}, Ends: 100, Tickets: []Ticket{s.Ticket()}}})
		b.apply(record{Slip: &s})
	}
	if len(b.slips) != slipsPerKey {
		t.Errorf("one key has %d slips", len(b.slips))
	}
}

func TestNoCodeOutlastsItsLifetime(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		tickets := []Ticket{{1}}
		w.admin.node.Issue(t.Context(), w.hubKeys(), tickets, time.Now().Add(100*Lifetime))
		if g := w.gather(tickets...); len(g.Slips) != 1 {
			t.Fatalf("%+v", g)
		}
		for _, hub := range w.hubs {
			hub.stop()
		}
		time.Sleep(Lifetime + 24*time.Hour)
		for _, hub := range w.hubs {
			hub.start()
		}
		if g := w.gather(tickets...); len(g.Slips) != 0 || len(g.Roll.Answered) != len(w.hubs) {
			t.Errorf("%+v", g)
		}
	})
}

// Machines ask, often under a code that another has, while hubs lose their files, issuers go and others renew the codes.
// The admins add each key that seems to be alone on its code. No code may add two, and just the members with rivals are reported.
func TestRandomStolenCodes(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { playStolenCodes(t, seed) })
		})
	}
}

func playStolenCodes(t *testing.T, seed uint64) {
	w, dice := newWorld(t, seed), rand.New(rand.NewPCG(seed, 3))
	codes, tickets := w.issue(12)
	users, added := map[Ticket]int{}, map[Ticket]wire.Key{}
	for range 60 {
		switch hub := w.hubs[dice.IntN(len(w.hubs))]; dice.IntN(12) {
		case 0, 1, 2, 3:
			d := w.join(codes[dice.IntN(len(codes))])
			w.locked(func() { d.reaches = func(key wire.Key) bool { return key == hub.key } })
			users[d.slip.Ticket()]++
			d.start()
		case 4, 5, 6:
			hub.wipe()
		case 7:
			include(&w.barred, w.admin.key)
		case 8, 9:
			hub.node.Issue(t.Context(), w.hubKeys(), tickets, time.Now().Add(Lifetime))
		default:
			g := hub.node.Gather(t.Context(), w.hubKeys(), Query{Tickets: tickets})
			for ticket, slips := range g.Slips {
				if len(slips) != 1 || len(Users(g.Logged[ticket], slips)) != 1 || added[ticket] == slips[0].Key {
					continue
				}
				if _, twice := added[ticket]; twice {
					t.Fatal("one code has added two keys")
				}
				added[ticket] = slips[0].Key
				w.add(slips[0])
			}
		}
		time.Sleep(sweepEvery + time.Duration(dice.IntN(3000))*time.Millisecond)
	}
	time.Sleep(whileAll + whileSome)
	for ticket, key := range added {
		if reports := w.reportsOn(key); reports > 0 != (users[ticket] > 1) {
			t.Errorf("a member whose code %d keys have used has %d reports", users[ticket], reports)
		}
	}
}
