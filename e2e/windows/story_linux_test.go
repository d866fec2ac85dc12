// Package windows plays the life of a Windows laptop under Wine, beside Linux daemons. `.ci/run windows` runs it.
package windows

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console/browser"
	ns "qmesh/internal/proof/netnstest"
)

var underWine = flag.Bool("wine", false, "play the story, which builds two MSIs")

const (
	unguarding     = "takes the guards down"
	metrics        = "127.0.0.1:9747"
	serviceKey     = `HKLM\SYSTEM\CurrentControlSet\Services\qmesh`
	environmentKey = `HKLM\SYSTEM\CurrentControlSet\Control\Session Manager\Environment`
)

type story struct {
	*laptop
	mesh           *ns.Mesh
	phone, archive *ns.Device
	first, second  string // two versions of the MSI
	asUser         string
	admitted       api.Status
	page           *browser.Tab
}

func TestALaptopFromInstallingToUninstalling(t *testing.T) {
	if !*underWine {
		t.Skip("needs -wine, with root, Wine, mingw, wixl and msitools")
	}
	s := &story{first: buildMSI(t, "1.0.0"), second: buildMSI(t, "1.1.0"), asUser: filepath.Join(t.TempDir(), "asuser.exe")}
	build(t, "GOOS=windows", "go", "build", "-o", s.asUser, "./e2e/windows/testdata/asuser")
	s.mesh = ns.NewMesh(t, 3)
	s.phone, s.archive = s.mesh.Join("phone", "clinic"), s.mesh.Join("archive", "clinic")
	s.laptop = newLaptop(t, s.mesh.NewHost("laptop"))
	for _, h := range []*ns.Host{s.phone.Host, s.archive.Host, s.Host} {
		h.Echo(":80")
	}
	for i, step := range []func(){
		s.refuseABadInvitation, s.install, s.transfer, s.reportAsAUser, s.useThePage, s.obeyARemoval,
		s.restartOutOfTouch, s.upgradeOutOfTouch, s.rebootOutOfTouch, s.uninstall, s.joinLater, s.joinWithACode,
	} {
		began := time.Now()
		step()
		t.Logf("step %d took %.1f s", i+1, time.Since(began).Seconds())
	}
}

// installer returns a command that installs silently. It goes through a script, since msiexec has quoting rules of its own.
func (s *story) installer(msi, properties string) []string {
	return []string{"cmd", "/c", filepath.Base(s.Write("install.cmd", "msiexec /qn /i "+inWindows(msi)+" "+properties+"\r\nexit %errorlevel%\r\n"))}
}

// A user has made the service's folder first, with keys that the user knows.
func (s *story) refuseABadInvitation() {
	s.run(s.asUser, filepath.Join(filepath.Dir(s.first), "qmesh-windows-amd64.exe"), "--state", `C:\ProgramData\qmesh`, "join", s.mesh.Gateway.Qmesh("invite"), "--name", "ward-3")
	s.fails("cut short", s.installer(s.first, "INVITATION="+s.mesh.Gateway.Qmesh("invite")[:60]+" FLAGS=--userspace")...)
	s.fails("exit status 1", "reg", "query", `HKLM\SOFTWARE\qmesh`, "/v", "Flags")
	if s.has(stateDir + "/identity") {
		s.t.Fatal("the user's keys were kept, or half an invitation made a device")
	}
}

func (s *story) install() {
	s.run(s.installer(s.first, "INVITATION="+s.mesh.Gateway.Qmesh("invite")+` NAME=Ward_3 FLAGS="--metrics `+metrics+`"`)...)
	s.mesh.Change("add", s.Run("cat", stateDir+"/request.txt"), "--network", "clinic")
	s.admitted = s.await("the first lease", func(now api.Status) bool { return rig.LeaseValid(now) && now.Name == "ward-3" })
	s.logged(`eventlog.*level=INFO msg=running`)
	for _, flag := range []string{"--listen", "--metrics", "--mtu", "--forward"} {
		s.fails("in the service's flags", program, "service", "setup", "--", flag, "5")
	}
	s.fails("invalid port", program, "service", "setup", "--", "--metrics", "127.0.0.1:97470")
	s.fails("the whole path", program, "service", "setup", "--", "--notify", "webhook.txt")
	rig.WantText(s.t, s.run("reg", "query", environmentKey, "/v", "PATH"), `C:\Program Files\qmesh`, "system32")
}

