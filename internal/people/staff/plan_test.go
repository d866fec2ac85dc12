package staff

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A world is some devices, and the memory of the runs so far.
type world struct {
	t       *testing.T
	devices []Device
	made    int
	memory  Memory
	// now moves on by a minute at each run, and given holds when each device got its owner.
	now   time.Time
	given map[wire.Key]time.Time
	// beyond is why no device can be removed, if none can.
	beyond error
	// dismissals counts the dismissed reports on the first device.
	dismissals int
}

// newWorld gives each owner a device, in a network of its own.
func newWorld(t *testing.T, owners ...string) *world {
	w := &world{t: t, now: time.Unix(1e9, 0), given: map[wire.Key]time.Time{}}
	for _, owner := range owners {
		w.give(owner, owner)
	}
	return w
}

func (w *world) give(owner, network string) {
	w.made++
	w.devices = append(w.devices, Device{Name: fmt.Sprint("pc-", w.made), Key: wire.Key(wire.Digest("test", w.made)), Owner: owner, Networks: []string{network}})
	w.given[w.devices[len(w.devices)-1].Key] = w.now
}

func (w *world) plan(l List) (Plan, error) {
	w.now = w.now.Add(time.Minute)
	mesh := Mesh{Now: w.now, Devices: w.devices, Removable: func(wire.Key) error { return w.beyond }, Given: func(key wire.Key) time.Time { return w.given[key] }}
	if w.dismissals > 0 {
		mesh.Dismissals = map[wire.Key]int{w.devices[0].Key: w.dismissals}
	}
	return Compare(w.memory, l, mesh, DefaultLimits)
}

// accept carries a plan out, and passes its memory through a file's bytes.
func (w *world) accept(p Plan) {
	data, err := p.Memory.Encode()
	if err == nil {
		w.memory, err = DecodeMemory(data)
	}
	if err != nil {
		w.t.Fatal(err)
	}
	w.devices = lists.Filter(w.devices, func(d Device) bool {
		return !slices.ContainsFunc(p.Remove, func(f Finding) bool { return f.Key == d.Key })
	})
}

func (w *world) run(l List) Plan {
	w.t.Helper()
	p, err := w.plan(l)
	if err != nil || len(p.Objections) > 0 {
		w.t.Fatalf("refused: %v %q", err, p.Objections)
	}
	w.accept(p)
	return p
}

func (w *world) want(l List, findings ...string) Plan {
	w.t.Helper()
	p := w.run(l)
	got := lists.Map(slices.Concat(p.Remove, p.Keep), func(f Finding) string { return fmt.Sprint(f.Owner, ": ", f.Employment) })
	if !slices.Equal(got, findings) {
		w.t.Errorf("found %q, want %q", got, findings)
	}
	return p
}

func (w *world) wantRefusal(l List, text string) Plan {
	w.t.Helper()
	p, err := w.plan(l)
	if got := fmt.Sprint(err, p.Objections); !strings.Contains(got, text) {
		w.t.Errorf("gave %s, want %q", got, text)
	}
	return p
}

// listOf takes "name", "name=id", and either after a minus if it is disabled.
func listOf(rows ...string) (l List) {
	for _, row := range rows {
		row, disabled := strings.CutPrefix(row, "-")
		name, id, _ := strings.Cut(row, "=")
		l.Accounts = append(l.Accounts, Account{ID: id, Names: []string{name}, Active: !disabled})
	}
	return l
}

