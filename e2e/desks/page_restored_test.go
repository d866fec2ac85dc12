package desks

import (
	"os"
	"path/filepath"
	"testing"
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