func (s *story) transfer() {
	for from, to := range map[*ns.Host]string{s.Host: s.phone.Addr + ":80", s.phone.Host: s.admitted.Address.String() + ":80"} {
		rig.MustEcho(s.t, from, "tcp", to, 100)
		if err := rig.StartTransfer(s.t, from, to).Stop(); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *story) reportAsAUser() {
	rig.WantText(s.t, s.run(s.asUser, program, "status"), "is a member of the mesh, and has a lease")
	for _, command := range []string{"devices", "log", "invite"} {
		s.fails("only for an administrator", s.asUser, program, command)
	}
	s.fails("use an administrator's terminal", s.asUser, program, "import", `C:\windows\win.ini`)
	s.run(s.asUser, program, "report", "phone", "--reason", "left on the bus")
	ns.Eventually(s.t, "the report", func() error {
		if out := s.mesh.Gateway.Qmesh("pending"); !strings.Contains(out, "left on the bus") {
			return errors.New(out)
		}
		return nil
	})
}

func (s *story) openPage() {
	s.Run("rm", "-f", "/run/wine/drive_c/opened")
	s.Start(append(s.inWine("wine"), s.asUser, "start", "/wait", "/unix", s.menuEntry())...)
	s.page = rig.OpenStaffPage(s.t, s.Host, "/run/wine/drive_c/opened")
	s.page.See("This computer is ward-3")
}

// menuEntry searches, since Wine puts it in one user's menu and Windows in everyone's.
func (s *story) menuEntry() string {
	return s.Run("find", "/run/wine/drive_c", "-path", "*/Start Menu/Programs/qmesh.lnk")
}

// The machine's browser only writes its link into a file, from which a real one opens it.
func (s *story) useThePage() {
	s.mesh.Change("phone", "add", "tablet", "--via", "gateway", "--owner", "Ann Lee")
	head := s.mesh.Gateway.Status().Position
	s.await("the tablet", func(now api.Status) bool { return now.Position >= head })
	s.run("reg", "add", `HKCR\http\shell\open\command`, "/f", "/ve", "/d", `cmd /c echo "%1" >C:\opened`)
	s.openPage()
	s.page.See("in touch with the other sites")
	rig.ReportOnPage(s.page, "ann lee", "tablet", "lost on a round")
}

func (s *story) obeyARemoval() {
	rig.MustEcho(s.t, s.Host, "tcp", s.archive.Addr+":80", 100)
	care := rig.StartTransfer(s.t, s.Host, s.archive.Addr+":80")
	s.mesh.Forget(s.phone)
	s.mesh.Change("remove", "phone")
	head := s.mesh.Gateway.Status().Position
	s.await("the removal", func(now api.Status) bool { return now.Position >= head })
	s.phoneIsOut()
	care.Advances(s.t)
	if err := care.Stop(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *story) phoneIsOut() {
	s.t.Helper()
	rig.MustNotEcho(s.t, s.Host, "tcp", s.phone.Addr+":80")
	rig.WantText(s.t, s.run(program, "why", "phone"), "removed")
}

// keptLease waits until the laptop carries traffic again, as the same device, with a lease that has lost some time and gained none.
func (s *story) keptLease(before api.Status, lost time.Duration) {
	s.t.Helper()
	after := s.await("the stored lease", rig.LeaseValid)
	if spent := before.LeaseLeft - after.LeaseLeft; after.Key != s.admitted.Key || spent < lost.Seconds() || spent > (lost+10*time.Minute).Seconds() {
		s.t.Fatalf("key %s had %.0f s of lease, and key %s has %.0f s", before.Key.Short(), before.LeaseLeft, after.Key.Short(), after.LeaseLeft)
	}
	rig.MustEcho(s.t, s.Host, "tcp", s.archive.Addr+":80", 100)
	s.phoneIsOut()
}

func (s *story) restartOutOfTouch() {
	rig.PasteOnPage(s.page, s.mesh.Gateway.Qmesh("order", "phone"))
	s.page.See("Done", "has cut off phone")
	s.mesh.Gateway.Daemon.Stop(os.Kill)
	s.mesh.Sign(0, "remove", "tablet")
	s.mesh.Sign(1, "remove", "tablet")
	rig.PasteOnPage(s.page, s.mesh.Gateway.Qmesh("order", "tablet"))
	s.page.See("has cut off tablet", "has not confirmed") // since the gateway is off
	before := s.await("a lease", rig.LeaseValid)
	s.run(program, "service", "stop")
	rig.WantText(s.t, s.run(program, "status", "--json"), `"running":false`)
	if !s.guarded() {
		s.t.Error("stopping took the guards down")
	}
	ns.Eventually(s.t, "the start", func() error { _, err := s.try("sc", "start", "qmesh"); return err })
	s.keptLease(before, 0)
}

func (s *story) upgradeOutOfTouch() {
	before := s.await("a lease", rig.LeaseValid)
	s.openPage() // whose program must not make Windows restart
	s.run(s.installer(s.second, "")...)
	s.page.See("This page has closed")
	s.keptLease(before, 0)
	s.logged(`msg=running.*version=1.1.0`)
	rig.WantText(s.t, s.Run("curl", "--noproxy", "*", "-sS", metrics+"/metrics"), "qmesh_")
}

func (s *story) rebootOutOfTouch() {
	before := s.await("a lease", rig.LeaseValid)
	s.powerOff()
	s.boot()
	s.keptLease(before, time.Hour)

	// Now the clock is behind the last shutdown, which was in 2100.
	s.run("reg", "add", `HKLM\SYSTEM\CurrentControlSet\Control\Windows`, "/f", "/v", "ShutdownTime", "/t", "REG_BINARY", "/d", "0000647763712f02")
	s.powerOff()
	s.boot()
	s.await("a lapse", func(now api.Status) bool { return now.Lease == api.LeaseLapsed })
	rig.MustNotEcho(s.t, s.Host, "tcp", s.archive.Addr+":80")
	s.mesh.Gateway.Up()
}

func (s *story) uninstall() {
	rig.WantText(s.t, s.events("msiexec", "/qn", "/x", inWindows(s.second)), unguarding)
	if s.guarded() {
		s.t.Error("uninstalling left the guards up")
	}
	s.fails("exit status 1", "reg", "query", serviceKey)
	if s.menuEntry() != "" {
		s.t.Error("the menu still has its entry")
	}
	if path := s.run("reg", "query", environmentKey, "/v", "PATH"); s.has(programDir+"/qmesh.exe") || strings.Contains(path, "qmesh") {
		s.t.Errorf("the program is still there, or in %s", path)
	}
	s.run(s.installer(s.second, "")...)
	s.await("the same device", func(now api.Status) bool { return now.Key == s.admitted.Key && rig.LeaseValid(now) })
	rig.MustEcho(s.t, s.Host, "tcp", s.archive.Addr+":80", 100)

	// Windows removes the old version of an upgrade with this property, and Wine without.
	if s.run("msiexec", "/qn", "/x", inWindows(s.second), "UPGRADINGPRODUCTCODE=next"); s.has(programDir + "/qmesh.exe") {
		s.t.Error("an upgrade would keep the old program")
	}
	if !s.guarded() {
		s.t.Error("an upgrade would take the guards down")
	}
}

// A disk image holds the service and no keys.
func (s *story) joinLater() {
	s.Run("rm", "-r", stateDir)
	s.run(s.installer(s.first, "")...)
	s.logged("has not joined a mesh")
	s.run(program, "service", "setup", "--invitation", inWindows(s.Write("invitation.txt", s.mesh.Gateway.Qmesh("invite"))), "--name", "ward-4")
	s.await("a new device", func(now api.Status) bool { return now.Name == "ward-4" && now.Key != s.admitted.Key })
}

// No file comes back from the laptop.
func (s *story) joinWithACode() {
	s.run("msiexec", "/qn", "/x", inWindows(s.first))
	s.Run("rm", "-r", stateDir)
	inventory := s.mesh.Gateway.Write("inventory.csv", "name,network\nward-5,clinic\n")
	invitation := s.mesh.Gateway.Qmesh("invite", "--csv", inventory)
	code := s.mesh.Gateway.Shell("tail -1 " + inventory + " | cut -d, -f3")
	s.fails("a code has 24 letters", s.installer(s.first, "INVITATION="+invitation+" CODE="+code[:20])...)
	s.run(s.installer(s.first, "INVITATION="+invitation+" CODE="+code)...)
	s.await("the request to be held", func(now api.Status) bool { return now.Request != nil && now.Request.Held == 1 })
	s.mesh.Change("add", "--csv", inventory, "--waiting")
	s.await("a lease under the row's name", func(now api.Status) bool { return now.Name == "ward-5" && rig.LeaseValid(now) })
}
