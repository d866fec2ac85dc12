package desks

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"qmesh/e2e/rig"
	"qmesh/internal/people/console/browser"
	"qmesh/internal/proof/lab/scenario"
)

const haveRead = "I have read this"

const atDesk, atOffice = "clinic2-1", "clinic1-1"

// openPage makes a phone the fourth admin, so that a change needs three.
func openPage(t testing.TB, org string) (labDesks, *phone) {
	d := startDesks(t, org)
	p := d.pair("admin4", atDesk, d.site("approve.admin4.test"), "")
	d.enrol(p, "admin4")
	return d, p
}

func (d labDesks) counts(id string, so bool) {
	d.t.Helper()
	d.Wait(fmt.Sprint("admin4 counts: ", so), 20*time.Second, func() bool { return slices.Contains(d.signers(id), "admin4") == so })
}

// drop has the phone lose its requests that match a condition on path and init, or with "false" none.
func (p *phone) drop(condition string) {
	p.divert(condition, "Promise.reject(new TypeError())")
}

func TestATapIsKeptOrRefusedInPlainWords(t *testing.T) {
	d, p := openPage(t, deskOrg)
	id := d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	p.See("Change clinic3-1")

	d.Fault(scenario.Stop, atDesk)
	p.See("mesh is not running on your desk's machine", "may be out of date")
	p.Click("Approve")
	p.See("Nothing was signed")
	p.Shoot("daemon-stopped")
	d.Fault(scenario.Start, atDesk)
	p.Miss("may be out of date")
	d.counts(id, false)

	// The signal goes between the signing and the sending, and the page is closed meanwhile.
	p.drop(`init.method === "POST"`)
	p.Click("Approve")
	p.See("Your answer is kept on this phone, and may not have arrived")
	p.Shoot("kept")
	d.counts(id, false)
	p.open(p.url)
	p.See("You approved it.")
	d.counts(id, true)

	p.drop("true")
	p.Click("Take my approval back")
	p.See("Nothing was signed: this phone cannot reach your desk", "You approved it.")
	p.drop("false")
	p.Click("Take my approval back")
	p.See("You rejected it.")
	d.counts(id, false)

	// A card that has gone stale signs no other words than its own.
	d.Run("clinic1-2", "report", "clinic3-2", "--reason", "mislaid")
	p.See("mislaid")
	p.drop(`path.includes("state")`)
	d.Sign("admin1", atDesk, "remove", "clinic3-2", "--reason", "another story")
	p.Click("Approve the removal")
	p.See("Nothing was signed: it changed while you were reading")
	p.drop("false")
	p.See("another story", "mislaid", "Signed by 1 of the 3")

	d.Fault(scenario.Partition, "clinic2")
	p.See("desk is cut off from the other clinics")
	p.Shoot("alone")
}

func TestCardsFollowWhatOthersDo(t *testing.T) {
	d, p := openPage(t, deskOrg)
	report := d.Run("clinic1-2", "report", "clinic3-2", "--reason", "in a drawer")
	p.See("Remove clinic3-2", "in a drawer")
	d.Sign("admin1", atOffice, "reject", report)
	p.Miss("Remove clinic3-2")

	removal := d.Sign("admin1", atOffice, "remove", "clinic3-2", "--reason", "<img src=x> \u202eabc\x1b[2J")
	d.Sign("admin2", atOffice, "reject", removal)
	p.See(`<img src=x> \u202eabc\u001b[2J`, "Rejected by admin2")
	p.Click("Reject")
	p.See("You rejected it.")
	d.Sign("admin1", atOffice, "reject", removal)
	p.See("You rejected it. It no longer waits, and is not in force.")
	p.Click(haveRead)
	p.Miss("Remove clinic3-2")

	// Now it really is stolen, while one clinic is out of touch.
	d.Fault(scenario.Partition, "clinic4")
	report = d.Run("clinic1-2", "report", "clinic3-2", "--reason", "really gone")
	d.Sign("admin1", "clinic1-2", "approve", report)
	p.See("really gone", "Signed by 1 of the 3")
	if p.shows("You rejected") || p.shows("Rejected by") {
		t.Errorf("an old rejection sticks to a new theft:\n%s", p.Text())
	}
	d.Sign("admin2", "clinic1-2", "approve", report)
	d.Sign("admin3", "clinic1-2", "approve", report)
	p.See("clinic3-2 is removed", "cut off at 11 of 15 devices", "phone them: clinic4")
	p.Miss("Approve the removal", "Reject")
	d.Settle("clinic1", "clinic2")
	p.open(p.url)
	p.See("cut off at 11 of 15 devices", "phone them: clinic4")
	p.Shoot("clinic-unheard")
	for range 8 {
		if time.Sleep(time.Second); p.shows("desk is cut off") {
			t.Fatal("it takes another clinic's outage for its own")
		}
	}
	d.Do(scenario.Step{Do: scenario.Heal})
	p.See("cut off at 15 of 15 devices")
}

