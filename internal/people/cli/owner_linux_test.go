package cli

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"qmesh/internal/device/api"
)

// A user runs commands as real processes, in a directory that everyone can write to.
type user struct {
	t   *testing.T
	dir string
	as  *syscall.Credential
}

func newUser(t *testing.T, as *syscall.Credential) user {
	dir := t.TempDir()
	for _, name := range []string{filepath.Dir(dir), dir} {
		chmod(t, name, 0o777)
	}
	return user{t, dir, as}
}

func chmod(t *testing.T, name string, mode os.FileMode) {
	if err := os.Chmod(name, mode); err != nil {
		t.Fatal(err)
	}
}

func (u user) command(ctx context.Context, line string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe") // others cannot enter the directory that holds it
	cmd.Args, cmd.Dir = strings.Fields("qmesh "+line), u.dir
	cmd.Env = []string{"QMESH_STATE=state", "GOMAXPROCS=2"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: u.as}
	return cmd
}

// run expects a command to fail with the given text, or to succeed if that is empty.
func (u user) run(line, failure string) {
	u.t.Helper()
	ctx, cancel := context.WithTimeout(u.t.Context(), time.Minute)
	defer cancel()
	out, err := u.command(ctx, line).CombinedOutput()
	if (err != nil) != (failure != "") || !strings.Contains(string(out), failure) {
		u.t.Fatalf("qmesh %s: %v, want %q in:\n%s", line, err, failure, out)
	}
}

// found starts a log and its daemon.
func (u user) found() *os.Process {
	u.run("keygen admin1 --name admin1 --no-passphrase", "")
	u.run("init --admin admin1.pub --name gateway --network clinic --endpoint 127.0.0.1:1", "")
	up := u.command(u.t.Context(), "up --userspace --listen 127.0.0.1:0")
	up.Stderr = u.t.Output()
	if err := up.Start(); err != nil {
		u.t.Fatal(err)
	}
	u.t.Cleanup(func() { _ = up.Wait() }) // killed with the test's context
	for range 3000 {
		// The socket's file is there a moment before the daemon listens on it.
		if client, err := api.Dial(filepath.Join(u.dir, "state")); err == nil {
			if _, err := client.Status(u.t.Context()); err == nil {
				return up.Process
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	u.t.Fatal("the daemon did not start")
	return nil
}

func TestOnlyTheOwnerReachesADevice(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root, to be two users")
	}
	t.Parallel()
	owner := newUser(t, &syscall.Credential{Uid: 61001, Gid: 61001})
	colleague := user{t, owner.dir, &syscall.Credential{Uid: 61002, Gid: 61001}}
	root := user{t, owner.dir, nil}
	daemon := owner.found()
	owner.run("export log", "")
	chmod(t, filepath.Join(owner.dir, "log"), 0o644)
	refused := func(lines ...string) {
		t.Helper()
		for _, line := range lines {
			colleague.run(line, "permission denied")
		}
		owner.run("status", "")
		root.run("status", "")
	}
	commands := []string{"status --sites", "devices", "invite", "watch", "export copy", "import log"}
	refused(commands...)
	colleague.run("status", "") // which tells only that the machine is connected

	// Each file guards itself too, should somebody open up the directory.
	chmod(t, filepath.Join(owner.dir, "state"), 0o755)
	refused(commands...)
	if err := errors.Join(daemon.Kill(), unix.Waitid(unix.P_PID, daemon.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil)); err != nil {
		t.Fatal(err)
	}
	refused(append(commands, "up --userspace --listen 127.0.0.1:0")...)
	files, _ := filepath.Glob(filepath.Join(owner.dir, "state", "*"))
	for _, name := range append(files, filepath.Join(owner.dir, "admin1"), filepath.Join(owner.dir, "admin1.votes")) {
		if info, err := os.Stat(name); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is open to others, or missing: %v", name, err)
		}
	}
}

func TestCommandGivesUpOnAPausedDaemon(t *testing.T) {
	t.Parallel()
	u := newUser(t, nil)
	daemon := u.found()
	for _, step := range []struct {
		signal  os.Signal
		state   int
		failure string
	}{{syscall.SIGSTOP, unix.WSTOPPED, "the daemon does not answer"}, {syscall.SIGCONT, unix.WCONTINUED, ""}} {
		if err := daemon.Signal(step.signal); err != nil {
			t.Fatal(err)
		}
		// A signal returns before every thread has obeyed it.
		if err := unix.Waitid(unix.P_PID, daemon.Pid, new(unix.Siginfo), step.state|unix.WNOWAIT, nil); err != nil {
			t.Fatal(err)
		}
		u.run("status", step.failure)
	}
}
