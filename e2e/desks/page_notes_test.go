package desks

import (
	"fmt"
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

// inOrder checks that the page shows some texts from the top down.
func (p *phone) inOrder(t *testing.T, texts ...string) {
	t.Helper()
	p.See(texts...)
	rest := p.Text()
	for _, text := range texts {
		var found bool
		if _, rest, found = strings.Cut(rest, text); !found {
			t.Fatalf("want %q in that order:\n%s", texts, p.Text())
		}
	}
}

func TestEachAnswerIsToldUnderItsOwnNameUntilItIsRead(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.Run("clinic1-2", "report", "clinic3-2", "--reason", "mislaid")
	p.Click("It is a false alarm")
	const dismissed = "to “Remove clinic3-2”\n\nYou rejected it. That report is closed as a false alarm"
	p.See(dismissed)
	d.Run("clinic1-2", "report", "clinic4-2", "--reason", "stolen")
	p.inOrder(t, "Remove clinic4-2", "Approve the removal", dismissed)
	p.Shoot("second-theft")
	p.Click("It is a false alarm")
	p.See("“Remove clinic4-2”")

	thrownOut := d.Sign("admin1", atDesk, "edit", "clinic3-1", "--tag", "imaging")
	p.Click("Approve")
	d.counts(thrownOut, true)
	p.open(p.url + "/desk.css")
	for _, admin := range []string{"admin2", "admin3", "admin1"} {
		d.Sign(admin, atDesk, "reject", thrownOut)
	}
	d.change("edit", "clinic3-3", "--tag", "records")
	p.open(p.url)
	p.See(dismissed, "to “Change clinic3-1”\n\nYou approved it. But it was thrown out, and is NOT in force. Rejected by admin1, admin2, admin3.")
	p.Shoot("notes")
	for _, title := range []string{"Change clinic3-1", "Remove clinic4-2", "Remove clinic3-2"} {
		p.See(title)
		p.Click(haveRead)
		p.Miss(title)
	}
	p.open(p.url)
	if p.See("Nothing waits for you"); p.shows(haveRead) {
		t.Errorf("a note that was read is back:\n%s", p.Text())
	}
}

// Two of three admins decide, so the successor is seated by a second entry, which needs the phone's vote too.
func TestAnOpenPageFinishesAnAdminsReplacement(t *testing.T) {
	d := startDesks(t, deskOrg)
	p := d.pair("admin4", atDesk, d.site("approve.admin4.test"), "")
	d.enrol(p, "admin4", "--replace", "admin3")
	key := filepath.Join(t.TempDir(), "admin5")
	d.Run(atDesk, "keygen", key, "--name", "admin5", "--no-passphrase")
	d.Sign("admin1", atDesk, "admin", "add", key+".pub", "--replace", "admin2")
	p.Click("Approve")
	p.See("“Replace admin admin2”\n\nYou approved it. It is in force.", "Finish the change of admins", "You signed it into the log.")
	if p.Shoot("seating"); p.shows("Take my approval back") {
		t.Errorf("there is no approval to take back:\n%s", p.Text())
	}
	d.Sign("admin1", atDesk, "approve", "--all")
	d.Wait("the successor is seated", rig.AdminPatience, func() bool { return slices.Contains(d.Status(atDesk).Admins, "admin5") })
}

func TestAReasonCanBeTypedOnItsCard(t *testing.T) {
	d, p := openPage(t, deskOrg)
	p.See("Nothing waits for you")
	p.Type("Name, owner, site or tag", "clinic3-2\r")
	p.See("Remove clinic3-2")
	p.Type("Why (optional)", "left on a bus")
	p.See("left on a bus")
	p.Shoot("reason")
	p.Click("Approve the removal")
	p.See("You approved it.")
	rig.WantText(t, d.Run(atDesk, "pending"), "left on a bus")
}

func TestThePageFitsASmallPhone(t *testing.T) {
	const passphrase, width, height = "four unrelated long words", 320, 568
	d := startDesks(t, deskOrg)
	p := d.pair("admin4", atDesk, d.site("approve.admin4.test"), passphrase)
	d.enrol(p, "admin4")
	p.Do(chromedp.EmulateViewport(width, height))
	d.change("edit", "clinic3-2", "--owner", strings.Repeat("Wolfeschlegelstein", 3))
	d.Settle()
	d.Sign("admin1", atDesk, "remove", "clinic3-2")
	holds := func(what, condition string) {
		t.Helper()
		d.Wait(what, 5*time.Second, func() bool { return browser.Read(p.Tab, chromedp.Evaluate[bool](condition)) })
	}
	p.See("Remove clinic3-2", "Wolfeschlegelstein") // the edit's card shows the owner too
	holds("the owner wraps", fmt.Sprint("document.documentElement.scrollWidth <= ", width))

	holds("the button has the focus", `(document.querySelector(".cards button").focus(), document.activeElement.matches("button"))`)
	p.Do(chromedp.KeyEvent("\r"))
	p.Click("Cancel")
	p.See("“Remove clinic3-2”. Nothing was signed: you gave no passphrase")
	holds("it has it again", `document.activeElement.textContent === "Approve the removal"`)

	d.Fault(scenario.Stop, atDesk)
	p.See("may be out of date", "Nothing was signed")
	p.Shoot("small")
	holds("two messages leave most of the screen", fmt.Sprint(`document.getElementById("alerts").offsetHeight <= `, height*3/10))
}
