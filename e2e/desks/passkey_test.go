package desks

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"qmesh/e2e/rig"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console/browser"
	"qmesh/internal/proof/lab"
)

const agentOrg = `{seed: 61, admins: 3, sites: [{name: clinic, count: 3, devices: 3}]}`

// often is how often the agents of a test look.
const often = 200 * time.Millisecond

// An agentsDesk is admin4's machine, where an agent holds the key.
type agentsDesk struct {
	labDesks
	site      site
	key       string
	every     time.Duration
	stopAgent func() lab.Result
}

func (d labDesks) startAgentsDesk(s site, every time.Duration) *agentsDesk {
	a := &agentsDesk{labDesks: d, site: s, every: every, key: filepath.Join(d.t.TempDir(), "admin4.key")}
	d.Run(atDesk, "keygen", a.key, "--name", "admin4", "--no-passphrase")
	a.startAgent()
	d.Serve(atDesk, append([]string{"desk", "admin4", "--agent"}, s.flags...)...)
	return a
}

func (a *agentsDesk) startAgent() {
	a.stopAgent = a.Background("", atDesk, "agent", "--desk", "--delegates", "--yes", "--every", a.every.String(), "--key", a.key)
}

// pairPasskey prints a link at the agent's machine, and uses it on a phone.
func (a *agentsDesk) pairPasskey(p *phone) *phone {
	p.link = a.Run(atDesk, "agent", "pair", "--key", a.key, "--url", a.site.url)
	p.open(p.link)
	p.See("Pair this phone with your agent")
	p.Shoot("agent-pair")
	p.Click("Make a passkey")
	p.Miss("Pair this phone")
	return p
}

func (a *agentsDesk) newPhone() *phone {
	return &phone{Tab: browser.OpenPhone(a.t, a.site.trust), site: a.site}
}

func (p *phone) readRequest() {
	p.See("qmesh-admin1:")
	p.request = browser.Read(p.Tab, chromedp.Evaluate[string](`document.querySelector(".request").textContent`))
}

func openAgentsPage(t *testing.T) (*agentsDesk, *phone) { return openAgentsPageIn(t, agentOrg, often) }

func openAgentsPageIn(t testing.TB, org string, every time.Duration) (*agentsDesk, *phone) {
	d := startDesks(t, org)
	a := d.startAgentsDesk(d.site("approve.admin4.test"), every)
	p := a.pairPasskey(a.newPhone())
	p.readRequest()
	d.enrol(p, "admin4") // a change now needs three
	d.closeFormerQuorum(p)
	return a, p
}

// closeFormerQuorum lands the change that an agent proposes after a change of admins, so that its card turns up in no test.
func (d labDesks) closeFormerQuorum(p *phone) {
	d.t.Helper()
	d.Wait("the former quorum is closed", rig.AdminPatience, func() bool {
		for _, admin := range rig.AdminRange(1, 3) {
			d.TrySign(admin, atOffice, "approve", "--all")
		}
		snapshot, err := d.Service(atDesk).Export(d.t.Context(), api.Signing)
		d.must(err)
		bundle, err := chain.DecodeBundle(snapshot)
		d.must(err)
		l, err := chain.Load(bundle, nil)
		d.must(err)
		return signer.FormerPower(l) == ""
	})
	d.Settle()
	p.open(p.url)
	p.See("Nothing waits for you")
}

// resend posts a tap as a desk could, and returns the status and the answer. Proof is the last that the page sent.
func (p *phone) resend(proof string) string {
	p.evaluate(`const headers = {authorization: "Bearer " + await (await import("./storage.js")).get("token")};
		const response = await real("api/agent/tap", {method: "POST", headers, body: JSON.stringify(` + proof + `)});
		window.resent = response.status + " " + await response.text()`)
	return browser.Read(p.Tab, chromedp.Evaluate[string]("resent"))
}

const isTap = `path.endsWith("agent/tap")`

func TestAPasskeyAuthorisesWhatItsAgentSigns(t *testing.T) {
	d, p := openAgentsPage(t)
	id := d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	p.See("Change clinic3-1")

	// The desk holds an assertion back, and tries it on another verb.
	p.divert(isTap, `(window.proof = JSON.parse(init.body), Promise.reject(new TypeError()))`)
	p.Click("Approve")
	p.See("may not have arrived")
	rig.WantText(t, p.resend(`{...proof, act: {tap: {...proof.act.tap, rejects: true}}}`), "406 ", "your passkey did not sign it")
	rig.WantText(t, p.resend(`proof`), "200 ")
	p.See("You approved it.")
	p.Shoot("agent-approved")
	d.counts(id, true)

	p.drop("false")
	p.Click("Take my approval back")
	p.See("You rejected it.")
	d.counts(id, false)
	rig.WantText(t, p.resend(`proof`), "410 ", "used already")

	// The desk alters the card before the passkey signs, so that its words are not the change's.
	p.divert(`path.includes("agent/")`, `real(path, {...init, body: init.body.replace(/"read":"\w+"/, '"read":"' + "1".repeat(64) + '"')})`)
	p.Click("Approve")
	p.See("Nothing was signed: it changed while you were reading")
	p.drop("false")

	d.stopAgent()
	p.Click("Approve")
	p.See("Nothing was signed: your agent is not running")
	p.See("may be out of date")
	p.Shoot("agent-dead")
	d.startAgent()
	p.Miss("may be out of date")
	rig.WantText(t, p.resend(`proof`), "410 ")

	p.Recognise(false)
	p.Click("Approve")
	p.See("Nothing was signed: the passkey was not unlocked", "You rejected it.")
	if slices.Contains(d.signers(id), "admin4") {
		t.Error("it signed for a replay, an altered card or a stranger's finger")
	}
}

