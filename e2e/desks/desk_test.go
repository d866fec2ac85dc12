package desks

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console/browser"
	"qmesh/internal/proof/lab/labtest"
)

const deskOrg = `{seed: 60, admins: 3, sites: [{name: clinic, count: 4, devices: 4}]}`

type labDesks struct {
	*labtest.Lab
	*desks
}

func startDesks(t testing.TB, scenario string) labDesks {
	l := labtest.Start(t, scenario)
	return labDesks{l, newDesks(t, l.Serve)}
}

// enrol has the admins with key files add a phone's key, which they do with a majority to spare.
func (d labDesks) enrol(p *phone, name string, more ...string) {
	d.t.Helper()
	id := d.Sign("admin1", "clinic1-1", append([]string{"admin", "add", p.request}, more...)...)
	d.Wait(name+" is an admin", 30*time.Second, func() bool {
		for _, admin := range rig.AdminRange(1, 3) {
			d.TrySign(admin, "clinic1-1", "approve", "--all")
		}
		return p.shows("Nothing waits for you")
	})
	if !slices.Contains(d.Status("clinic1-1").Admins, name) {
		d.t.Fatalf("%s did not add %s", id, name)
	}
}

func (d labDesks) signers(id string) []string {
	var sit signer.Situation
	d.must(json.Unmarshal([]byte(d.Run("clinic1-1", "pending", id, "--json")), &sit))
	return sit.Waiting[0].Signed
}

func TestAnAdminApprovesRejectsAndProposesFromAPhone(t *testing.T) {
	d := startDesks(t, deskOrg)
	p := d.pair("admin4", "clinic2-1", d.site("approve.admin4.test"), "")
	d.enrol(p, "admin4") // a change now needs three

	tag := d.Sign("admin1", "clinic1-1", "edit", "clinic3-1", "--tag", "imaging")
	removal := d.Sign("admin1", "clinic1-1", "remove", "clinic3-2", "--reason", "left in a taxi")
	p.See("Remove clinic3-2")
	p.open(p.url + "/#id=" + removal)
	p.See("Remove clinic3-2", d.DeviceKey("clinic3-2").Public().Short(), "left in a taxi", "Signed by 1 of the 3", "imaging")
	p.Miss("Approve all")
	p.Shoot("waiting")

	p.Click("Approve the removal")
	p.See("You approved it.", "Signed by 2 of the 3")
	p.Shoot("approved")
	d.Sign("admin2", "clinic1-1", "approve", removal)
	p.See("clinic3-2 is cut off at 15 of 15 devices")
	p.Shoot("cut-off")

	p.open(p.url)
	p.Click("Approve")
	p.See("You approved it.")
	d.Wait("the approval spreads", 10*time.Second, func() bool { return slices.Contains(d.signers(tag), "admin4") })
	p.Click("Take my approval back")
	p.See("You rejected it.")
	d.Wait("the withdrawal spreads", 10*time.Second, func() bool {
		return !slices.Contains(d.signers(tag), "admin4")
	})

	p.Type("Name, owner, site or tag", "clinic4 -3")
	p.See("clinic4-3")
	p.Type("Why (optional)", "<b>stolen</b> from the car park")
	p.Shoot("search")
	p.Click("clinic4-3")
	p.See("Remove clinic4-3", "<b>stolen</b> from the car park")
	p.Click("Approve the removal")
	p.See("Signed by 1 of the 3 admins that it needs: admin4")
	d.Wait("the proposal spreads", 10*time.Second, func() bool { return strings.Contains(d.Run("clinic1-1", "pending"), "remove clinic4-3") })

	p.open(p.url)
	p.Recognise(false)
	p.Click("Approve")
	p.See("Nothing was signed")
	if slices.Contains(d.signers(tag), "admin4") {
		t.Error("it signed for a stranger's finger")
	}

	// A key whose record of votes is lost could sign twice.
	p.store(`{deposit: {revision: 0, record: null}}`)
	d.must(os.Remove(filepath.Join(d.StateDir("clinic2-1"), "desk-vault")))
	p.open(p.url)
	p.See("record of what your key has signed is lost")
	if p.shows("Approve") && p.shows("Remove a device") {
		t.Error("it still offers to sign")
	}
}

func TestALostPhoneIsReplacedByOneWithAPassphrase(t *testing.T) {
	d := startDesks(t, deskOrg)
	s := d.site("approve.admin4.test")
	lost := d.pair("admin4", "clinic2-1", s, "")
	d.enrol(lost, "admin4")
	thief := browser.OpenPhone(t, s.trust)
	thief.Go(lost.link)
	thief.See("not paired with this desk")

	const passphrase = "four unrelated long words"
	lost.stop()
	p := d.pair("admin4", "clinic2-1", s, passphrase, "--new-browser")
	lost.open(s.url)
	lost.See("not paired with this desk")
	d.enrol(p, "admin4", "--replace", "admin4")

	id := d.Sign("admin1", "clinic1-1", "remove", "clinic3-2")
	d.Sign("admin2", "clinic1-1", "approve", id)
	d.WaitStatus("the desk has it", 10*time.Second, func(s api.Status) bool { return s.Waiting == 1 }, "clinic2-1")
	p.open(s.url + "/#id=" + id)
	p.Click("Approve the removal")
	p.Type("Your passphrase", "not the right passphrase")
	p.Shoot("passphrase")
	p.Click("Sign")
	p.See("Nothing was signed: that does not unlock this key")
	p.Click("Approve the removal")
	p.Type("Your passphrase", passphrase+"\r")
	p.See("clinic3-2 is cut off at 15 of 15 devices")
}

func TestNoMachineDomainOrCertificateServesTwoAdmins(t *testing.T) {
	d := startDesks(t, deskOrg)
	first := d.pair("admin4", "clinic2-1", d.site("approve.admin4.test"), "")
	key := d.key
	// This one is made before the log knows of the first, so only the admins' tool can refuse it.
	early := d.pair("admin5", "clinic3-1", d.site("other.admin4.test"), "")
	d.enrol(first, "admin4")
	d.Settle()
	if r := d.TrySign("admin1", "clinic1-1", "admin", "add", early.request); r.Exit == 0 || !strings.Contains(r.Stderr, "the domain admin4.test serves admin4") {
		t.Errorf("enrolling a second admin in one domain: %+v", r)
	}
	for want, c := range map[string]struct {
		device string
		site   site
	}{
		"that machine serves admin4":            {"clinic2-1", d.site("approve.admin6.test")},
		"the domain admin4.test serves admin4":  {"clinic4-1", d.site("third.admin4.test")},
		"that certificate's key serves admin4":  {"clinic4-1", d.siteWith(key, "approve.admin6.test")},
		"is also for *.admin4.test, outside ad": {"clinic4-1", d.site("approve.admin6.test", "*.admin4.test")},
	} {
		if r := d.Try(c.device, append([]string{"desk", "admin6", "--new-browser"}, c.site.flags...)...); r.Exit == 0 || !strings.Contains(r.Stderr, want) {
			t.Errorf("want %q, got %+v", want, r)
		}
	}
}
