package desks

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/netnstest"
)

// A nurse with no rights follows the guide, at a computer whose state is where the package puts it.
func TestANurseUsesThePageFromTheMenu(t *testing.T) {
	netnstest.Need(t, "setpriv", "chromium")
	t.Parallel()
	program := netnstest.Build(t, "qmesh/cmd/qmesh")
	m := netnstest.NewMeshOf(t, program, 3)
	desk, ward := m.Join("front-desk", "clinic"), m.Join("ward-3", "clinic")
	m.Change("add", "--csv", m.Gateway.Write("phones.csv", `name,via,network,owner
reception-phone,gateway,clinic,
phone-17,gateway,clinic,José Núñez
tablet-4,gateway,clinic,José Núñez
phone-18,gateway,clinic,Joan Baker
phone-90,gateway,annex,Jonas Berg
phone-91,gateway,annex,Jonas Bérg (30077)
`))
	desk.Write("xdg-open", "#!/bin/sh\necho \"$1\" >/run/nurse/opened\n")
	desk.Shell(`mount -t tmpfs -o mode=755 none /var/lib; mkdir -p /var/lib/qmesh /run/bin /run/nurse; mount --bind state /var/lib/qmesh
		chown 61002 /run/nurse; install xdg-open ` + program + ` /run/bin`)
	asNurse := func(script string) []string {
		return []string{"PATH=/run/bin:" + os.Getenv("PATH"), "QMESH_STATE=", "HOME=/run/nurse", "setpriv", "--reuid=61002", "--regid=61002", "--clear-groups", "sh", "-ec", "cd; " + script}
	}
	entry, err := os.ReadFile("../../packaging/deb/qmesh.desktop")
	if err != nil {
		t.Fatal(err)
	}
	menu := string(regexp.MustCompile(`(?m)^Exec=(.*)$`).FindSubmatch(entry)[1])
	desk.Start(asNurse("exec " + menu)...)
	tab := rig.OpenStaffPage(t, desk.Host, "/run/nurse/opened")
	tab.See("This computer is front-desk", "in touch with the other sites")

	tab.Type("Name", "jo")
	tab.Click("Find")
	if tab.See("José Núñez", "Joan Baker"); strings.Contains(tab.Text(), "Jonas") {
		t.Error("part of a name finds someone at another site")
	}
	tab.Type("Name", "jonas berg")
	tab.Click("Find")
	tab.See("phone-90", "phone-91")
	tab.Type("Name", "30077")
	tab.Click("Find")
	tab.Miss("phone-90")
	tab.See("phone-91")
	rig.ReportOnPage(tab, "jose nunez", "phone-17", "left on the bus")
	netnstest.Eventually(t, "the report", func() error {
		if out := m.Gateway.Qmesh("pending"); !strings.Contains(out, "front-desk asks for the removal of phone-17") || !strings.Contains(out, "left on the bus") {
			return errors.New(out)
		}
		return nil
	})

	// The admins are on the far side of a dead uplink.
	m.Gateway.Shell("ip link set eth0 down")
	for _, device := range []string{"phone-17", "tablet-4"} {
		m.Sign(0, "remove", device)
		m.Sign(1, "remove", device)
	}
	text := func(admin string) string {
		return "[02:10] " + admin + ":\n" + m.Gateway.Qmesh("order", "phone-17", "--by", admin) + "\nThanks"
	}
	first := text("admin1")
	tab.Miss("in touch with the other sites")
	rig.PasteOnPage(tab, "see you at ten")
	tab.See("was not accepted", "no line that starts with qmesh-order")
	rig.PasteOnPage(tab, first[:len(first)-20])
	tab.Miss("no line that starts with qmesh-order")
	tab.See("was not accepted")
	tab.Shoot("staff-mistyped")
	for range 2 {
		rig.PasteOnPage(tab, first)
		tab.See("Not finished", "needs more admins")
	}
	tab.Shoot("staff-unfinished")
	rig.PasteOnPage(tab, text("admin2"))
	tab.See("Not finished", "has cut off phone-17", "has not confirmed") // the phone's gateway is out of reach
	ward.Await("the removal", func(s api.Status) bool { return slices.Contains(s.Barred, "phone-17") })
	tab.Type("Name", "joan")
	tab.Click("Find")
	tab.Click("phone-18")
	tab.Click("Report it to the admins")
	tab.See("Phone an admin now", "no other site has confirmed")

	desk.Run("cp", desk.Write("message.txt", m.Gateway.Qmesh("order", "tablet-4")), "/run/nurse")
	rig.WantText(t, desk.Run(asNurse(rig.ManualBlocks(t, "docs/guides/for-staff.md", "In a terminal")[0])...), "has a lease", "cut off tablet-4")
	m.Gateway.Shell("ip link set eth0 up")
	tab.See("Done", "the site has confirmed", "You have reported phone-18")
	tab.Shoot("staff-done")
	rig.PasteOnPage(tab, "see you at ten")
	tab.Miss("the site has confirmed")
	rig.PasteOnPage(tab, first[:len(first)-20]+"\n"+strings.Replace(first, "qmesh-", "qmesh–", 1)) // which holds too few signatures by itself
	tab.See("Done", "has cut off phone-17", "the site has confirmed")
	tab.Type("Name", "phone-17")
	tab.Click("Find")
	tab.See("already removed")
	desk.Run(asNurse(menu + " --no-browser --idle 10ms")...) // which ends by itself

	desk.Daemon.Stop(os.Interrupt)
	tab.See("Not connected", "qmesh is not running")
}
