package sightings

import (
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

const day = 24 * time.Hour

var start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func watch(b *Book, length time.Duration) {
	for at := longestStep; at <= length; at += longestStep {
		b.Advance(at, start.Add(at))
	}
}

func TestADeviceIsUnseenOnlyForAsLongAsItsGatewayHasWatched(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: append(chaintest.Clinics(3, 4),
		chaintest.Device{Name: "phone", Networks: []string{"clinic-1"}, Via: "clinic-2-device-1"},
		chaintest.Device{Name: "vendor", Networks: []string{"vendors"}})})
	duties := func() Duties { return DutiesIn(&view.View{Roster: org.Head.Roster}) }
	member := func(name string) *roster.Member { m, _ := org.Head.Roster.ByName(name); return m }
	home, hub := org.Key("clinic-1-gateway"), org.Key("clinic-2-gateway")
	books := map[wire.Key]*Book{}
	for _, key := range duties().Keepers() {
		books[key] = Open(nil, 0)
		books[key].Follow(duties(), key)
	}
	books[home].Saw(member("clinic-1-device-1"), start, "0.5")
	books[home].Saw(member("clinic-1-device-2"), start, "0.5")
	books[hub].Saw(member("clinic-1-device-2"), start.Add(98*day), "")
	books[hub].Saw(member("clinic-3-device-1"), start, "")
	for key, b := range books {
		for m := range org.Head.Roster.Members() {
			if gateway, _ := org.Head.Roster.Member(key); gateway.Networks[0] == m.Networks[0] {
				b.Place(m, true)
			}
		}
		watch(b, 65*day)
	}
	books[hub] = Open(books[hub].Encode(), 65*day) // it alone restarts
	org.Append(org.Add(chaintest.Device{Name: "spare", Networks: []string{"clinic-1"}}))
	rows := map[wire.Key][]Row{}
	for key, b := range books {
		b.Follow(duties(), key)
		b.Place(member("spare"), key == home)
		watch(b, 70*day)
		rows[key] = b.told(0, len(b.rows))
	}
	check := func(wants map[string]time.Duration) {
		t.Helper()
		verdicts := duties().Judge(rows, start.Add(100*day))
		for name, want := range wants {
			if v := verdicts[member(name).Key]; v.Known != (want > 0) || v.Known && v.Unseen != want {
				t.Errorf("%s: %+v, want %v", name, v, want)
			}
		}
		if v := verdicts[org.Key("clinic-1-device-2")]; v.Release != "0.5" || !v.Seen.Equal(start.Add(98*day)) {
			t.Errorf("the traveller: %+v", v)
		}
	}
	check(map[string]time.Duration{
		"clinic-1-device-1": 70 * day, "clinic-1-device-2": 2 * day, "clinic-1-device-3": 70 * day, "spare": 5 * day,
		"clinic-2-device-2": 5 * day, "clinic-3-device-1": 70 * day, "phone": 70 * day, "vendor": 4 * day,
	})
	delete(rows, org.Key("clinic-3-gateway"))
	delete(rows, org.Key("clinic-2-device-1"))
	check(map[string]time.Duration{"clinic-3-gateway": 0, "clinic-3-device-1": 0, "phone": 0})
}

func TestNoCrashOrRestoreMakesADeviceLookUnseen(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(2, 3)})
	duties := DutiesIn(&view.View{Roster: org.Head.Roster})
	laptop, _ := org.Head.Roster.ByName("clinic-1-device-1")
	home, hub, forgotten := org.Key("clinic-1-gateway"), org.Key("clinic-2-gateway"), org.Key("clinic-1-device-2")
	back := start.Add(70 * day)
	last, now := back.Add(Cover/2), back.Add(Cover*3/4)
	for _, witness := range []wire.Key{home, hub} {
		saved, running, unbroken := map[wire.Key][]byte{}, map[wire.Key]*Book{}, map[wire.Key]bool{}
		for _, key := range []wire.Key{home, hub} {
			b := Open(nil, 0)
			running[key] = b
			b.Follow(duties, key)
			watch(b, 70*day)
			if saved[key] = b.Checkpoint(); key == witness {
				if b.Saw(laptop, back, ""); b.Due() {
					saved[key] = b.Checkpoint()
				}
				if b.Saw(laptop, last, ""); b.Due() {
					t.Error("each sighting takes a save")
				}
			}
		}
		judge := func(restart func(*Book)) map[wire.Key]Verdict {
			rows := map[wire.Key][]Row{}
			for key, data := range saved {
				b := Open(data, 0)
				restart(b)
				b.Advance(time.Minute, now.Add(-time.Minute))
				if unbroken[key] {
					b = running[key]
				}
				rows[key] = b.after(0, len(b.rows))
			}
			return duties.Judge(rows, now)
		}
		crashed := judge(func(*Book) {})
		for _, v := range []Verdict{crashed[laptop.Key], judge((*Book).Restored)[forgotten]} {
			if !v.OrLater || v.Unseen != time.Minute {
				t.Errorf("a device that may have been seen: %+v", v)
			}
		}
		if v := crashed[forgotten]; v.OrLater || v.Unseen != time.Minute {
			t.Errorf("a forgotten device is not counted from the restart: %+v", v)
		}
		if witness == home {
			continue
		}
		unbroken[home] = true // so only the hub's saved book speaks for the laptop
		crashed = judge(func(*Book) {})
		if v := crashed[laptop.Key]; !v.OrLater || v.Unseen != time.Minute {
			t.Errorf("a device that the hub may have seen: %+v", v)
		}
		if v := crashed[forgotten]; v.OrLater || v.Unseen < 70*day {
			t.Errorf("a crash hides a forgotten device: %+v", v)
		}
	}
}

