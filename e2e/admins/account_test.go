package admins

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/incident"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

func (c coop) rowsOn(at, text string) []map[string]string {
	c.t.Helper()
	return rig.LogRows(c.t, c.Lab, at, text)
}

// recordOf writes a record, and returns what it proves and its words.
func (c coop) recordOf(at, device string) (a incident.Account, text string) {
	c.t.Helper()
	file := filepath.Join(c.t.TempDir(), "record")
	c.Try(at, "receipts", device, "--wait", "1s", "--report", file) // it fails while a receipt is missing
	c.must(json.Unmarshal([]byte(c.Run(at, "receipts", "verify", file, "--json")), &a))
	data, err := os.ReadFile(file)
	c.must(err)
	text, _, _ = strings.Cut(string(data), "-----BEGIN")
	return a, text
}

// logs has some admins sign whatever waits, until a device's removal is in the log.
func (c coop) logs(admins []int, at, device string) {
	c.t.Helper()
	c.Wait(device+"'s removal is logged", rig.AdminPatience, func() bool {
		c.each(admins, at, "approve", "--all")
		return len(c.rowsOn(at, "remove "+device+" ")) > 0
	})
}

func (c coop) same(what string, got, want any) {
	if c.t.Helper(); fmt.Sprint(got) != fmt.Sprint(want) {
		c.t.Errorf("%s: %v, want %v", what, got, want)
	}
}

// Four admins sign and withdraw, and five others then remove the device. In between, the first of those
// votes further up, and so cannot vote on the entry that holds the withdrawn votes.
func TestEveryAccountNamesWhoSignedAndWhoWithdrew(t *testing.T) {
	c := startCoop(t, "")
	const desk, gateway = "clinic1-1", "clinic2-gateway"
	const signers, withdrew = "admin1 admin2 admin3 admin4 admin5", "admin6 admin7 admin8 admin9"
	for _, device := range []string{"clinic3-1", "clinic3-2", "clinic4-1", "clinic4-2"} {
		id := c.as(6, desk, "remove", device, "--reason", "mistaken")
		c.each([]int{7, 8, 9}, desk, "approve", id)
		c.each([]int{6, 7, 8, 9}, desk, "reject", id)
		edit := c.as(1, desk, "edit", "clinic1-2", "--tag", device)
		c.Wait("a whole roll call frees admin1 to pass its edit", rig.AdminPatience, func() bool { // the gateway may only just have restarted
			return strings.Contains(c.TrySign("admin1", desk, "reject", edit).Stderr, "Every device has heard")
		})
		c.each([]int{1, 2, 3, 4}, desk, "remove", device, "--reason", "stolen")
		order := c.pending(desk).Waiting[0].Order
		c.same("pending", []any{order.Signed, order.Withdrew}, "[[admin1 admin2 admin3 admin4] ["+withdrew+"]]")
		c.as(5, desk, "remove", device)
		c.logs(firstFive, desk, device)
		c.Settle()

		c.Fault(scenario.Restart, gateway)
		row := c.rowsOn(gateway, "remove "+device+" ")[0]
		c.same("the CSV", []string{row["signers"], row["withdrew"], row["reason"]}, []string{signers, withdrew, "stolen"})
		rig.WantText(t, c.Run(gateway, "log", "--last", "3"), "signed and withdrawn by admin6, admin7, admin8, admin9")
		a, text := c.recordOf(gateway, device)
		c.same("the record", []any{a.Names(), a.Withdrew, a.TooLate, a.Reason}, "[["+signers+"] ["+withdrew+"] [] stolen]")
		if _, table, _ := strings.Cut(text, "\nADMIN "); strings.Contains(table, "admin9") {
			t.Errorf("the record lists admin9 among the signers:\n%s", text)
		}
	}
}

// The order is completed by text, and other admins then sign it into the log.
func TestTheAccountNamesWhoDecidedAndNotWhoLogged(t *testing.T) {
	c := startCoop(t, "")
	const desk, device = "clinic1-gateway", "clinic4-1"
	before := time.Now().Truncate(time.Second)
	c.must(c.signedBy(desk, c.keyOf(device), firstFive...).Err())
	barred := time.Now()
	c.Wait("the daemon says what waits", rig.AdminPatience, func() bool { return strings.Contains(c.Log(desk), "waiting to be logged") })
	if log := c.Log(desk); strings.Contains(log, "0 of 5") {
		t.Errorf("a removal that has bitten is said to be unsigned:\n%s", log)
	}
	c.logs([]int{5, 6, 7, 8, 9}, desk, device)

	row := c.rowsOn(desk, "remove "+device+" ")[0]
	c.same("the CSV", row["signers"], "admin1 admin2 admin3 admin4 admin5")
	if at, err := time.Parse(time.RFC3339, row["effective"]); err != nil || at.Before(before) || at.After(barred) {
		t.Errorf("it took effect at %v, and the CSV says %q", barred, row["effective"])
	}
	rig.WantText(t, c.Run(desk, "log"), "decided by admin1, admin2, admin3, admin4, admin5")
	a, _ := c.recordOf(desk, device)
	c.same("the record", a.Names(), "[admin1 admin2 admin3 admin4 admin5]")
}