func TestWhoHasLeft(t *testing.T) {
	for name, c := range map[string]struct {
		owner string
		// lists holds the rows of each run's, beside those of someone who stays.
		lists []string
		want  Employment
	}{
		"gone":                        {"ann", []string{"ann", ""}, Left},
		"disabled":                    {"ann", []string{"ann", "-ann"}, Left},
		"disabled before any run":     {"ann", []string{"-ann"}, LeftOrComing},
		"never there":                 {"ann", []string{"", ""}, Unknown},
		"made ahead of a first day":   {"ann", []string{"", "-ann", "-ann"}, Unstarted},
		"never came":                  {"ann", []string{"", "-ann", ""}, Left},
		"rehired beside the old one":  {"ann", []string{"-ann=1|ann=2", "ann=2|-ann=1"}, Employed},
		"listed twice":                {"ann", []string{"ann", "ann|-ann"}, Employed},
		"case":                        {"ÅSA Strauß", []string{"åsa  STRAUSS", ""}, Left},
		"composed and decomposed":     {"José O'Neil", []string{"José O'Neil", "Jose\u0301\u00a0O’Neil\u200b"}, Employed},
		"one of two who look alike":   {"José", []string{"José|Jose", "Jose"}, Left},
		"the other of the two":        {"Jose", []string{"José|Jose", "Jose"}, Employed},
		"accents lost":                {"José", []string{"José", "Jose", "Jose"}, Doubtful},
		"read as Latin-1":             {"José", []string{"José", "JosÃ©"}, Doubtful},
		"saved as ASCII":              {"José", []string{"José", "Jos?"}, Doubtful},
		"zeros lost":                  {"00412", []string{"00412", "412"}, Doubtful},
		"another domain":              {"ann@a.example", []string{"ann@a.example", `B\ann`}, Doubtful},
		"spelt as before":             {"Jose", []string{"José", "Jose", "José"}, Doubtful},
		"misspelt, and then gone":     {"José", []string{"José", "Jose", ""}, LeftOrRenamed},
		"renamed":                     {"ann", []string{"ann=1", "anne=1", "anne=1"}, Renamed},
		"renamed with no id":          {"ann", []string{"ann", "zoe", "zoe"}, LeftOrRenamed},
		"renamed, and named back":     {"ann", []string{"ann", "zoe", "ann", "-ann"}, Left},
		"renamed as the ids come":     {"ann", []string{"ann", "zoe=1"}, LeftOrRenamed},
		"renamed as the ids go":       {"ann", []string{"ann=1", "zoe"}, LeftOrRenamed},
		"gone as another id comes":    {"ann", []string{"ann=1", "zoe=2"}, Left},
		"disabled as another comes":   {"ann", []string{"ann", "-ann|zoe"}, Left},
		"gone after another came":     {"ann", []string{"ann", "ann|zoe", "zoe"}, LeftOrRenamed},
		"gone after another id came":  {"ann", []string{"ann=1", "ann=1|zoe=2", "zoe=2"}, Left},
		"misspelt, and then renamed":  {"José", []string{"José", "Jose", "zoe"}, LeftOrRenamed},
		"rehired, and then renamed":   {"ann", []string{"ann=1", "ann=2", "zoe=2"}, Doubtful},
		"a starter is missed once":    {"ann", []string{"", "-ann", "-ann|zoe", "zoe", "-ann|zoe"}, Unstarted},
		"renamed, and then gone":      {"ann", []string{"ann=1", "bea=1", "-bea=1"}, Left},
		"a leaver's name given again": {"ann", []string{"ann=1", "ann=2"}, HandedOn},
		"one of two namesakes leaves": {"ann", []string{"ann=1|ann=2", "ann=2"}, HandedOn},
		"an old name's heir leaves":   {"ann", []string{"ann=1", "bea=1|ann=2", "bea=1"}, Doubtful},
		"from a file to a server":     {"ann", []string{"ann", "ann=1"}, Employed},
		"from a server to a file":     {"ann", []string{"ann=1", "ann"}, Employed},
		"no owner":                    {"", []string{"=1", "-=1"}, Unowned},
	} {
		t.Run(name, func(t *testing.T) {
			w, got := newWorld(t, c.owner), Employed
			for i, rows := range c.lists {
				if len(w.devices) == 0 {
					t.Fatalf("removed by run %d", i)
				}
				p := w.run(listOf(strings.Split("stays|"+rows, "|")...))
				if got = Employed; len(p.Remove)+len(p.Keep) > 0 {
					got = slices.Concat(p.Remove, p.Keep)[0].Employment
				}
			}
			if got != c.want {
				t.Errorf("is %s, want %s", got, c.want)
			}
		})
	}
}

// clinics has 100 of them, each with 20 people who have one device.
func clinics(t *testing.T) (w *world, staff []string) {
	w = newWorld(t)
	for i := range 2000 {
		staff = append(staff, fmt.Sprint("staff-", i))
		w.give(staff[i], fmt.Sprint("clinic-", i/20))
	}
	w.run(listOf(staff...))
	return w, staff
}

func everyNth(staff []string, n int) (gone, left []string) {
	for i, name := range staff {
		if i%n == 0 {
			gone = append(gone, name)
		} else {
			left = append(left, name)
		}
	}
	return gone, left
}

