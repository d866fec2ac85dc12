package desks

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"qmesh/e2e/rig"
	"qmesh/internal/people/console/browser"
	"qmesh/internal/proof/lab/scenario"
)

// change has the three admins with key files approve a change.
func (d labDesks) change(args ...string) {
	d.t.Helper()
	id := d.Sign("admin1", atOffice, args...)
	d.Sign("admin2", atOffice, "approve", id)
	d.Sign("admin3", atOffice, "approve", id)
}

func TestACutOffDeskDoesNotSayThatAPhoneWorksAgain(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.change("edit", "clinic3-2", "--tag", "phone")
	d.Settle()
	d.change("set", "quarantine", "1", "--tag", "phone")
	d.Settle()
	const persian = "\u06af\u0645\u200c\u0634\u062f\u0647" // "lost", which is spelt with a joiner
	d.Run("clinic1-2", "report", "clinic3-2", "--reason", persian)
	p.Click("Approve the removal")
	p.See("Suspended by the approval of admin4")
	d.Wait("the phone's clinic suspends it", rig.AdminPatience, func() bool { return len(d.Status("clinic3-1").Quarantined) == 1 })

	d.Fault(scenario.Partition, "clinic2")
	p.Click("Take my approval back")
	p.See("Your answer may not have left your desk")
	if p.Shoot("taken-back-alone"); p.shows("works again") {
		t.Errorf("the phone is still suspended:\n%s", p.Text())
	}
	d.Do(scenario.Step{Do: scenario.Heal})
	d.Wait("the suspension ends", rig.AdminPatience, func() bool { return len(d.Status("clinic3-1").Quarantined) == 0 })
	p.See("clinic3-2 works again")

	d.Run("clinic1-2", "report", "clinic4-2", "--reason", persian)
	p.See(persian)
}

func TestFinishedRemovalsStayCompleteAndOutOfTheWay(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.change("remove", "clinic3-2")
	d.Settle("all", "!clinic3-2")
	d.change("remove", "clinic3-3")
	d.Settle("all", "!clinic3-2", "!clinic3-3")
	d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	complete := []string{"clinic3-2 is cut off at 14 of 14 devices", "clinic3-3 is cut off at 14 of 14 devices"}
	p.See(append(complete, "Change clinic3-1")...)
	p.Shoot("finished")
	if above, _, _ := strings.Cut(p.Text(), "Change clinic3-1"); strings.Contains(above, "clinic3-2 is removed") || !strings.Contains(above, "clinic3-3 is removed") {
		t.Errorf("want only the newest removal above what waits:\n%s", p.Text())
	}

	d.Fault(scenario.Stop, "clinic4")
	d.Fault(scenario.Stop, atDesk)
	p.See("mesh is not running")
	p.Click("Approve")
	p.See("Nothing was signed: the mesh is not running")
	p.stop()
	d.Fault(scenario.Start, atDesk)
	d.serve(atDesk, append([]string{"desk", "admin4"}, p.flags...)...)
	p.See("Your desk answers again")
	p.Miss("mesh is not running")
	p.Shoot("back")
	p.open(p.url)
	p.See(complete...)
}

// Safari clears a site's storage after a week without a visit.
func TestTheSpareLinkBringsBackAKeyUnderAPassphrase(t *testing.T) {
	const passphrase = "four unrelated long words"
	d := startDesks(t, deskOrg)
	p := d.pair("admin4", atDesk, d.site("approve.admin4.test"), passphrase)
	p.See("Keep your spare link")
	p.Shoot("spare")
	link := browser.Read(p.Tab, chromedp.Evaluate[string](`document.querySelector(".spare").textContent`))
	d.enrol(p, "admin4")

	p.evaluate(`const {box, salt} = await (await import("./storage.js")).get("key"), kept = JSON.stringify(await (await import("./wallet.js")).desk("vault"));
		window.guessable = kept.includes(box) || kept.includes(salt)`)
	if browser.Read(p.Tab, chromedp.Evaluate[bool]("guessable")) {
		t.Error("whoever reads the desk's disk can guess at the passphrase")
	}

	id := d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	p.open(p.url + "/desk.css")
	p.evaluate(`await new Promise((done) => (indexedDB.deleteDatabase("qmesh").onsuccess = done))`)
	p.open(link + "x")
	p.See("Unlock your approvals")
	p.open(link)
	p.Click("Approve")
	p.Type("Your passphrase", passphrase+"\r")
	d.counts(id, true)
}