func TestThePageHidesNothingAndSaysItPlainly(t *testing.T) {
	d, p := openPage(t, `{seed: 60, admins: 3, sites: [{name: clinic, count: 4, devices: 8}]}`)
	first := d.Sign("admin1", atOffice, "edit", "clinic3-7", "--tag", "imaging")
	queued := d.Sign("admin1", atOffice, "edit", "clinic4-7", "--tag", "imaging")
	d.Sign("admin1", atOffice, "rules", "add", "clinic3", "network:clinic1,tag:imaging -> device:clinic3-7 tcp/104")
	key := filepath.Join(t.TempDir(), "admin5")
	d.Run(atOffice, "keygen", key, "--name", "admin5", "--no-passphrase")
	replacement := d.Sign("admin1", atOffice, "admin", "add", key+".pub", "--replace", "admin3")
	p.See("Replace admin admin3", "This changes who decides", "from devices of clinic1 tagged imaging to clinic3-7, over TCP port 104", "That leaves out 2")
	p.evaluate(`document.querySelector(".warning").scrollIntoView({block: "center"})`)
	p.Shoot("warnings")
	p.Click("Approve all 2 above")
	d.counts(first, true)
	d.counts(queued, true)
	d.counts(replacement, false)
	d.Sign("admin2", atOffice, "approve", queued)
	p.See("This change is approved, and waits behind change "+first, "Go to change "+first, "An approved change waits behind this one")
	p.evaluate(`document.querySelector(".cards details").scrollIntoView({block: "end"})`)
	p.Shoot("held-up")
	p.Miss("To drop that change")
	p.Click("All the ways to free it")
	p.See("To drop that change")

	const reports = 25
	for i := range reports {
		d.Run(fmt.Sprint("clinic1-", 1+i/5), "report", fmt.Sprintf("clinic%d-%d", 1+i%4, 1+i/4), "--reason", fmt.Sprintf("number %d.", i))
	}
	for i := range reports {
		p.See(fmt.Sprintf("number %d.", i))
	}
	if text := p.Text(); strings.Index(text, "number 24.") > strings.Index(text, "number 0.") {
		t.Error("the newest report does not come before the oldest")
	}

	// Enter opens the one match, and Back stays in the page.
	p.Type("Name, owner, site or tag", "clinic2-7")
	p.See("clinic2-7")
	p.Do(chromedp.KeyEvent("\r"))
	p.See("Remove clinic2-7", "Back to all that waits")
	browser.Read(p.Tab, chromedp.Evaluate[bool]("(history.back(), true)"))
	p.See("number 24.")
}

// On an iPhone a notification opens another browser than the one on the home screen, with the same passkey.
func TestThePasskeyOpensABrowserWithEmptyStorage(t *testing.T) {
	d, p := openPage(t, deskOrg)
	first := d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	p.See("Change clinic3-1")
	p.drop(`init.method === "POST"`)
	p.Click("Approve")
	p.See("Your answer is kept")

	p.swapBrowser()
	p.open(p.url + "/#id=" + first)
	p.See("Unlock your approvals")
	p.Shoot("locked")
	p.Click("Unlock with my passkey")
	p.Click("Reject")
	p.See("You rejected it.")

	// The first browser's approval was made from a record that has since moved on.
	// A page that is already open must find that out by itself.
	p.swapStorage()
	p.See("Your last answer was not counted")
	d.counts(first, false)

	// A desk that has lost the record gets it back from the browser.
	p.stop()
	d.must(os.Remove(filepath.Join(d.StateDir(atDesk), "desk-vault")))
	p.See("cannot reach your desk")
	d.serve(atDesk, append([]string{"desk", "admin4"}, p.flags...)...)
	p.Miss("cannot reach your desk")
	p.Click("Approve")
	d.counts(first, true)

	// Once the phone is lost its passkey opens nothing, and a new link works in the tab that says so.
	link := d.Run(atDesk, append([]string{"desk", "admin4", "--new-browser"}, p.flags...)...)
	p.Click("Unlock with my passkey")
	p.See("open the whole link")
	p.evaluate(fmt.Sprintf("location.href = %q", strings.TrimSpace(link)))
	p.See("Make the key of admin4")
}

