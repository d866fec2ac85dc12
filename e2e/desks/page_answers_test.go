package desks

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"qmesh/e2e/rig"
	"qmesh/internal/core/signer"
	"qmesh/internal/people/console/browser"
	"qmesh/internal/proof/lab/scenario"
)

// swapBrowser exchanges the page's storage with that of a second browser, which starts empty.
// It leaves the page first, or that would act on the other browser's storage.
func (p *phone) swapBrowser() {
	p.open(p.url + "/desk.css")
	p.swapStorage()
}

// swapStorage does so under the page that is open.
func (p *phone) swapStorage() {
	p.evaluate(`const s = await import("./storage.js"), other = JSON.parse(sessionStorage.other ?? "null");
	sessionStorage.other = JSON.stringify({deposit: await s.get("deposit"), token: await s.get("token")});
	await s.put(other ?? {deposit: null, key: null, token: null, passkey: null, verified: null})`)
}

// divert gives the requests that match a condition to an expression on real, path and init.
func (p *phone) divert(condition, instead string) {
	p.evaluate(`window.real ??= fetch; window.fetch = (path, init) => ` + condition + ` ? ` + instead + ` : real(path, init)`)
}

const (
	isPost = `init.method === "POST"`
	// hang keeps a request, which release() sends after all, whether or not the page has given up on it.
	hang      = `new Promise((_, fail) => { window.release ??= () => real(path, {...init, signal: null}); init.signal.onabort = fail })`
	loseReply = `real(path, init).then(() => Promise.reject(new TypeError()))`
)

func TestATapThatIsUnsentSaysSoAndCanBeCalledBack(t *testing.T) {
	d, p := openPage(t, deskOrg)
	id := d.Sign("admin1", atDesk, "remove", "clinic3-2")
	d.Sign("admin2", atDesk, "approve", id)
	p.See("Signed by 2 of the 3")

	p.divert(isPost, hang)
	p.Click("Approve the removal")
	p.See("Your approval is being sent", "Your desk is slow to answer", "Your approval may not have arrived")
	p.Shoot("unsent")
	p.drop("true")
	p.Click("Reject")
	p.See("Your approval will not be sent again", "Nothing was signed")
	p.drop("false")
	p.Miss("will not be sent again", "may be out of date")
	p.evaluate(`await release()`)
	d.counts(id, false)
	p.Click("Reject")
	p.See("You rejected it.", "Signed by 2 of the 3")

	// Here the approval has arrived, and only its reply is lost.
	p.divert(isPost, loseReply)
	p.Click("Approve the removal")
	p.See("Your approval may not have arrived")
	d.Wait("it has", rig.AdminPatience, func() bool { return !strings.Contains(d.Run(atDesk, "devices"), "clinic3-2") })
	p.Click("Do not send it")
	p.drop("false")
	p.See("had already reached your desk", "clinic3-2 is removed")
}

func TestAnotherBrowserTellsTheTruthOfAnUnsentAnswer(t *testing.T) {
	d, p := openPage(t, deskOrg)
	id := d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	p.See("Change clinic3-1")
	p.divert(isPost, hang)
	p.Click("Approve")
	p.See("is being sent")
	p.evaluate(`while (!window.release) await new Promise((resume) => setTimeout(resume, 10))`)
	signed := time.Now()
	d.Fault(scenario.Stop, atDesk)
	p.evaluate(`await release()`)
	p.swapBrowser()
	d.Fault(scenario.Start, atDesk)
	p.open(p.url)
	p.Click("Unlock with my passkey")
	p.See("Signed by 1 of the 3")
	if p.shows("You approved it") || slices.Contains(d.signers(id), "admin4") {
		t.Fatalf("the answer has not left the first browser:\n%s", p.Text())
	}

	// This browser's answer counts, though it never hears so.
	time.Sleep(time.Until(signed.Add(time.Second))) // within one second both would sign the same record, and the first would count too
	p.divert(isPost, loseReply)
	p.Click("Approve")
	p.See("may not have arrived")
	d.counts(id, true)
	p.swapBrowser()
	p.open(p.url)
	p.See("Your last answer was not counted")
	p.Click("Take my approval back")
	p.See("You rejected it.")
	p.swapBrowser()
	p.open(p.url)
	p.See("Your last answer may or may not have counted")
}