func TestDismissingTakesBackOneSignatureAndEverySuspensionIsTold(t *testing.T) {
	c := startCoop(t, "")
	const phone, desk, gateway = "clinic4-1", "clinic1-1", "clinic2-gateway"
	c.allowQuarantine("1")
	report := c.Run(desk, "report", phone, "--reason", "lost")
	c.as(6, desk, "approve", report)
	c.suspend(everywhere, phone)
	c.as(6, desk, "reject", report)
	c.suspend(everywhere)
	c.nothingWaits()

	report = c.Run(desk, "report", phone, "--reason", "lost again")
	c.each([]int{7, 8}, desk, "approve", report)
	c.suspend(everywhere, phone)
	c.Fault(scenario.Restart, gateway)
	const still = phone + " is still suspended, by the signature of admin8"
	rig.WantText(t, c.TrySign("admin7", desk, "reject", report).Stderr, still)
	c.Wait("the other admins are told so", rig.AdminPatience, func() bool { return strings.Contains(c.Log("clinic3-gateway"), "false alarm, but "+still) })
	rig.WantText(t, c.Run(desk, "pending"), "by the signature of admin8")
	rig.WantText(t, c.Run(desk, "pending"), "admin7 had signed its order, and withdrew")

	c.each([]int{1, 2, 3, 4}, desk, "remove", phone)
	c.logs([]int{8, 1, 2, 3, 4}, desk, phone)
	c.Settle()
	a, text := c.recordOf(gateway, phone)
	rows := c.rowsOn(gateway, "was suspended")
	if len(a.Suspensions) != 2 || len(rows) != 2 {
		t.Fatalf("the CSV has %v, and the record:\n%s", rows, text)
	}
	first, second := a.Suspensions[0], a.Suspensions[1]
	c.same("the false alarm", []any{first.By, first.End, first.Withdrew}, "[[admin6] released [admin6]]")
	c.same("its row", []string{rows[0]["signers"], rows[0]["withdrew"], rows[0]["reason"]}, []string{"admin6", "admin6", first.Reason})
	if !slices.Contains(second.By, "admin7") || !slices.Contains(second.By, "admin8") || second.End != account.Removed || second.From < first.Until {
		t.Errorf("the second suspension is %+v", second)
	}
	rig.WantText(t, text, "released; withdrawn by admin6")
	rig.WantText(t, c.Run(gateway, "log"), "was suspended by admin6, and released at")
	if len(a.Reports) != 2 || a.Reports[0].DismissedBy != "admin6" || a.Reports[1].DismissedBy != "admin7" {
		t.Errorf("the record's reports are %+v", a.Reports)
	}
}

// The only voucher has lost its receipts, and has more devices to ask than it may in one second.
func TestReceiptsComeFromEveryOnlineDeviceWhenThousandsAreOff(t *testing.T) {
	c := coop{labtest.Start(t, `{seed: 61, lease: 48h, admins: 1, quorum: 1, sites: [{name: clinic, count: 1, devices: 10}]}`), t}
	const gateway, thief = "clinic1-gateway", "clinic1-1"
	var requests []string
	scope := wire.Scope{Log: c.Status(gateway).Log}
	for i := range 5000 {
		id := store.NewIdentity("", nil)
		r, err := roster.NewRequest(scope, id.Key(), id.TunnelPublic(), fmt.Sprint("off-", i))
		c.must(err)
		requests = append(requests, r.String())
	}
	c.change([]int{1}, gateway, "add", "--network", "stock", rig.TempFileOf(t, []byte(strings.Join(requests, "\n"))))
	c.Settle()
	c.change([]int{1}, gateway, "remove", thief)
	c.Settle("all", "!"+thief)
	time.Sleep(2 * time.Second) // each device offers its receipt once, within a second
	c.Fault(scenario.Stop, gateway)
	db, err := store.Open(filepath.Join(c.StateDir(gateway), store.DatabaseFile), time.Minute, func(uint64, error) {})
	c.must(err)
	lost := store.Batch{}
	for pair, err := range db.Scan("receipt/") {
		c.must(err)
		lost[pair.Key] = nil
	}
	if len(lost) == 0 {
		t.Fatal("no receipt was found to lose, so the gateway may need to ask nobody")
	}
	db.Keep(lost)
	c.must(db.Close())
	c.Fault(scenario.Start, gateway)
	c.WaitStatus("it is back", rig.AdminPatience, rig.LeaseValid, gateway)
	service := c.Service(gateway)
	defer service.Close()
	c.Wait("each one that is online has given its receipt", 30*time.Second, func() bool {
		r, err := service.Receipts(t.Context(), thief)
		return err == nil && len(r.Signed) == len(c.Select("all", "!"+thief))
	})
}

func TestALargeWrongFileIsRefusedForWhatItIs(t *testing.T) {
	l := labtest.Start(t, `{seed: 62, admins: 1, quorum: 1, sites: [{name: clinic, count: 1, devices: 1}]}`)
	junk := make([]byte, 2<<20)
	rand.Read(junk[1:])
	file := rig.TempFileOf(t, junk)
	for range 10 {
		if r := l.Try("clinic1-gateway", "import", file); r.Exit == 0 || !strings.Contains(r.Stderr, string(wire.ErrMalformed)) {
			t.Fatalf("%+v", r)
		}
	}
}
