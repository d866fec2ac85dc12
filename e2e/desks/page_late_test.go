package desks

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"qmesh/e2e/rig"
	"qmesh/internal/people/console/browser"
)

func TestATakeBackThatCameTooLateSaysThatTheChangeLanded(t *testing.T) {
	d, p := openPage(t, deskOrg)
	id := d.Sign("admin1", atDesk, "edit", "clinic3-1", "--tag", "imaging")
	p.See("Change clinic3-1")
	p.Click("Approve")
	p.See("You approved it")
	d.counts(id, true)
	p.drop(isPost)
	p.Click("Take my approval back")
	p.See("Your rejection may not have arrived")
	d.Sign("admin2", atDesk, "approve", id)
	d.Wait("it lands", rig.AdminPatience, func() bool { return strings.Contains(d.Run(atDesk, "log", "-n", "1"), "imaging") })
	p.drop("false")
	p.See("You took your approval back. But that came too late")
	p.Shoot("too-late")
	d.change("edit", "clinic3-3", "--tag", "records")
	p.open(p.url)
	p.See("“Change clinic3-1”", "But that came too late")
}

func TestAKeptApprovalIsNotSentOnceItsReportIsDismissed(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.Run(atDesk, "report", "clinic3-2", "--reason", "mislaid")
	p.See("mislaid")
	p.drop(isPost)
	p.Click("Approve the removal")
	p.See("Your approval may not have arrived")
	p.open(p.url + "/desk.css")
	var pending struct{ Reports []struct{ ID string } }
	d.must(json.Unmarshal([]byte(d.Run(atDesk, "pending", "--json")), &pending))
	d.Sign("admin1", atDesk, "reject", pending.Reports[0].ID)
	p.open(p.url)
	p.See("was not sent, because what it answered no longer waits", "Nothing waits for you")
	rig.WantText(t, d.Run(atDesk, "pending"), "No change is waiting")
}

func TestAnOpenPageLoadsItselfAgainAfterAnUpgrade(t *testing.T) {
	_, p := openPage(t, deskOrg)
	p.See("Nothing waits for you")
	p.evaluate(`navigation.onnavigate = (e) => { e.preventDefault(); document.body.append("it would " + e.navigationType) }`)
	p.drop("true")
	p.See("cannot reach your desk")
	p.Miss("it would")
	p.divert(`path.includes("hello")`, `real(path, init).then((r) => r.json()).then((hello) => Response.json({...hello, signer: hello.signer && "newer"}))`)
	p.See("it would reload")
}

func TestAPageThatMissedNoAnswerLoadsItselfAgainAfterAnUpgrade(t *testing.T) {
	d, p := openPage(t, deskOrg)
	p.See("Nothing waits for you")
	p.evaluate(`navigation.onnavigate = (e) => { e.preventDefault(); document.body.append("it would " + e.navigationType) }`)
	d.must(os.Chtimes(filepath.Join(d.signer, "signer.wasm.gz"), time.Time{}, time.Now().Add(time.Hour)))
	p.See("it would reload")
}

// The wallet's own tests say when a vote needs the vouchers. Here every signing is made to ask for them.
func TestThePageSignsAgainWithTheVouchersThatAnswer(t *testing.T) {
	d, p := openPage(t, deskOrg)
	id := d.Sign("admin1", atDesk, "edit", "clinic3-1", "--tag", "imaging")
	p.See("Change clinic3-1")
	p.evaluate(`const post = Worker.prototype.postMessage;
		Worker.prototype.postMessage = function (call, ports) {
			if (call.method === "sign" && !call.args.answering) return ports[0].postMessage({result: {ask_vouchers: true}});
			if (call.method === "sign") window.answering = call.args.answering;
			post.call(this, call, ports);
		}`)
	answering := func() string {
		return browser.Read(p.Tab, chromedp.Evaluate[string](`JSON.stringify(window.answering)`))
	}
	p.Click("Approve")
	p.See("You approved it")
	d.counts(id, true)
	rig.WantText(t, answering(), d.DeviceKey("clinic2-gateway").Public().String())

	p.drop(`path.includes("answering")`)
	p.Click("Take my approval back")
	p.See("You rejected it")
	d.counts(id, false)
	rig.WantText(t, answering(), "[]")
}