func TestThePageSaysWhatCameOfATapThatWasLost(t *testing.T) {
	d, p := openAgentsPage(t)
	d.Sign("admin1", atOffice, "remove", "clinic3-1")
	p.See("clinic3-1")
	p.Click("Approve the removal")
	p.See("You approved it.")

	// The request is lost.
	p.divert(isTap, `Promise.reject(new TypeError())`)
	p.Click("Take my approval back")
	p.See("You tapped to take your approval back. That does NOT count yet")
	p.Miss("lost touch with your desk")
	d.Sign("admin2", atOffice, "remove", "clinic3-1")
	p.See("You tapped to take your approval back. But that came too late")
	p.Click("I have read this")

	// The reply is lost.
	p.divert(isTap, `real(path, init).then(() => Promise.reject(new TypeError()))`)
	id := d.Sign("admin1", atOffice, "edit", "clinic3-2", "--tag", "imaging")
	d.Sign("admin2", atOffice, "approve", id)
	p.See("Change clinic3-2", "admin2")
	p.Click("Approve")
	p.See("You tapped to approve it. It is in force.")
	p.Miss("lost touch with your desk", "does NOT count")
}

func TestASecondTapAndABadLinkMisleadNobody(t *testing.T) {
	d, p := openAgentsPage(t)
	d.Sign("admin1", atOffice, "remove", "clinic3-1")
	d.Sign("admin2", atOffice, "remove", "clinic3-1")
	for _, link := range []string{"abc", strings.Repeat("12", 32)} {
		p.open(p.url + "/#remove=" + link)
		p.See("names no device that your desk knows")
		p.Miss("Approve", "clinic3-1")
	}
	p.open(p.url + "/#")
	p.Click("Approve the removal")
	p.See("is cut off at")
	// A card that has just changed is inert, so a tap on it reaches what holds it.
	p.evaluate(`const cards = document.querySelector(".cards");
		cards.dispatchEvent(new MouseEvent("click", {clientY: cards.firstChild.getBoundingClientRect().top + 5}))`)
	if p.See("ignored that tap"); strings.Contains(strings.ToLower(p.Text()), "nothing was signed") {
		t.Error("the page says that nothing was signed, just after a removal")
	}
}

func TestARestoredAgentObeysOnlyANewLink(t *testing.T) {
	d, p := openAgentsPage(t)
	dir, backup := filepath.Dir(d.key), t.TempDir()
	d.stopAgent()
	d.must(os.CopyFS(backup, os.DirFS(dir)))
	p.See("may be out of date")
	d.startAgent()
	id := d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	p.divert(isTap, `(window.proof ??= JSON.parse(init.body), real(path, init))`)
	p.Click("Approve")
	p.Click("Take my approval back")
	p.See("You rejected it.")

	d.stopAgent()
	d.must(errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))))
	d.startAgent()
	p.See("You need a new link", "Your agent was restored")
	rig.WantText(t, p.resend(`proof`), "423 ")
	d.pairPasskey(p).See("Change clinic3-1")
	d.counts(id, false)

	d.Run(atDesk, "recover", "--key", d.key, "--yes")
	p.Click("Propose it")
	p.Miss("Finish the recovery")
	d.Wait("the proposal spreads", 10*time.Second, func() bool { return strings.Contains(d.Run(atOffice, "pending"), "group secret") })
}