func TestTooGreatALossIsRefused(t *testing.T) {
	w, staff := clinics(t)
	w.wantRefusal(List{}, "no current staff")
	w.wantRefusal(listOf("-staff-1"), "no current staff")
	w.wantRefusal(listOf(staff[20:]...), "clinic-0 (20 of 20)")
	w.wantRefusal(listOf(staff[5:]...), "clinic-0 (5 of 20)")
	_, left := everyNth(staff, 48)
	w.wantRefusal(listOf(left...), "42 of the 2000 staff")
	w.wantRefusal(listOf(left...), "42 of the staff's 2000 devices")

	for range 200 { // which say nothing of how many of the staff's are left
		w.give("", "clinic-0")
	}
	w.wantRefusal(listOf(staff[5:]...), "clinic-0 (5 of 20)")
	for range 5 {
		w.give("staff-30", "imaging")
	}
	w.wantRefusal(listOf(slices.Concat(staff[:30], staff[31:])...), "imaging (5 of 5)")

	gone, left := everyNth(staff, 50)
	if p := w.run(listOf(left...)); len(p.Remove) != len(gone) {
		t.Errorf("removes %d, want %d", len(p.Remove), len(gone))
	}
}

func TestAnAcceptedPlanIsFinishedByTheNextRun(t *testing.T) {
	w, staff := clinics(t)
	p, other := w.wantRefusal(listOf(staff[20:]...), "clinic-0"), w.wantRefusal(listOf(staff[21:]...), "clinic-0")
	if renamed := w.wantRefusal(listOf(append(staff[20:], "new")...), "clinic-0"); p.ID == renamed.ID {
		t.Error("the id covers a doubt that was not shown")
	}
	w.give(staff[99], "elsewhere")
	if again := w.wantRefusal(listOf(staff[20:]...), "clinic-0"); p.ID != again.ID || p.ID == other.ID {
		t.Errorf("the ids are %s, %s for the same leavers, and %s for others", p.ID, again.ID, other.ID)
	}
	w.memory = p.Memory // and then the run is killed
	if p := w.run(listOf(staff[20:]...)); len(p.Remove) != 20 {
		t.Errorf("removes %d", len(p.Remove))
	}
}

func TestAHireThatRaisesNoDoubtKeepsAPlansID(t *testing.T) {
	w, staff := clinics(t)
	staff = lists.Map(staff, func(name string) string { return name + "=" + name })
	w.run(listOf(staff...))
	p, hired := w.wantRefusal(listOf(staff[20:]...), "clinic-0"), w.wantRefusal(listOf(append(staff[20:], "new=new")...), "clinic-0")
	if p.ID != hired.ID {
		t.Errorf("the id goes from %s to %s", p.ID, hired.ID)
	}
}

func TestOnlyADismissalSinceTheRemovalBeganHoldsIt(t *testing.T) {
	w := newWorld(t, "ann")
	stalls := func(want Employment, settle bool) {
		t.Helper()
		p, err := w.plan(listOf("-ann", "bea"))
		if found := slices.Concat(p.Remove, p.Keep); err != nil || len(found) != 1 || found[0].Employment != want {
			t.Fatalf("found %v, %v, want %s", found, err, want)
		}
		if settle {
			p.Settle()
		}
		p.Remove = nil // since no agent answers
		w.accept(p)
	}
	w.run(listOf("ann", "bea"))
	w.dismissals++
	stalls(Left, false)
	stalls(Left, false)
	w.dismissals++
	stalls(Dismissed, false)
	stalls(Dismissed, true)
	stalls(Left, false)
	w.dismissals++
	stalls(Dismissed, false)
}

func TestADeviceBeyondTheDelegateNeedsAPerson(t *testing.T) {
	w := newWorld(t, "ann")
	w.beyond = errors.New("it is a gateway")
	if p := w.want(listOf("ann", "bea"), "ann: out-of-reach"); p.Keep[0].NeedsAPerson() {
		t.Error("it needs a person while its owner works")
	}
	if p := w.want(listOf("-ann", "bea"), "ann: beyond-delegate"); !p.Keep[0].NeedsAPerson() {
		t.Error("it needs nobody")
	}
}

func TestEachUnknownOwnerStandsUntilAPersonHasCheckedIt(t *testing.T) {
	w := newWorld(t, "ann", "front desk")
	want := func(rows string, owners ...string) Plan {
		t.Helper()
		p := w.run(listOf(strings.Fields(rows)...))
		if !slices.Equal(p.Unchecked, owners) {
			t.Errorf("%q are unchecked, want %q", p.Unchecked, owners)
		}
		return p
	}
	want("ann bea", "front desk")
	p := want("ann bea", "front desk")
	w.give("lab", "lab")
	if want("ann bea", "front desk", "lab").ID == p.ID {
		t.Error("to accept one owner would accept another")
	}
	p.Settle()
	w.accept(p)
	want("ann bea", "lab")
	w.memory = Memory{} // and a leaver goes meanwhile
	want("bea", "ann", "front desk", "lab")
}

