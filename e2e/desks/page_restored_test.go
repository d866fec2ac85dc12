package desks

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/scenario"
)

// restoreDesk puts each of a desk's files back as a copy of itself, and starts the desk again.
func (d labDesks) restoreDesk(p *phone) (link string) {
	p.stop()
	files, err := filepath.Glob(filepath.Join(d.StateDir(atDesk), "desk*"))
	d.must(err)
	for _, name := range files {
		data, err := os.ReadFile(name)
		d.must(err)
		d.must(os.WriteFile(name+".new", data, 0o600))
		d.must(os.Rename(name+".new", name))
	}
	link, p.stop = d.serve(atDesk, append([]string{"desk", "admin4"}, p.flags...)...)
	return link
}

func TestARestoredDeskLetsItsAdminBackInOnlyByANewLink(t *testing.T) {
	d, p := openPage(t, deskOrg)
	id := d.Sign("admin1", atDesk, "remove", "clinic3-2")
	link := d.restoreDesk(p)
	p.See("You need a new link")
	p.open(p.link)
	p.See("You need a new link")
	p.open(link)
	p.Click("Approve the removal")
	d.counts(id, true)

	link = d.restoreDesk(p)
	p.swapBrowser()
	p.open(link)
	p.See("Your desk was restored from a backup")
	p.Shoot("restored")
	p.Click("Unlock with my passkey")
	p.See("You approved it.")
}

// Only the phone is left with the newest entry. The desk's record is as old as the vouchers' disks.
func TestAPageGivesARestoredMeshItsLogBackAndAnswersItsVouchers(t *testing.T) {
	d, p := openPage(t, deskOrg)
	d.Settle()
	d.Fault(scenario.SaveDisk, "all")
	d.change("edit", "clinic3-1", "--tag", "imaging")
	d.Settle()
	position := d.Status(atDesk).Position
	d.Sign("admin1", atDesk, "edit", "clinic3-2", "--tag", "lab")
	p.Click("Approve")
	p.See("You approved it.")
	p.evaluate(`(async () => {
		const { get } = await import("./storage.js");
		while ((await get("logKept"))?.revision !== (await get("deposit")).revision) await new Promise((resolve) => setTimeout(resolve, 50));
		document.body.append("the log is kept");
	})()`)
	p.See("the log is kept")

	p.stop()
	d.Fault(scenario.OldDisk, "all")
	d.Fault(scenario.Start, "all")
	link, stop := d.serve(atDesk, append([]string{"desk", "admin4"}, p.flags...)...)
	p.stop = stop
	p.open(link)
	d.WaitStatus("the vouchers have the log", time.Minute, func(s api.Status) bool { return s.Position == position }, "*-gateway")
	p.See("waits for the admins")
	p.Shoot("vouch")
	p.Click("Tell it")
	d.WaitStatus("the page has answered", time.Minute, func(s api.Status) bool { return rig.HasWarning(s, "have yet to: admin1, admin2, admin3") }, "*-gateway")
	for _, admin := range rig.AdminRange(1, 3) {
		d.Sign(admin, atOffice, "approve", "--all")
	}
	d.WaitStatus("all renew", time.Minute, rig.LeaseValid, "all")
}
