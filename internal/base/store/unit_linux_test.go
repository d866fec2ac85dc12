package store

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Where files have no time of birth, a stamp is known by the time of its last change.
func TestTheUnitLeavesItsOwnFilesAlone(t *testing.T) {
	unit, err := os.ReadFile("../../../packaging/deb/qmesh.service")
	check(t, err)
	dir := t.TempDir()
	stamp := filepath.Join(dir, stampPrefix+"1")
	check(t, os.WriteFile(stamp, nil, 0o600))
	var before, after unix.Stat_t
	check(t, unix.Stat(stamp, &before))
	time.Sleep(20 * time.Millisecond) // a tick of the kernel's clock

	user, group := strconv.Itoa(os.Getuid()), strconv.Itoa(os.Getgid())
	line := string(regexp.MustCompile(`(?m)^ExecStartPre=\+(.*)$`).FindSubmatch(unit)[1])
	words := strings.Fields(strings.NewReplacer("/var/lib/qmesh", dir, "qmesh:qmesh", user+":"+group, "qmesh", user).Replace(line))
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Env = []string{"PATH=/usr/bin:/bin"}
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if check(t, unix.Stat(stamp, &after)); after.Ctim != before.Ctim {
		t.Error("a start of the service changes the stamp")
	}
}

func TestAnAdminCanReadTheStampThatItsAgentMade(t *testing.T) {
	file := filepath.Join(t.TempDir(), "admin.key.votes")
	defer unix.Umask(unix.Umask(0o077))
	check(t, Stamp(file, func(FileStamp) error { return nil }))
	info, err := os.Stat(stampsBeside(file)[0])
	if check(t, err); info.Mode()&0o004 == 0 {
		t.Errorf("its mode is %v", info.Mode())
	}
}

// This is expected to fail: it passes while the bug shows. It stands in for a file system that has lost a time of birth.
func TestKnownIssueAStampThatLostItsTimeOfBirthIsACopy(t *testing.T) {
	stamp := filepath.Join(t.TempDir(), stampPrefix+"1")
	check(t, os.WriteFile(stamp, nil, 0o600))
	id, err := fileID(stamp)
	check(t, err)
	if ok, _ := vouches(stamp, []byte(strings.Fields(id)[0]+" 1.000000000")); ok {
		t.Error("the bug is gone")
	}
}
