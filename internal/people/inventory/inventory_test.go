package inventory

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
)

func TestSpreadsheetForms(t *testing.T) {
	want := []Row{
		{Request: "r1", Name: "gateway", Networks: []string{"clinic-a", "core"}, Voucher: new(true)},
		{Request: "r2", Name: "laptop", Networks: []string{"clinic-a"}, Tags: []string{"clinician"}},
	}
	forms := map[string]string{
		"plain":      "name,network,tags,voucher,request\ngateway,\"clinic-a,core\",,yes,r1\nlaptop,clinic-a,clinician,,r2\n",
		"semicolons": "sep=;\r\nname;network;tags;voucher;request\r\ngateway;clinic-a, core;;TRUE;r1\r\nlaptop;clinic-a;clinician;FALSE;r2",
		"tabs":       "name\tnetwork\ttags\tvoucher\trequest\rgateway\tclinic-a;core\t\tx\tr1\rlaptop\tclinic-a\tclinician\t\tr2\r",
		"title":      "The 19\" rack, 2027\n,,\n\nJoin Request,Room,Device name, Networks ,Tags,Voucher?,\nr1,1, gateway ,\"clinic-a\ncore\",,Y,\n,,,,\nr2,2,laptop,clinic-a,clinician\n",
	}
	for name, text := range forms {
		table, err := Parse(text)
		for i := range table.Rows {
			table.Rows[i].Line = 0
		}
		want[1].Voucher = map[string]*bool{"semicolons": new(false)}[name] // the others leave the cell empty
		if err != nil || table.Problems != nil || !reflect.DeepEqual(table.Rows, want) {
			t.Errorf("%s: got %+v, %v", name, table, err)
		}
	}
}

func TestEveryBadRowIsNamedByLine(t *testing.T) {
	table, err := Parse("Inventory\n\nrequest,voucher,room\nr1,,\"two\nlines\"\n,yes\nr3,perhaps\nr4,no,a,b\nr5\n")
	if err != nil {
		t.Fatal(err)
	}
	var bad []int
	for _, p := range table.Problems {
		bad = append(bad, p.Line)
	}
	if !reflect.DeepEqual(bad, []int{6, 7, 8}) || table.Rows[1].Line != 9 || !reflect.DeepEqual(table.Ignored, []string{"room"}) {
		t.Fatalf("got %+v", table)
	}
}

func TestAColumnWithValuesAndNoHeadingIsListed(t *testing.T) {
	table, err := Parse("request,room,, ,\nr1,1,,\nr2,2,,2027-02-01,\nr3,3, ,2027-03-01\n")
	if want := []string{"room", "column 4 (no heading)"}; err != nil || len(table.Rows) != 3 || !reflect.DeepEqual(table.Ignored, want) {
		t.Errorf("got %+v, %v", table, err)
	}
}