func TestSomeoneWhoMayBeRenamedGoesOnlyOnAPersonsWord(t *testing.T) {
	w := newWorld(t, "ann", "bea", "cat")
	w.run(listOf("ann", "bea", "cat", "dan"))
	after := listOf("zoe", "-cat", "dan")
	both := w.want(after, "cat: left", "ann: left-or-renamed", "bea: left-or-renamed")
	w.devices[0].Owner = "zoe"
	p := w.want(after, "bea: left-or-renamed")
	if !p.Keep[0].NeedsAPerson() || p.ID == both.ID {
		t.Errorf("keeps %+v, in plans %s and %s", p.Keep, both.ID, p.ID)
	}
	p.Settle()
	w.memory = p.Memory // and then the run is killed
	w.want(after, "bea: left")
}

func TestARenameInADirectoryThatIsBuiltAfreshRemovesNothing(t *testing.T) {
	w := newWorld(t, "ann")
	w.run(listOf("ann=1", "bea=2"))
	w.want(listOf("zoe=3", "bea=4"), "ann: left-or-renamed")
}

func TestADamagedMemoryIsRefused(t *testing.T) {
	w := newWorld(t, "ann")
	data, _ := w.run(listOf("ann", "bea")).Memory.Encode()
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 1
		for _, bad := range [][]byte{data[:i], flipped} {
			if _, err := DecodeMemory(bad); err == nil {
				t.Fatalf("took %q", bad)
			}
		}
	}
}

func TestADayWithoutAgentsSpendsFewUses(t *testing.T) {
	var a Asking
	asked, start := 0, time.Unix(1e9, 0)
	for now := start; now.Sub(start) < 24*time.Hour; now = now.Add(15 * time.Minute) {
		if a.Due(now) {
			a, asked = a.At(now), asked+1
		}
	}
	if asked < 6 || asked > 12 {
		t.Errorf("asked %d times in 96 runs", asked)
	}
}

// People come, go and are renamed, and exports break. Whoever works keeps every device, and a whole list removes every leaver's.
func TestRandomYears(t *testing.T) {
	for seed := range uint64(30) {
		random, w := rand.New(rand.NewPCG(seed, 0)), newWorld(t)
		type employee struct{ id, name, first string }
		var staff []employee
		working := map[string]bool{}
		hire := func() {
			e := employee{id: fmt.Sprint(w.made), name: fmt.Sprint("Zoë-", w.made), first: fmt.Sprint("Zoë-", w.made)}
			staff, working[e.first] = slices.Insert(staff, random.IntN(len(staff)+1), e), true
			w.give(e.first, fmt.Sprint("clinic-", random.IntN(4)))
		}
		export := func() string {
			return "owner,account id\n" + strings.Join(lists.Map(staff, func(e employee) string { return e.name + "," + e.id + "\n" }), "")
		}
		for range 60 {
			hire()
		}
		w.run(mustParse(t, export()))
		for day := range 40 {
			text, names := export(), lists.Map(staff, func(e employee) string { return e.name + "\n" })
			names[random.IntN(len(names))] = "married\n"
			renamedWithNoID := "owner\n" + strings.Join(names, "")
			for _, broken := range []string{text[:random.IntN(len(text))], strings.ReplaceAll(text, "ë", "e"), strings.ReplaceAll(text, ",", ",x"), renamedWithNoID} {
				if l, _, err := ParseCSV(broken, time.Time{}); err == nil {
					if p, err := w.plan(l); err == nil && len(p.Objections) == 0 && len(p.Remove) > 0 {
						t.Fatalf("seed %d, day %d: removes %v by\n%s", seed, day, p.Remove, broken)
					}
				}
			}
			switch i := random.IntN(len(staff)); random.IntN(3) {
			case 0:
				hire()
			case 1:
				staff[i].name = fmt.Sprint("renamed-", day)
			default:
				working[staff[i].first] = false
				staff = slices.Delete(staff, i, i+1)
			}
			p, err := w.plan(mustParse(t, export()))
			if err != nil {
				t.Fatal(err)
			}
			w.accept(p)
			if len(w.devices) != len(staff) || !lists.Every(w.devices, func(d Device) bool { return working[d.Owner] }) {
				t.Fatalf("seed %d, day %d: %d staff have %v", seed, day, len(staff), w.devices)
			}
		}
	}
}
