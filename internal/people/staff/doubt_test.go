package staff

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/lists"
)

func TestAStarterIsGuardedAsTheStaffAre(t *testing.T) {
	const before = "owner,active\nann,yes\nbea,yes\n"
	w := newWorld(t, "ann", "bea", "Zoë")
	w.run(mustParse(t, before))
	w.want(mustParse(t, before+"Zoë,no\n"), "Zoë: not-started")
	if p := w.wantRefusal(mustParse(t, before), "cut short"); !p.RestsOnAbsence {
		t.Error("a server would not be read again")
	}
	w.want(mustParse(t, before+"Zoë,no\ncat,yes\n"), "Zoë: not-started")
	w.want(mustParse(t, before+"Zoe,no\ncat,yes\n"), "Zoë: doubtful")
}

func TestAnOlderFileDisablesNobody(t *testing.T) {
	w := newWorld(t, "ann", "bea")
	older, newer := mustParse(t, "owner,active\nann,no\nbea,yes\n"), mustParse(t, "owner,active\nann,yes\nbea,yes\n")
	older.File.Saved, newer.File.Saved = time.Unix(1e9, 0), time.Unix(2e9, 0)
	w.want(newer)
	w.wantRefusal(older, "older")
}

func TestAFileInAnotherOrderCannotHideACut(t *testing.T) {
	w, staff := clinics(t)
	export := func(rows []string) List { return mustParse(t, "owner\n"+strings.Join(rows, "\n")+"\n") }
	w.want(export(staff))
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		shuffled := lists.Map(random.Perm(len(staff)), func(i int) string { return staff[i] })
		w.wantRefusal(export(shuffled[:len(staff)-1-random.IntN(30)]), "cut short")
		if p, err := w.plan(export(shuffled)); err != nil || len(p.Objections) > 0 {
			t.Errorf("seed %d: a whole file gave %v %q", seed, err, p.Objections)
		}
	}
	w.want(export(append(staff[1:], "hired")), "staff-0: left-or-renamed")
}

func TestAnEmptyCellDoesNotSayThatSomeoneWorks(t *testing.T) {
	for _, text := range []string{"owner,active\nann,x\nbea,\n", "owner,Enabled\nann,True\nbea, \n"} {
		if _, _, err := ParseCSV(text, time.Time{}); err == nil || !strings.Contains(err.Error(), "line 3: ") {
			t.Errorf("%q gave %v", text, err)
		}
	}
	for _, text := range []string{"owner,status\nann,\nbea,left\n", "owner,active,note\nann,yes,\nbea,no,\n,,2 rows\n"} {
		if got := lists.Map(mustParse(t, text).Accounts, func(a Account) bool { return a.Active }); fmt.Sprint(got) != "[true false]" {
			t.Errorf("%q reads as %v", text, got)
		}
	}
}

func TestAFileThatNoLongerMarksLeaversIsRefused(t *testing.T) {
	w := newWorld(t, "ann", "bea")
	w.want(mustParse(t, "owner,status\nann,active\nbea,active\n"))
	p := w.wantRefusal(mustParse(t, "owner,code\nann,L\nbea,A\n"), "no longer has a column")
	w.accept(p)
	w.want(mustParse(t, "owner\nann\nbea\n"))
}

func TestNobodyHasLeftForBeingOutsideAnotherSearch(t *testing.T) {
	directory, s := serve(t, "ldaps", "", manyPeople(3))
	w := newWorld(t, "staff-0", "staff-1", "locum")
	w.run(mustParse(t, "owner\nlocum\nstaff-0\nstaff-1\n"))
	w.accept(w.wantRefusal(mustRead(t, s), "another source"))

	narrower := s
	narrower.Filter = "(&" + s.Filter + "(!(uid=staff-1)))"
	w.wantRefusal(mustRead(t, narrower), "another source")
	directory.Delete("staff-1")
	w.want(mustRead(t, s), "staff-1: left")
}

// A leaver's address is often given to a colleague, so that no mail is lost.
func TestADeviceWhoseOwnersNameIsHandedOnNeedsAPersonUntilItIsSettled(t *testing.T) {
	w := newWorld(t, "ann", "ann")
	w.want(listOf("ann=1", "bea=2"))
	after := listOf("-old=1", "bea=2", "ann=2")
	w.run(after)
	w.give("ann", "later")
	w.devices[0].Owner = "bea"
	p := w.want(after, "ann: name-reused")
	if len(p.Keep) != 1 || p.Keep[0].Name != "pc-2" || !p.Keep[0].NeedsAPerson() {
		t.Errorf("keeps %+v", p.Keep)
	}
	p.Settle()
	w.accept(p)
	w.want(after)
}