func TestOneAgentServesAPhoneAndTheHelpdesk(t *testing.T) {
	d, lost := openAgentsPage(t)
	for i, admin := range rig.AdminRange(1, 2) {
		d.Background(admin, []string{"clinic1-2", "clinic3-1"}[i], "agent", "--delegates", "--every", often.String())
	}
	helpdesk := filepath.Join(t.TempDir(), "helpdesk")
	d.Run(atOffice, "keygen", helpdesk, "--name", "helpdesk", "--no-passphrase")
	grant := d.Sign("admin1", atOffice, "delegate", "add", helpdesk+".pub", "--tag", "phone", "--network", "*", "--uses", "5", "--expires", "1d")
	d.Sign("admin2", atOffice, "approve", grant)
	lost.See("Let helpdesk change devices", "Signed by 2 of the 3")
	lost.Click("Approve")
	lost.See("is in force")
	d.Settle()
	d.Run(atOffice, "phone", "add", "ward-phone", "--via", "clinic1-gateway", "--tag", "phone", "--out", helpdesk+".phone", "--key", helpdesk, "--yes")
	d.Wait("the helpdesk's phone is a member", 20*time.Second, func() bool { return strings.Contains(d.Run("clinic3-1", "devices"), "ward-phone") })

	d.Settle()
	position := d.Status(atOffice).Position
	p := d.pairPasskey(d.newPhone())
	lost.See("not paired with this desk")
	lost.Click("Unlock with my passkey")
	lost.See("The passkey was not unlocked")
	p.See("Nothing waits for you")
	if d.Status(atOffice).Position != position {
		t.Error("a new phone changed the log")
	}
	p.store(`{token: null}`) // as Safari does after a week
	p.Click("Unlock with my passkey")

	d.Run("clinic1-2", "report", "clinic3-1", "--reason", "in a drawer")
	p.See("in a drawer")
	p.Click("It is a false alarm")
	p.See("closed as a false alarm")

	// A theft takes two taps: the notification, and Approve.
	theft := d.Sign("admin1", atOffice, "remove", "clinic3-2", "--reason", "left in a taxi")
	d.Sign("admin2", atOffice, "approve", theft)
	p.open(p.url + "/#id=" + theft)
	p.See("left in a taxi", "Signed by 2 of the 3")
	p.Shoot("agent-theft")
	p.Click("Approve the removal")
	p.See("clinic3-2 is cut off at 8 of 8 devices")

	p.Type("Name, owner, site or tag", "clinic1-2\r")
	p.Click("Approve the removal")
	p.See("Signed by 1 of the 3 admins that it needs: admin4")
}

func TestAnAdminMovesFromTheBrowsersKeyToAnAgents(t *testing.T) {
	d, p := openPage(t, agentOrg)
	p.stop()
	a := d.startAgentsDesk(p.site, often)
	a.pairPasskey(p).readRequest()
	p.See("Move to your agent's key")
	p.Shoot("agent-move")

	id := d.Sign("admin1", atOffice, "admin", "add", p.request, "--replace", "admin4")
	p.Click("Approve") // with the old key
	d.counts(id, true)
	d.Wait("the agent's key is the admin's", 30*time.Second, func() bool {
		for _, admin := range rig.AdminRange(1, 3) {
			d.TrySign(admin, atOffice, "approve", "--all")
		}
		return !p.shows("Move to your agent's key") && p.shows("Nothing waits for you")
	})
	d.closeFormerQuorum(p)
	tag := d.Sign("admin1", atOffice, "edit", "clinic3-1", "--tag", "imaging")
	p.See("Change clinic3-1")
	p.Click("Approve")
	d.counts(tag, true)
	rig.WantText(t, a.stopAgent().Stdout, "the passkey said: approve "+tag)
}

func TestThePageLeadsToWhatIsUrgentAndExplainsItsDeadEnds(t *testing.T) {
	d, p := openAgentsPage(t)
	late := d.newPhone()
	late.open(p.link)
	if late.See("That link has been used already"); late.shows("passphrase") {
		t.Error(late.Text())
	}

	d.change("edit", "clinic1-2", "--owner", "Ann Lee")
	d.Sign("admin1", atOffice, "remove", "clinic3-1")
	d.Run(atOffice, "report", "clinic3-2")
	p.See("Remove clinic3-1", "Remove clinic3-2")
	p.inOrder(t, "Remove clinic3-2", "Remove clinic3-1")

	p.Click("Remove a device…")
	if focused := browser.Read(p.Tab, chromedp.Evaluate[string]("document.activeElement.placeholder")); focused != "Name, owner, site or tag" {
		t.Errorf("the shortcut leads to %q", focused)
	}
	p.Type("Name, owner, site or tag", "ann lee")
	p.Click("clinic1-2")
	p.See("Remove clinic1-2")
	p.evaluate(`while (document.querySelector(".cards > [inert]")) await new Promise((resolve) => setTimeout(resolve, 20));
		new MutationObserver(() => (window.rested = true)).observe(document.querySelector(".cards"), {attributeFilter: ["inert"], subtree: true})`)
	p.Type("Why (optional)", "left on")
	if p.See("left on"); browser.Read(p.Tab, chromedp.Evaluate[bool]("Boolean(window.rested)")) {
		t.Error("typing a reason disables the card")
	}
	p.evaluate(`document.querySelector("[placeholder^=Why]").value += " a bus"; document.querySelector(".cards button.bad").click()`)
	p.See("You approved it.", "left on a bus")
	d.change("remove", "clinic1-2")
	d.Settle()
	p.open(p.url)
	p.See("clinic1-2 is removed", "owner: Ann Lee")

	d.change("admin", "remove", "admin4")
	p.See("The admins have retired your key")
}
