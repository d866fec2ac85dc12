package staff

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// at returns a server's list, whose entries were all made and changed a year before the world began unless a row ends in "*".
func (w *world) at(replica string, rows ...string) List {
	l := List{Search: "search", Replicas: []string{replica}}
	for _, row := range rows {
		row, recent := strings.CutSuffix(row, "*")
		a := listOf(row).Accounts[0]
		a.Entry = Entry{Replica: replica, Made: time.Unix(1e9, 0).AddDate(-1, 0, 0), Changed: time.Unix(1e9, 0).AddDate(-1, 0, 0)}
		if recent {
			a.Entry.Changed = w.now
		}
		l.Accounts = append(l.Accounts, a)
	}
	return l
}

// file returns one that was saved just now.
func (w *world) file(text string) List {
	l := mustParse(w.t, text)
	l.File.Saved = w.now
	return l
}

func TestAReplicaThatLagsRemovesNobody(t *testing.T) {
	hired := func(t *testing.T) *world {
		w := newWorld(t, "ann")
		w.want(w.at("a", "ann=1", "zoe=9"))
		w.give("sam", "ward")
		w.want(w.at("a", "ann=1", "zoe=9", "sam=5*"))
		return w
	}
	t.Run("behind one address", func(t *testing.T) {
		w := hired(t)
		w.want(w.at("a", "ann=1", "zoe=9"), "sam: left-or-source-behind")
		w.want(w.at("a", "ann=1", "zoe=9", "later=6*"), "sam: left-or-source-behind")
		w.want(w.at("a", "ann=1", "zoe=9", "later=6*", "sam=5*"))
	})
	t.Run("restored with an old account that no run has seen", func(t *testing.T) {
		w := newWorld(t, "sam")
		l := w.at("a", "zoe=9", "sam=5*")
		l.Accounts[1].Entry.Made = w.now
		w.want(l)
		w.want(w.at("a", "zoe=9", "stale=2"), "sam: left-or-source-behind")
	})
	t.Run("with a later account of its own", func(t *testing.T) {
		w := hired(t)
		w.want(w.at("b", "zoe=9", "later=6*"), "ann: left", "sam: left-or-source-behind")
	})
	t.Run("that has not heard of a first day", func(t *testing.T) {
		w := newWorld(t, "sam")
		w.want(w.at("a", "zoe=9"), "sam: never-in-directory")
		disabled := w.at("a", "zoe=9", "-sam=5*")
		w.want(disabled, "sam: not-started")
		w.want(w.at("a", "zoe=9", "sam=5*"))
		w.want(disabled, "sam: left-or-source-behind")
	})
	t.Run("but any replica will do after a week", func(t *testing.T) {
		w := hired(t)
		w.now = w.now.Add(replicationTakes)
		w.want(w.at("b", "ann=1", "zoe=9", "later=6*"), "sam: left")
	})
	t.Run("and so will the same one at once", func(t *testing.T) {
		w := hired(t)
		w.want(w.at("a", "ann=1", "zoe=9", "-sam=5*"), "sam: left")
	})
}

func TestAnAccountExpiresUnlessAReplicaMayLackItsExtension(t *testing.T) {
	const day = 24 * time.Hour
	for name, extension := range map[string]func(time.Time) time.Time{
		"none":     nil,
		"a month":  func(end time.Time) time.Time { return end.Add(30 * day) },
		"for good": func(time.Time) time.Time { return time.Time{} },
	} {
		t.Run(name, func(t *testing.T) {
			w, want := newWorld(t, "locum"), "locum: left"
			end := w.now.Add(day)
			read := func(replica, row string, end time.Time) List {
				l := w.at(replica, row, "zoe=9")
				l.Accounts[0].Entry.Ends = end
				return l
			}
			old, expired := read("b", "locum=1", end), read("b", "-locum=1", end)
			if w.want(read("a", "locum=1*", end)); extension != nil {
				w.want(old)
				w.want(read("a", "locum=1", extension(end)))
				old.Accounts[0].Entry.Changed = w.now // by a sign-in there
				w.want(old)
				expired.Accounts[0].Entry.Changed, want = w.now, "locum: left-or-source-behind"
			}
			w.now = end
			w.want(expired, want)
		})
	}
}