func TestNoTapSignsALineThatIsFoldedAway(t *testing.T) {
	d, p := openPage(t, `{seed: 60, admins: 3, sites: [{name: clinic, count: 4, devices: 5}]}`)
	first := d.Sign("admin1", atDesk, "edit", "clinic4-3", "--tag", "imaging")
	d.Sign("admin1", atDesk, "edit", "clinic4-4", "--tag", "imaging")
	edit := []string{"edit", "--tag", "records"}
	for i := range 13 {
		edit = append(edit, fmt.Sprintf("clinic%d-%d", 1+i/4, 1+i%4))
	}
	p.Do(chromedp.EmulateViewport(390, 4000))
	long := d.Sign("admin1", atDesk, edit...)
	p.See("more line", "That leaves out 1 that you have not seen")
	p.Click("Approve all 2 above")
	d.counts(first, true)
	p.Miss("Signing…", "Approve all")
	p.Click("Approve")
	p.See("folded away, so nothing was signed", "clinic4-1")
	if slices.Contains(d.signers(long), "admin4") {
		t.Fatal("it signed a line that was never shown")
	}
	p.Click("Approve")
	d.counts(long, true)
}

func TestATakeBackThatArrivesLateIsToldWhatHoldsThen(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.change("edit", "clinic3-2", "--tag", "phone")
	d.Settle()
	d.change("set", "quarantine", "1", "--tag", "phone")
	d.Settle()
	report := strings.TrimSpace(d.Run("clinic1-2", "report", "clinic3-2"))
	p.Click("Approve the removal")
	p.See("Suspended by the approval of admin4")
	p.drop(isPost)
	p.Click("Take my approval back")
	p.See("Your rejection may not have arrived")
	d.Sign("admin2", atDesk, "approve", d.Sign("admin1", atDesk, "approve", report))
	p.drop("false")
	p.See("But that came too late: clinic3-2 is removed for good")
	p.Miss("works again")
}

// The third admin stays away, so the later change needs a vote from the phone, in a place that it had not signed.
func TestAnOpenPageCastsTheVotesThatItsApprovalImplies(t *testing.T) {
	d, p := openPage(t, deskOrg)
	ahead := d.Sign("admin1", atDesk, "edit", "clinic3-1", "--tag", "imaging")
	behind := d.Sign("admin1", atDesk, "edit", "clinic3-2", "--tag", "records")
	p.open(p.url + "/#id=" + behind)
	p.Click("Approve")
	d.counts(behind, true)
	p.See("Leave this page open")
	d.Sign("admin1", atDesk, "reject", ahead)
	d.Wait("the later change is logged", rig.AdminPatience, func() bool {
		d.TrySign("admin2", atDesk, "approve", behind)
		d.TrySign("admin1", atDesk, "approve", behind)
		return strings.Contains(d.Run(atDesk, "log"), "records")
	})
	if strings.Contains(d.Run(atDesk, "log"), "imaging") {
		t.Error("the change that nobody approved was logged too")
	}
}

func TestNoButtonThatLooksLikeARetryDiscardsARejection(t *testing.T) {
	_, p := openPage(t, deskOrg)
	p.evaluate(`const card = {title: "Change it", signed: 1, needs: 3, answered: true, approve: {label: "Sign again"}, reject: {label: "Take my approval back"}, unsent: {note: "unsent", rejects: true}};
		(await import("./cards.js?apart")).showCards(document.body.appendChild(document.createElement("div")), [card], [], {})`)
	if p.See("Change it"); p.shows("Sign again") || !p.shows("Do not send it") {
		t.Error(p.Text())
	}
}

func TestASpareLinkThatIsCutShortLocksNobodyOut(t *testing.T) {
	_, p := openPage(t, deskOrg)
	p.open(p.url + "/#spare=cut")
	p.See("That spare link is cut short", "Nothing waits for you")
}

func TestTheDecidingApprovalIsConfirmed(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.Sign("admin2", atDesk, "approve", d.Sign("admin1", atDesk, "edit", "clinic3-1", "--tag", "imaging"))
	p.See("Signed by 2 of the 3")
	p.Click("Approve")
	p.See("“Change clinic3-1”", "You approved it. It is in force.")
}

func TestAnOpenPageVotesAcrossAChangeOfAdmins(t *testing.T) {
	d, p := openPage(t, deskOrg)
	key := filepath.Join(t.TempDir(), "admin5")
	d.Run(atDesk, "keygen", key, "--name", "admin5", "--no-passphrase")
	replacement := d.Sign("admin1", atDesk, "admin", "add", key+".pub", "--replace", "admin3")
	behind := d.Sign("admin1", atDesk, "edit", "clinic3-2", "--tag", "records")
	p.See("Replace admin admin3", "Change clinic3-2")
	for _, id := range []string{replacement, behind} {
		p.Click("Approve")
		d.counts(id, true)
		p.Miss("Signing…", "is being sent")
	}
	d.Sign("admin2", atDesk, "approve", replacement, behind)
	d.Wait("the later change is logged", rig.AdminPatience, func() bool {
		d.TrySign("admin2", atDesk, "approve", "--all")
		d.TrySign("admin1", atDesk, "approve", "--all")
		return strings.Contains(d.Run(atDesk, "log"), "records")
	})
}
