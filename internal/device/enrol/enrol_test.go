package enrol

import (
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

func TestACodeIsReadAsPeopleTypeIt(t *testing.T) {
	log := wire.Hash{1}
	code := Code{log: log, secret: [13]byte{0, 0x42, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}}
	text := code.String()
	for _, typed := range []string{
		text, strings.ToLower(text), " " + strings.ReplaceAll(text, "-", " ") + "\r\n", strings.ReplaceAll(text, "-", "–"),
		strings.NewReplacer("-", "", "0", "O", "1", "l").Replace(text),
	} {
		if got, err := ParseCode(log, typed); got != code || err != nil {
			t.Errorf("%q: %v", typed, err)
		}
	}
	for _, typed := range []string{"", text[:28], text + "0", "Z" + text[1:], "U" + text[1:]} {
		if _, err := ParseCode(log, typed); !errors.Is(err, wire.ErrMalformed) || strings.Contains(err.Error(), text[5:14]) {
			t.Errorf("%q: %v", typed, err)
		}
	}
	if _, err := ParseCode(wire.Hash{2}, text); err == nil {
		t.Error("another log takes the code")
	}
}

func TestASlipNeedsBothItsKeys(t *testing.T) {
	scope := wire.Scope{Log: wire.Hash{1}}
	code, other := NewCode(scope.Log), NewCode(scope.Log)
	slip, thief := newSlip(code), store.NewIdentity("thief", nil)
	swapped, moved := slip, slip
	swapped.Key, moved.Code = thief.Key().Public(), other.key().Public()
	swapped.Sig, _ = thief.Key().Sign(swapped.message(scope))
	moved.CodeSig, _ = other.key().Sign(moved.message(scope))
	if !Verify(scope, slip) || Verify(wire.Scope{}, slip) {
		t.Error("a slip is good in its own log, and only there")
	}
	if Verify(scope, slip, swapped) || Verify(scope, slip, moved) {
		t.Error("one key is enough to make a slip")
	}
}

func inWorld(t *testing.T, play func(*testing.T, *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { play(t, newWorld(t, 1)) })
}

// Each second brings 3,000 requests under invented codes, and 3,000 under one code that has leaked, half of them forged.
func TestStrangersCrowdNobodyOut(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(21)
		hub, before := w.hubs[0], 0
		w.locked(func() { before = hub.sent })
		for _, code := range codes[1:] {
			d := w.join(code)
			d.reaches = func(key wire.Key) bool { return key == hub.key }
			d.start()
		}
		var flood []Slip
		for i := range 30 {
			leaked := newSlip(codes[0])
			leaked.Sig[0] ^= byte(i % 2)
			flood = append(flood, newSlip(NewCode(w.org.Scope.Log)), leaked)
		}
		for range 100 {
			for _, s := range flood {
				hub.deliver(s.Key, wire.Encode(message{Deposit: &deposit{Slip: s}}))
				hub.deliver(s.Key, wire.Encode(message{Question: &question{Issue: []Ticket{s.Ticket()}, Ends: 1 << 40}}))
			}
			time.Sleep(10 * time.Millisecond)
		}
		synctest.Wait()
		held := look(hub.node.keeper.Load().shelf, func(b *box) (n [2]int) {
			for _, slips := range b.slips {
				n[0] += len(slips)
			}
			return [2]int{n[0], len(b.issuers)}
		})
		if held != [2]int{20 + slipsPerCode, len(tickets)} {
			t.Errorf("the hub holds %d slips and %d codes", held[0], held[1])
		}
		w.locked(func() {
			if sent := hub.sent - before; sent > 150<<10 {
				t.Errorf("the hub sent %d bytes", sent)
			}
		})
	})
}

func TestCodesEndUnlessTheyAreRenewed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(2)
		d := w.join(codes[0])
		d.start()
		d.node.Await(t.Context())
		for _, m := range append(w.hubs, d) {
			m.stop()
		}
		restartAfter := func(d time.Duration) {
			time.Sleep(d)
			for _, hub := range w.hubs {
				hub.start()
			}
		}
		restartAfter(Lifetime - time.Minute)
		w.admin.node.Issue(t.Context(), w.hubKeys(), tickets[:1], time.Now().Add(Lifetime))
		w.hubs[0].node.Issue(t.Context(), w.hubKeys(), tickets[:1], time.Now()) // which is not the issuer
		time.Sleep(2 * time.Minute)
		if g := w.gather(tickets...); len(g.Slips) != 1 || len(g.Slips[tickets[0]]) != 1 {
			t.Errorf("after 30 days: %v", g.Slips)
		}
		include(&w.barred, w.admin.key)
		if g := w.hubs[0].node.Gather(t.Context(), w.hubKeys(), Query{Tickets: tickets}); len(g.Slips) > 0 || len(g.Roll.Answered) != 4 {
			t.Errorf("after the issuer's removal: %+v", g)
		}
		time.Sleep(2 * sweepEvery)
		if text, err := os.ReadFile(w.hubs[0].shelfName()); err != nil || strings.TrimSpace(string(text)) != "" {
			t.Errorf("the file holds %q: %v", text, err)
		}
	})
}