func TestTimeInWhichUseWouldGoUnnoticedIsNotUnseen(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: append(chaintest.Clinics(1, 3), chaintest.Device{Name: "far", Networks: []string{"annex"}})})
	duties, gateway, b := DutiesIn(&view.View{Roster: org.Head.Roster}), org.Key("clinic-1-gateway"), Open(nil, 0)
	for m := range org.Head.Roster.Members() {
		b.Saw(m, start, "0.5")
		b.Place(m, m.Name != "far")
	}
	roamer, _ := org.Head.Roster.ByName("clinic-1-device-2")
	b.Place(roamer, false)
	check := func(name string, at, want time.Duration) {
		t.Helper()
		b.Advance(at, start.Add(at))
		if v := duties.Judge(map[wire.Key][]Row{gateway: b.told(0, len(b.rows))}, start.Add(at))[org.Key(name)]; v.Unseen != want || !v.OrLater {
			t.Errorf("%s after %v: %+v", name, at, v)
		}
	}
	watch(b, day/2)
	check("far", day/2, 0) // its next check-in is not due
	check(roamer.Name, day/2, 0)
	watch(b, 3*day)
	check("far", 3*day, 2*day)
	b.CutOff()
	check("far", 3*day, 0)
	check("clinic-1-device-1", 4*day, 0) // the gateway slept
	watch(b, 5*day)
	b.CutOff()
	check("clinic-1-device-1", 5*day, day)
}

func TestAPageAnswersOneRequestAndADamagedBookIsEmpty(t *testing.T) {
	b, scope, gateway := Open(nil, 0), wire.Scope{}, wire.KeyFromSeed([32]byte{1})
	for id := range ID(pageRows + 1) {
		*b.row(1<<31 + id) = Row{ID: 1<<31 + id, Seen: start.Unix(), Silence: 1 << 30, LostUntil: start.Unix(), Release: strings.Repeat("x", MaxRelease)}
	}
	q := Request{Nonce: 1}
	first, _ := b.Page(scope, gateway, q)
	last, _ := b.Page(scope, gateway, Request{After: first.Rows[pageRows-1].ID})
	if !first.Answers(scope, gateway.Public(), q) || !first.More || len(wire.Encode(first)) > 31<<10 || len(last.Rows) != 1 {
		t.Fatalf("pages of %d and %d rows", len(first.Rows), len(last.Rows))
	}
	if first.Answers(scope, gateway.Public(), Request{Nonce: 2}) || first.Answers(scope, wire.KeyFromSeed([32]byte{2}).Public(), q) {
		t.Error("a page passed for another")
	}
	saved := b.Encode()
	for i := range 200 {
		damaged := slices.Clone(saved)
		if damaged[i] ^= 1; len(Open(damaged, 0).rows) > 0 {
			t.Fatalf("damage to byte %d went unnoticed", i)
		}
	}
}

// BenchmarkSeen is the work of one gateway that answers, and of the voucher that asks, among 9,800 members.
func BenchmarkSeen(b *testing.B) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(140, 70)})
	v, books := &view.View{Roster: org.Head.Roster}, map[wire.Key][]Row{}
	answer := func(gateway wire.Key) {
		book := Open(nil, 0)
		book.Follow(DutiesIn(v), gateway)
		page, _ := book.Page(org.Scope, wire.KeyFromSeed(gateway), Request{})
		books[gateway] = page.Rows
	}
	for _, gateway := range DutiesIn(v).Keepers() {
		answer(gateway)
	}
	for b.Loop() {
		answer(DutiesIn(v).Keepers()[0])
		DutiesIn(v).Judge(books, start)
	}
}

func TestAFormerGatewaysNoteOfAReleaseDoesNotOutliveAnUpgrade(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(2, 2)})
	duties, former, own := DutiesIn(&view.View{Roster: org.Head.Roster}), org.Key("clinic-1-gateway"), org.Key("clinic-2-gateway")
	for name, ifSilent := range map[string]string{"clinic-2-gateway": "", "clinic-2-device-1": "old"} {
		m, _ := org.Head.Roster.ByName(name)
		row := func(seen time.Time, release string) []Row {
			return []Row{{ID: IDOf(m), Seen: seen.Unix(), Release: release}}
		}
		books := map[wire.Key][]Row{own: row(start, "new"), former: row(start.Add(time.Minute), "old")}
		if got := duties.Judge(books, start.Add(day))[m.Key].Release; got != "new" {
			t.Errorf("%s runs %q", name, got)
		}
		delete(books, own)
		if got := duties.Judge(books, start.Add(day))[m.Key].Release; got != ifSilent {
			t.Errorf("while its gateway is silent, %s runs %q", name, got)
		}
	}
}
