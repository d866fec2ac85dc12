package desks

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// asNurse runs a command at a device as a user who may not enter its state directory.
func asNurse(t *testing.T, l *labtest.Lab, device, stdin string, args ...string) (output string, ok bool) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("needs root, to be two users")
	}
	state := l.StateDir(device)
	for dir := filepath.Dir(state); len(dir) > len(os.TempDir()); dir = filepath.Dir(dir) { // as /var/lib is
		if err := os.Chmod(dir, 0o711); err != nil {
			t.Fatal(err)
		}
	}
	cmd := lab.Qmesh(args...)
	cmd.Path, cmd.Dir, cmd.Stdin, cmd.Env = "/proc/self/exe", "/", strings.NewReader(stdin), append(cmd.Env, "QMESH_STATE="+state)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 61002, Gid: 61002}}
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}

func TestANurseReportsATheftAndImportsItsOrderWithoutRoot(t *testing.T) {
	d, p := openPage(t, deskOrg)
	const ward, stolen = "clinic3-1", "clinic3-2"
	nurse := func(stdin string, succeeds bool, want string, args ...string) {
		t.Helper()
		if out, ok := asNurse(t, d.Lab, ward, stdin, args...); ok != succeeds || !strings.Contains(out, want) {
			t.Fatalf("%v succeeded: %v, and lacks %q:\n%s", args, ok, want, out)
		}
	}
	barred := func(s api.Status) bool { return slices.Contains(s.Barred, stolen) }
	nurse("", false, "permission denied", "devices")
	nurse("", true, "on its way to the admins", "report", stolen, "--reason", "taken from the ward")
	p.See("Remove "+stolen, "reported by "+ward+": taken from the ward")

	// The clinic loses its uplink before the admins decide.
	d.Fault(scenario.Partition, "clinic3")
	d.Fault(scenario.Steal, stolen)
	p.Click("Approve the removal")
	p.See("You approved it.")
	d.Sign("admin1", atDesk, "remove", stolen)
	d.Sign("admin2", atDesk, "remove", stolen)
	p.See(stolen+" is removed", "phone them: clinic3")
	d.Fault(scenario.Restart, ward)
	d.must(d.Reach(stolen, ward, rig.AdminPatience))

	text := func(admin string) string {
		return "Please run this: " + d.Run(atDesk, "order", stolen, "--by", admin) + "\r\n"
	}
	nurse(text("admin1")+text("admin2"), true, "took", "import", "-")
	if barred(d.Status(ward)) {
		t.Fatal("two signatures of three cut it off")
	}
	last := d.Run(atDesk, "order", stolen, "--by", "admin4")
	nurse("", false, "order 2 of 2: truncated", "import", last[:len(last)-9])
	nurse("", true, "cut off "+stolen, "import", last[:80], last[80:])
	d.WaitStatus("the clinic has barred it", rig.AdminPatience, barred, "clinic3", "!"+stolen)
	d.Fault(scenario.Restart, ward)
	d.WaitStatus("it still has", rig.AdminPatience, barred, ward)
}