func TestApprovingAllSignsOnlyWhatWasOnTheScreen(t *testing.T) {
	d, p := openPage(t, deskOrg)
	edit := func(device string) string { return d.Sign("admin1", atDesk, "edit", device, "--tag", "imaging") }
	first, second := edit("clinic3-1"), edit("clinic3-3")
	p.See("Approve all 2 above")
	removal := d.Sign("admin1", atDesk, "remove", "clinic3-2")
	d.Sign("admin2", atDesk, "approve", removal)
	p.See("Signed by 2 of the 3", "That leaves out 1 with a removal")

	p.evaluate(`document.querySelector("main").style.paddingBottom = "300vh"; scrollTo(0, document.body.scrollHeight)`)
	unseen := edit("clinic4-1")
	p.See("That leaves out 1 that you have not seen")
	p.evaluate(`[...document.querySelectorAll("button")].find((b) => b.textContent === "Approve all 2 above").click()`)
	d.counts(first, true)
	d.counts(second, true)
	d.counts(unseen, false)
	d.counts(removal, false)

	// A tap on a card that has only just come to its place gets a reply.
	// The end of the signing would clear that reply, and the page's own timer would wake the card.
	p.Miss("Signing…", "Approve all")
	p.evaluate(`const rest = () => (document.querySelector(".cards > .card").inert ||= true);
		new MutationObserver(rest).observe(document.querySelector(".cards"), {childList: true, attributes: true, subtree: true});
		rest(); document.querySelector(".cards > .card").scrollIntoView({block: "center"})`)
	p.Do(chromedp.MouseClickXY(195, 422))
	p.See("The page had just changed, so it ignored that tap")
}

func TestACardCountsWhatTheMeshHolds(t *testing.T) {
	d, p := openPage(t, deskOrg)
	pair := d.Sign("admin1", atDesk, "remove", "clinic3-2", "clinic3-3")
	p.Click("Approve the removal")
	d.counts(pair, true)
	d.Run("clinic1-2", "report", "clinic3-2", "--reason", "mislaid")
	p.See("Remove clinic3-2")
	p.open(p.url + "/#remove=" + d.DeviceKey("clinic3-2").Public().String())
	p.See("Signed by 2 of the 3 admins that it needs: admin1, admin4", "You approved it.", "closes the report")
	p.Click("Take my approval back")
	p.See("Signed by 1 of the 3", "That report is closed as a false alarm, for every admin", "still has the signature of admin1")

	p.open(p.url)
	p.See("The removal of clinic3-3 by itself: Signed by 2 of the 3")
	p.open(p.url + "/#remove=" + d.DeviceKey("clinic3-3").Public().String())
	p.Click("Take my approval back")
	p.See("Signed by 1 of the 3")
	d.Sign("admin1", atDesk, "reject", pair)

	// A removal that nobody backs stays away when one who signed it retires.
	d.Sign("admin2", atDesk, "admin", "remove", "admin1")
	p.open(p.url)
	p.Click("Approve")
	d.Wait("admin1 has retired", rig.AdminPatience, func() bool {
		d.TrySign("admin2", atDesk, "approve", "--all")
		d.TrySign("admin3", atDesk, "approve", "--all")
		return !slices.Contains(d.Status(atDesk).Admins, "admin1")
	})
	p.See("“Remove 2 devices”\n\nYou approved it. Then you took that back")
	p.Miss("Change who the admins are\n", "Remove 2 devices\n", "\nRemove clinic3") // as cards' titles
}