func TestRefusals(t *testing.T) {
	for text, want := range map[string]error{
		"":                                   wire.ErrMalformed,
		"request\nr1\nrequest,owner\nr2,b\n": wire.ErrMalformed,
		"name,network\na,b\n":                wire.ErrMalformed,
		"request,tag,tags\nr,a,b\n":          wire.ErrMalformed,
		"request,name\nr,\"open\nr2,b\n":     wire.ErrMalformed,
		"request\n" + strings.Repeat("r\n", MaxRows+1): wire.ErrOversized,
		"request\nr" + strings.Repeat(",", 1<<20):      wire.ErrOversized,
	} {
		if _, err := Parse(text); !errors.Is(err, want) {
			t.Errorf("%.30q: got %v, want %v", text, err, want)
		}
	}
	if table, err := Parse("request\n" + strings.Repeat("r\n", MaxRows)); err != nil || len(table.Rows) != MaxRows {
		t.Errorf("at the limit: %d rows, %v", len(table.Rows), err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("title\nrequest;name;voucher\nr;\"a\";yes\n")
	f.Fuzz(func(t *testing.T, text string) {
		table, _ := Parse(text)
		for _, row := range table.Rows {
			if row.Request == "" || row.Line < 2 {
				t.Fatalf("bad row %+v", row)
			}
		}
	})
}

func TestTwoDittoMarksInOneRowMoveNoCell(t *testing.T) {
	for _, comma := range []string{",", "\t", ";"} {
		table, err := Parse(strings.ReplaceAll("name,request,room,owner,expires\nlocum,qmesh-request1:a,\",\",14d\n", ",", comma))
		if err != nil || len(table.Problems) != 1 || len(table.Rows) != 0 {
			t.Errorf("with %q it gave %+v, %v", comma, table, err)
		}
	}
}

func TestADittoMarkAndAnInchMarkMoveNoCell(t *testing.T) {
	table, err := Parse("name,request,room,model,expires\nlocum,qmesh-request1:a,\",iPad 11\",14d\n")
	if err != nil || len(table.Problems) != 1 || len(table.Rows) != 0 {
		t.Errorf("it gave %+v, %v", table, err)
	}
}

func TestStrayQuotesMergeNoRows(t *testing.T) {
	for text, bad := range map[string]bool{
		"name\troom\trequest\nxray\t\"\tr1\nkiosk\t\"\tr2\n":                                 true,
		"room,name,via\n\",ward,gw1\n\",guest,gw2\n":                                         true,
		"name;via;room\nward;gw1;\"\nguest;gw2; \"\n":                                        true,
		"name,room,request\nxray,\"big,qmesh-request1:a\nkiosk,rack 19\",qmesh-request1:b\n": true,
		"name,room,request\nxray,\"Flat 2, High St,\nTown,\",r1\n":                           false,
		"name,room,request\nxray,\"\nFlat 2, High St\n\",r1\n":                               false,
		"name,room,request\nxray,1,\"Here, as asked:\nqmesh-request1:a\"\n":                  false,
	} {
		if table, err := Parse(text); err != nil || (len(table.Problems) == 1) != bad || (len(table.Rows) == 0) != bad {
			t.Errorf("%q: got %+v, %v", text, table, err)
		}
	}
}

func TestAHeadingIsReadRefusedOrClearlyAnother(t *testing.T) {
	for _, heading := range []string{"Expires on", "Expiration date", "Expires (YYYY-MM-DD)", "EXPIRY_DATE", "Access ends [UTC]"} {
		if table, err := Parse("request," + heading + "\nr,2027-03-01\n"); err != nil || table.Rows[0].Expires != "2027-03-01" {
			t.Errorf("%q gives %+v, %v", heading, table, err)
		}
	}
	for heading, meant := range map[string]column{
		"Valid until": expires, "End date": expires, "Contract end": expires, "Exipres": expires, "Warranty expiry": expires, "Last day": expires,
		"EndDate": expires, "ContractEnd": expires, "VALIDTO": expires, "LastDay": expires, "Termination date": expires, "Good thru": expires,
		"Owner email": owner, "Network (old)": networks, "Nettwork": networks, "Home network": networks, "Replacement for": replace, "Vouchers": voucher,
	} {
		if _, err := Parse("request," + heading + "\nr,x\n"); !errors.Is(err, wire.ErrMalformed) || !strings.Contains(err.Error(), heading) {
			t.Errorf("%q gives %v", heading, err)
		}
		if table, err := Parse("request," + heading + "," + string(meant) + "\nr,x,\n"); err != nil || len(table.Ignored) != 1 {
			t.Errorf("beside %q, %q gives %+v, %v", meant, heading, table, err)
		}
	}
	if table, err := Parse("request,Asset tag,End user,Serial,Model name,Vendor,Date,Department\nr\n"); err != nil || len(table.Ignored) != 7 {
		t.Errorf("other columns give %+v, %v", table, err)
	}
}

func TestATitleIsNotTakenForTheHeader(t *testing.T) {
	table, err := ParseForCodes("Name:,Spring roll-out\n\nname,network,owner\npc-1,clinic-a,ann\n")
	if want := []Row{{Line: 4, Name: "pc-1", Networks: []string{"clinic-a"}, Owner: "ann"}}; err != nil || !reflect.DeepEqual(table.Rows, want) {
		t.Errorf("got %+v, %v", table, err)
	}
}