func TestAServerThatIsOlderThanTheDeviceDoesNotRemoveIt(t *testing.T) {
	for name, rows := range map[string][]string{"disabled": {"-cat=1*", "zoe=9"}, "deleted": {"zoe=9"}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.want(w.at("a", "cat=1", "zoe=9"))
			l := w.at("a", rows...)
			w.now = w.now.Add(time.Hour)
			w.give("cat", "ward") // who is back, as only another replica knows
			w.want(l, "cat: left-or-source-behind")
		})
	}
}

func TestADeviceThatNoListHasShownWithItsOwnerMayBeANewcomers(t *testing.T) {
	w := newWorld(t)
	w.want(w.file("owner,account id\nann,1\nzoe,9\n"))
	w.give("ann", "ward") // a namesake, who then marries
	w.want(w.file("owner,account id\nmarried,2\nzoe,9\n"), "ann: left-or-source-behind")
}

func TestAnAccountThatALaggingReplicaBringsBackVouchesForNoNewDevice(t *testing.T) {
	w := newWorld(t)
	w.want(w.at("a", "ann=1", "zoe=9"))
	w.want(w.at("a", "zoe=9"))
	w.give("ann", "ward") // a namesake, whom only the first replica has
	w.want(w.at("b", "ann=1", "zoe=9"))
	w.want(w.at("b", "zoe=9"), "ann: left-or-source-behind")
}

func TestAnExportThatIsOlderThanTheDeviceDoesNotRemoveIt(t *testing.T) {
	w := newWorld(t)
	w.want(w.file("owner\ncat\nzoe\n"))
	before, export := w.memory, w.file("owner\nzoe\n")
	w.want(export)
	w.give("cat", "ward") // who has come back, but the sync's machine is restored
	w.want(export, "cat: left-or-starting")
	w.memory = before
	w.want(export, "cat: left-or-source-behind")
	w.memory = before
	w.want(w.file("owner\nzoe\n"), "cat: left")
}

func TestAnOldExportWithANewDateIsRefused(t *testing.T) {
	w := newWorld(t, "sam")
	w.run(w.file("owner,account id\nzoe,9\n"))
	w.want(w.file("owner,account id\nsam,5\nzoe,9\n"))
	w.wantRefusal(w.file("owner,account id\nzoe,9\n"), "an old copy")
}

func TestAnOldExportThatNoRunHasSeenRemovesNobodyWhoHasComeSince(t *testing.T) {
	for name, c := range map[string]struct {
		// files holds the rows of each run's, beside that of someone who stays.
		files []string
		want  Employment
	}{
		"from before he came":           {[]string{"", "sam,5,yes", "sam,5,yes|tom,6,yes", ""}, LeftOrBehind},
		"from before his first day":     {[]string{"", "sam,5,no", "sam,5,yes", "sam,5,no"}, LeftOrBehind},
		"from before his return":        {[]string{"sam,5,no", "sam,5,yes", "sam,5,no"}, LeftOrBehind},
		"with a leaver back":            {[]string{"ann,1,yes", "ann,1,yes|sam,5,yes", "sam,5,yes", "ann,1,yes"}, LeftOrBehind},
		"without an earlier hire too":   {[]string{"", "tom,6,yes", "sam,5,yes|tom,6,yes", ""}, LeftOrBehind},
		"he leaves after a later hire":  {[]string{"", "sam,5,yes", "sam,5,yes|tom,6,yes", "tom,6,yes"}, Left},
		"he leaves after someone else":  {[]string{"ann,1,yes", "ann,1,yes|sam,5,yes", "sam,5,yes", ""}, Left},
		"he leaves beside someone else": {[]string{"ann,1,yes", "ann,1,yes|sam,5,yes", ""}, Left},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "sam")
			var p Plan
			for i, rows := range c.files { // no two have the same bytes
				p = w.run(w.file(fmt.Sprintf("owner,account id,active\n%s\nzoe,9,yes\n", strings.Repeat("\n", i)+strings.ReplaceAll(rows, "|", "\n"))))
			}
			if got := slices.Concat(p.Remove, p.Keep); len(got) != 1 || got[0].Employment != c.want {
				t.Errorf("found %v, want %s", got, c.want)
			}
		})
	}
}

