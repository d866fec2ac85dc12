package staff

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/lists"
)

func mustParse(t *testing.T, text string) List {
	t.Helper()
	l, _, err := ParseCSV(text, time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestAFileAsPeopleSaveItReadsLikeACleanOne(t *testing.T) {
	for _, text := range []string{
		"owner,enabled\nann,true\nbea,false\n",
		"Staff on 1 May\r\n\r\nName;Owner ;Status\r\nA;ann;On leave\r\n;;\r\nB; bea ;Left",
		"Staff list,,\nOwner:,Human Resources,\n,,\nOwner,Ward,Status\nann,A,Active\nbea,A,Terminated\n",
		"Owner;Status (yes/no);Marital status;Note: end date\nann;LOCKED_OUT;single;\nbea;DEPROVISIONED;;2020-01-31\n",
		",owner,role,site,status\n0,ann,Owner,Leavenworth,Active\n1,bea,Nurse,Hill,Left\n",
		"Owner,Role,Active\nann,Owner,Active\nbea,Nurse,Left\n,Vacant,Active\n",
		"Account disabled\tOWNER\n\tann\nx\tbea\n",
		"owner;;active;\nann;;Yes;\nowner;;active;\nbea;;No;\n",
		"#TYPE ADUser\n\"Owner (e-mail)\",\"Address\",\"Enabled\",\"Note\"\n\"ann\",\"1 High St,\nTown\",\"True\"\n\"bea\",\"\",\"False\",\"\"\n",
	} {
		got := lists.Map(mustParse(t, text).Accounts, func(a Account) string { return fmt.Sprint(a.Names, a.Active) })
		if fmt.Sprint(got) != "[[ann] true [bea] false]" {
			t.Errorf("%q reads as %v", text, got)
		}
	}
}

func TestADoubtfulFileIsRefusedWithItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                       "no current staff",
		"<html>Sign in</html>":                   `"owner" column`,
		"owner,status\nann,N\n":                  `"N" under "status"`,
		"owner,Beschäftigung\nann,Terminated\n":  "may mark a leaver",
		"owner\nann\nowner,status\nbea,active\n": "line 1 is like a header, and so is line 3",
		"owner,site\nann,a\nsite,owner\nb,bea\n": "line 3: this is like a second header",
		"Owner,Role,Active\nann,Nurse,yes\nName,Owner,Active\nB,bea,yes\n": "line 3: this is like a second header",
		"Owner,Role,Active\nann,Nurse,Active\nRole,Owner,Active\n":         "line 3: this is like a second header",
		"Owner,HR,Status,Final\nOwner,active,,\nann,no,,\n":                "line 1 is like a header, and so is line 2",
		"owner\nDoe, Ann\n":                      "line 2: 2 cells",
		"owner\nJos\ufffd\n":                     "not UTF-8",
		"owner\nann\n\x00\x00\x00":               "not UTF-8",
		"owner,status\nann,part-time\n":          `"part-time" under "status"`,
		"name,owner\nA,ann\nB":                   "line 3: the row stops",
		"owner,site\nann,\"\nbea,x\ncat,\"\n":    "runs on",
		"owner,site\nann,\"north":                "line 2",
		"owner,account id\nann,1E+9\nbea,1E+9\n": "also on line 2",
	} {
		if _, _, err := ParseCSV(text, time.Time{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func TestNoCutOfAFileRemovesAnybody(t *testing.T) {
	owners := []string{"ann", "ann-2", "Doe, Bea", "cat", "dan"}
	for _, whole := range []string{
		"owner\nann\nann-2\n\"Doe, Bea\"\ncat\ndan\n",
		"site,owner,active\r\na,ann,yes\r\na,ann-2,yes\r\nb,\"Doe, Bea\",yes\r\nb,cat,yes\r\nb,dan,yes",
		"owner\ncat\nann\nann-2\n\"Doe, Bea\"\ndan\ncat\n", // its last row is also its first
	} {
		w := newWorld(t, owners...)
		w.want(mustParse(t, whole))
		for n := range len(whole) {
			if l, _, err := ParseCSV(whole[:n], time.Time{}); err == nil {
				if p, err := w.plan(l); err == nil && len(p.Objections) == 0 && len(p.Remove) > 0 {
					t.Errorf("%q removes %v", whole[:n], p.Remove)
				}
			}
		}
	}
}

func TestAFileThatIsLessWholeThanTheLastIsDoubted(t *testing.T) {
	w := newWorld(t, "ann", "bea", "cat")
	first := mustParse(t, "owner,site\nann,a\nbea,b\ncat,c\n")
	first.File.Saved = time.Unix(2e9, 0)
	w.want(first)
	w.wantRefusal(mustParse(t, "owner,site\nann,a\n,b\ncat,c\n"), "no owner")
	w.wantRefusal(mustParse(t, "owner,site\ncat,c\nann,a"), "has no end")
	older := mustParse(t, "owner,site\nann,a\ncat,c\n")
	older.File.Saved = time.Unix(1e9, 0)
	w.wantRefusal(older, "older")
	w.want(mustParse(t, "owner,site\nann,a\ncat,c\n"), "bea: left")
}

func TestAColumnThatMayMarkLeaversIsNeverPassedOver(t *testing.T) {
	for _, heading := range []string{
		"Employee Status", "user.status", "Status [READ ONLY]", "Block credential", "Terminated", "Termination Date", "Leaving date", "End Date",
		"AccountExpirationDate", "Disabled", "Active (pension scheme)", "Actve",
	} {
		if _, _, err := ParseCSV("owner,status,"+heading+"\nann,active,\n", time.Time{}); err == nil || !strings.Contains(err.Error(), heading) {
			t.Errorf("%q gave %v", heading, err)
		}
	}
	mustParse(t, "owner,Department,Disability,State,Start date,Gender,Manager,Job title,Last logon\nann\n")
}