func TestASearchPutsAClinicBeforeThoseWithLikeNames(t *testing.T) {
	d, p := openPage(t, `{seed: 62, admins: 3, devices: [{on: "*annex*", off: true}], sites: [{name: clinic, count: 3, devices: 2},
		{name: annex, count: 2, devices: 40, no_gateway: true}, {name: a-annex, count: 2, devices: 110, no_gateway: true}]}`)
	p.Type("Name, owner, site or tag", "annex1")
	p.See("\nannex1-1 ", "\nannex1-40", "50 more devices")
	p.Type("Name, owner, site or tag", "annex2-40")
	p.See("\nannex2-40 key")
	for _, admin := range rig.AdminRange(1, 3) {
		d.Sign(admin, atOffice, "remove", "annex2-40")
	}
	p.Miss("\nannex2-40 key")
}

// The release before the vault kept the record, and any bundle that was unsent, under other names and only in the browser.
func TestABrowserOfTheLastReleaseKeepsItsKey(t *testing.T) {
	d, p := openPage(t, deskOrg)
	id := d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	p.See("Change clinic3-1")
	p.drop(`init.method === "POST"`)
	p.Click("Approve")
	p.See("Your answer is kept")
	p.evaluate(`const s = await import("./storage.js"), {record, bundle} = await s.get("deposit"); await s.put({deposit: null, record, unsent: bundle})`)
	d.must(os.Remove(filepath.Join(d.StateDir(atDesk), "desk-vault")))
	p.open(p.url)
	d.counts(id, true)
	p.Click("Take my approval back")
	d.counts(id, false)
}

func TestThePageTellsTheSameAccountAsTheLog(t *testing.T) {
	d, p := openPage(t, deskOrg)
	const phone = "clinic3-2"
	change := func(args ...string) {
		id := d.Sign("admin1", atOffice, args...)
		d.Sign("admin2", atOffice, "approve", id)
		d.Sign("admin3", atOffice, "approve", id)
		d.Settle()
	}
	change("edit", phone, "--tag", "phone")
	change("set", "quarantine", "1", "--tag", "phone")

	report := d.Run("clinic1-2", "report", phone, "--reason", "mislaid")
	d.Sign("admin1", "clinic1-2", "approve", report)
	p.See("Suspended by the approval of admin1,")
	p.Click("Approve the removal")
	p.See("Suspended by the approval of admin1, admin4,")
	d.Sign("admin1", "clinic1-2", "reject", report)
	p.See("Suspended by the approval of admin4,", "Signed and withdrawn by admin1.", "Signed by 1 of the 3")
	p.Shoot("suspended")

	d.Sign("admin2", atDesk, "remove", phone)
	d.Sign("admin3", atDesk, "remove", phone)
	d.Wait("every receipt is counted", rig.AdminPatience, func() bool {
		if p.shows("phone them") {
			t.Fatalf("every clinic is connected:\n%s", p.Text())
		}
		return p.shows("cut off at 15 of 15 devices")
	})
	p.See(phone+" is removed", "Decided by admin2, admin3, admin4.", "Signed and withdrawn by admin1.")
	d.Wait("the removal is logged", rig.AdminPatience, func() bool {
		for _, admin := range rig.AdminRange(1, 3) {
			d.Sign(admin, atDesk, "approve", "--all")
		}
		return len(rig.LogRows(t, d.Lab, atDesk, "remove "+phone+" ")) > 0
	})
	d.Settle("all", "!"+phone)
	p.open(p.url)
	p.See(phone+" is removed", "Decided by admin2, admin3, admin4.", "Signed and withdrawn by admin1.", "mislaid")
	p.Shoot("decided")
	row := rig.LogRows(t, d.Lab, atDesk, "remove "+phone+" ")[0]
	if row["signers"] != "admin2 admin3 admin4" || row["withdrew"] != "admin1" {
		t.Errorf("the CSV says %v", row)
	}
}