func TestWithNoMemoryOnlyAPersonRemoves(t *testing.T) {
	w := newWorld(t, "sam")
	l := listOf("-sam=5", "zoe=9")
	w.want(l, "sam: left-or-starting")
	p := w.want(l, "sam: left-or-starting")
	if p.Settle(); len(p.Remove) != 1 {
		t.Errorf("once accepted, it removes %v", p.Remove)
	}
}

func TestANewOwnerEndsARemoval(t *testing.T) {
	w := newWorld(t, "ann")
	w.want(listOf("ann", "bob", "zoe"))
	p, _ := w.plan(listOf("bob", "zoe"))
	w.memory, w.devices[0].Owner = p.Memory, "bob" // while the agents are away
	w.want(listOf("robert", "zoe"), "bob: left-or-renamed")
}

func TestALeaverIsRememberedWhenTheNamePassesOn(t *testing.T) {
	w := newWorld(t, "ann")
	w.want(listOf("ann=1", "bob=2"))
	w.beyond = errors.New("it is a gateway")
	w.want(listOf("-ann=1", "bob=2"), "ann: beyond-delegate")
	w.want(listOf("-old=1", "bob=2", "ann=2"), "ann: name-reused")
}

func TestANamesakeWithTwoOfALeaversNamesHidesNothing(t *testing.T) {
	w := newWorld(t, "jsmith")
	w.want(listOf("jsmith=1", "jsmith@example.org=1", "zoe=9"))
	w.want(listOf("jsmith=2", "jsmith@example.org=2", "zoe=9"), "jsmith: name-reused")
}

func TestANameThatCameLongAgoIsNoRename(t *testing.T) {
	w := newWorld(t, "ann")
	w.want(listOf("ann", "bea"))
	w.want(listOf("ann", "zoe", "bea"))
	w.now = w.now.Add(renameTakes)
	w.want(listOf("zoe", "bea"), "ann: left")
}

func TestMarksThatDisagreeWaitUntilTheyAgree(t *testing.T) {
	const rest = "owner,status,enabled\nzoe,active,yes\n"
	w := newWorld(t, "ann", "bea", "cat")
	w.want(mustParse(t, rest+"ann,active,yes\nbea,active,yes\ncat,active,yes\n"))
	w.want(mustParse(t, rest+"ann,active,no\nbea,left,no\ncat,suspended,no\n"), "bea: left", "ann: marks-unclear", "cat: marks-unclear")
	w.want(mustParse(t, rest+"ann,left,no\nbea,left,no\ncat,active,yes\n"), "ann: left")

	w = newWorld(t, "ann")
	w.want(mustParse(t, "owner,status\nann,active\nzoe,active\n"))
	w.want(mustParse(t, "owner,status\nann,\nzoe,active\n"), "ann: marks-unclear")
}

func TestToAcceptARefusedPlanSettlesNothingElse(t *testing.T) {
	w := newWorld(t, "ann", "bob")
	w.want(mustParse(t, "owner,account id\nann,1\nbob,2\nzoe,9\n"))
	refused := w.wantRefusal(mustParse(t, "owner,account id\nann,3\nzoe,9"), "cut short")
	if mended := w.want(mustParse(t, "owner,account id\nann,3\nzoe,9\n"), "bob: left", "ann: name-reused"); mended.ID == refused.ID {
		t.Error("two questions have one id")
	}
}

// The release of format 6 wrote the file. Bea had left, Cat's name had passed on, and Eve and the front desk had been accepted.
func TestAMemoryOfVersion1OpensWhole(t *testing.T) {
	w := newWorld(t, "ann", "bea", "cat", "dan", "eve", "fay", "gus", "front desk")
	data, err := os.ReadFile("testdata/version1.staff")
	if err == nil {
		w.memory, err = DecodeMemory(data)
	}
	if err != nil {
		t.Fatal(err)
	}
	p := w.want(w.file("owner,account id,active\nann,1,yes\nbea,2,no\ncat,33,yes\ndana,4,yes\neve,5,no\nfay,6,no\nzoe,9,yes\n"),
		"bea: left", "fay: left", "gus: left", "cat: name-reused", "front desk: never-in-directory", "eve: not-started", "dan: renamed")
	if asked := p.Memory.Asking(p.Remove[0].Key); !asked.First.Equal(time.Unix(1e9, 0)) || !slices.Equal(p.Unchecked, []string{"dan"}) {
		t.Errorf("asked %v, and %q are unchecked", asked, p.Unchecked)
	}
}