func TestThePageSaysWhatBecameOfATakeBack(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.Run("clinic1-2", "report", "clinic3-2", "--reason", "mislaid")
	p.See("mislaid")
	p.Type("Name, owner, site or tag", "clinic3-2")
	p.Type("Why (optional)", strings.Repeat("€", 180))
	p.Click("clinic3-2")
	p.See("Change your reason above")
	p.Miss("Approve the removal")
	p.Click("Back to all that waits")
	reason := func() string {
		return browser.Read(p.Tab, chromedp.Evaluate[string](`document.querySelector("input[placeholder^=Why]").value`))
	}
	if p.See("Remove a device"); reason() != strings.Repeat("€", 180) {
		t.Errorf("what is left of the reason is %q", reason())
	}
	p.Type("Name, owner, site or tag", "clinic3-3")
	p.Click("clinic3-3")
	p.See("Remove clinic3-3", "Approve the removal")
	if reason() != "" {
		t.Errorf("the next device gets the reason %q", reason())
	}
	p.Click("Back to all that waits")
	p.See("Remove a device", "mislaid")
	p.Click("Approve the removal")
	p.Click("Take my approval back")
	p.See("You took your approval back. That report is closed as a false alarm, for every admin.")
	d.Sign("admin1", atDesk, "remove", "clinic3-2", "--reason", "really gone")
	p.See("really gone", "proposed again after you said no", "does not settle the request that waits for you now")
	p.Miss("You rejected it", "false alarm")
	p.Click("Reject")
	p.See("You rejected it.")

	p.open(p.url + "/#remove=" + d.DeviceKey(atDesk).Public().String())
	p.See("This removes your desk's own machine")

	id := d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	p.open(p.url + "/#id=" + id)
	p.Click("Approve")
	d.counts(id, true)
	d.Fault(scenario.Partition, "clinic2")
	p.Click("Take my approval back")
	p.Miss("Take my approval back", "is being sent", "may not have arrived")
	if !p.shows("Your answer may not have left your desk") {
		t.Errorf("the other clinics still count the approval:\n%s", p.Text())
	}

	// A reply stalls half way.
	p.divert(`path.includes("state")`, `Promise.resolve(new Response(new ReadableStream({start: (body) => body.enqueue(new Uint8Array(1))})))`)
	p.See("What is shown may be out of date")
	p.drop("false")
	p.Miss("What is shown may be out of date")
}

func TestPairingOutlastsALostReplyAndASecondTap(t *testing.T) {
	d := startDesks(t, deskOrg)
	s := d.site("approve.admin4.test")
	p := &phone{Tab: browser.OpenPhone(t, s.trust), site: s}
	p.link, p.stop = d.serve(atDesk, append([]string{"desk", "admin4"}, s.flags...)...)
	p.Go(p.link)
	p.See("Make the key of admin4")
	p.divert("true", fmt.Sprintf(`(path.includes("pair") ? (window.paired = true, %s) : window.paired ? Promise.reject(new TypeError()) : real(path, init))`, loseReply))
	p.Type("Passphrase, 12+ characters", "four unrelated long words")
	p.Type("The same again", "four unrelated long words")
	p.evaluate(`window.lock = document.querySelector("form button")`)
	p.Click("Lock it with a passphrase")
	p.See("cannot reach your desk")
	p.evaluate(`await lock.onclick(new Event("click"))`)
	p.drop("false")
	p.See("qmesh-admin1:")
}

func TestThePageGoesOnWhileItsDeskCannotSave(t *testing.T) {
	d, p := openPage(t, deskOrg)
	refuse := func(status int) {
		p.divert(isPost, fmt.Sprintf(`Promise.resolve(new Response("your desk could not save your answer", {status: %d}))`, status))
	}
	id := d.Sign("admin1", atDesk, "remove", "clinic3-2")
	p.See("Signed by 1 of the 3")
	refuse(http.StatusInsufficientStorage)
	p.Click("Approve the removal")
	p.See("could not save your answer")
	p.Miss("is being sent", "may not have arrived")

	// An answer that stays on the phone hides no theft either.
	refuse(http.StatusUnprocessableEntity)
	p.Click("Approve the removal")
	p.See("may not have arrived")
	d.Run("clinic1-2", "report", "clinic4-2")
	p.See("clinic4-2", "may not have arrived")
	p.drop("false")
	d.counts(id, true)
}

func TestATheftIsApprovedOnThePageAfterItsAdminsOwnFalseAlarm(t *testing.T) {
	d, p := openPage(t, deskOrg)
	const phone = "clinic3-2"
	d.Run("clinic1-2", "report", phone, "--reason", "mislaid")
	p.Click("Approve the removal")
	p.See("You approved it.")
	var sit signer.Situation
	d.must(json.Unmarshal([]byte(d.Run(atDesk, "pending", "--json")), &sit))
	for _, admin := range rig.AdminRange(1, 3) {
		d.Sign(admin, atDesk, "reject", sit.Waiting[0].ID)
	}
	p.Miss("mislaid")

	d.Run("clinic1-2", "report", phone, "--reason", "stolen from a car")
	p.See("stolen from a car")
	p.Miss("You approved it.")
	p.Click("Approve the removal")
	p.See("You approved it.", "Signed by 1 of the 3")
	d.Sign("admin1", atDesk, "remove", phone)
	d.Sign("admin2", atDesk, "remove", phone)
	p.See(phone+" is removed", "Decided by admin1, admin2, admin4.")
}