func TestAHubConfirmsOnlyWhatIsOnItsDisk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(1)
		hub := w.hubs[0]
		if err := os.RemoveAll(hub.dir); err != nil {
			t.Fatal(err)
		}
		d := w.join(codes[0])
		d.start()
		time.Sleep(time.Minute)
		if s := d.node.Progress(); s.Held != 3 || hub.node.Trouble() == nil {
			t.Errorf("%+v, and the hub says %v", s, hub.node.Trouble())
		}
		if roll := w.admin.node.Issue(t.Context(), w.hubKeys(), tickets, time.Now().Add(Lifetime)); len(roll.Failed) != 1 {
			t.Errorf("%+v", roll)
		}
		if err := os.Mkdir(hub.dir, 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * whileSome)
		s, err := openShelf(hub.shelfName())
		if err != nil || len(s.box.slips) != 1 || d.node.Progress().Held != 4 || hub.node.Trouble() != nil {
			t.Errorf("once the disk is back: %+v, %v", d.node.Progress(), err)
		}
	})
}

// Only a liar has the thief's slip when the admin gathers. It hides that afterwards, and the real device comes a day later.
func TestALateKeyIsReportedThoughTheFirstIsHidden(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(1)
		liar, thief := w.hubs[0], newSlip(codes[0])
		liar.deliver(thief.Key, wire.Encode(message{Deposit: &deposit{Slip: thief}}))
		synctest.Wait()
		if g := w.gather(tickets...); len(g.Slips[tickets[0]]) != 1 {
			t.Fatalf("%+v", g)
		}
		liar.stop()
		include(&w.added, thief.Key)
		time.Sleep(time.Hour)
		w.join(codes[0]).start()
		time.Sleep(time.Minute)
		w.hubs[1].stop()
		w.hubs[1].start()
		time.Sleep(time.Minute)
		w.locked(func() {
			if w.reports[thief.Key] != 3 {
				t.Errorf("the three honest hubs made %d reports", w.reports[thief.Key])
			}
		})
	})
}

func TestAMemberHasAQuota(t *testing.T) {
	s, err := openShelf(t.TempDir() + "/" + shelfFile)
	if err != nil {
		t.Fatal(err)
	}
	issueAs := func(member byte, first, n int) bool {
		in := issue{Issuer: wire.Key{member}, Ends: 1}
		for i := first; i < first+n; i++ {
			in.Tickets = append(in.Tickets, Ticket{byte(i), byte(i >> 8), member})
		}
		return s.add(record{Issue: &in})
	}
	if !issueAs(1, 0, MaxCodes) || !issueAs(1, 5, 10) || issueAs(1, MaxCodes, 1) {
		t.Error("a member may issue and renew its quota, and no more")
	}
	if !issueAs(2, 0, MaxCodes) || !issueAs(3, 0, MaxCodes) || !issueAs(4, 0, MaxCodes) {
		t.Error("a hub holds four quotas")
	}
	for first := 0; first < 2*evictedAtOnce; first += perIssue {
		if !issueAs(5, first, perIssue) {
			t.Fatalf("four members keep a fifth out, after %d codes", first)
		}
	}
	if held := len(s.box.issuers); held > maxHeld || held < maxHeld-evictedAtOnce {
		t.Errorf("the hub holds %d codes", held)
	}
}

func TestEachSlipIsFetchedAboutOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		codes, tickets := w.issue(2000)
		size := 0
		for _, code := range codes {
			s := newSlip(code)
			size += len(wire.Encode(s))
			for _, hub := range w.hubs {
				hub.node.keeper.Load().shelf.add(record{Slip: &s})
			}
		}
		g, sent := w.gather(tickets...), 0
		for _, hub := range w.hubs {
			w.locked(func() { sent += hub.sent })
		}
		if len(g.Slips) != len(codes) || sent > 2*size {
			t.Errorf("%d slips of %d bytes took %d", len(g.Slips), size, sent)
		}
	})
}

func FuzzReceive(f *testing.F) {
	f.Add(wire.Encode(message{Question: &question{Read: []reading{{}}, Find: []keyID{1}, Give: []Slip{{}}, Issue: []Ticket{{}}}}))
	f.Add(wire.Encode(message{Deposit: &deposit{Also: make([]wire.Key, 9)}, Receipt: &receipt{}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			_, tickets := w.issue(1)
			w.hubs[0].deliver(w.hubs[1].key, body)
			w.admin.deliver(w.hubs[1].key, body)
			if g := w.gather(tickets...); len(g.Roll.Answered) != 4 || len(g.Slips[tickets[0]]) > 0 {
				t.Errorf("%+v", g)
			}
		})
	})
}
