package windows

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"qmesh/internal/device/api"
	"qmesh/internal/proof/builds"
	ns "qmesh/internal/proof/netnstest"
)

const (
	program = `C:\Program Files\qmesh\qmesh.exe`
	// These are as Linux sees them.
	programDir = "/run/wine/drive_c/Program Files/qmesh"
	stateDir   = "/run/wine/drive_c/ProgramData/qmesh"
)

// A laptop is a host on which Wine plays Windows, with stand-ins for Wintun, routing and the filtering engine.
type laptop struct {
	*ns.Host
	t *testing.T
	// clocks is a command that runs another with an uptime that counts from the laptop's boot.
	clocks []string
}

func newLaptop(t *testing.T, h *ns.Host) *laptop {
	l := &laptop{Host: h, t: t}
	t.Cleanup(func() {
		if log, _ := l.Try("head", "-n", "80", "/run/wine.log", stateDir+"/crashes.txt"); t.Failed() {
			t.Log(log)
		}
		l.powerOff()
	})
	l.boot()
	l.Run(l.inWine(filepath.Join(builds.Root(), ".ci/wine/tun/stand-in"))...)
	l.Start(filepath.Join(builds.Root(), ".ci/wine/tun/bridge.py"))
	return l
}

func (l *laptop) boot() {
	l.t.Helper()
	seconds := func(clock int32) int64 {
		var now unix.Timespec
		if err := unix.ClockGettime(clock, &now); err != nil {
			l.t.Fatal(err)
		}
		return now.Sec
	}
	// Wine reads the raw clock. One offset moves both, and may take neither below zero.
	awake := func() int64 { return min(seconds(unix.CLOCK_MONOTONIC), seconds(unix.CLOCK_MONOTONIC_RAW)) }
	// The laptop stays off for the uptime that it will show at once.
	time.Sleep(time.Duration(seconds(unix.CLOCK_MONOTONIC_RAW)-awake()+1) * time.Second)
	l.clocks = []string{"unshare", "--time", "--kill-child", fmt.Sprint("--monotonic=-", awake())}
	l.Run(l.inWine(filepath.Join(builds.Root(), ".ci/wine/boot"))...)
}

func (l *laptop) powerOff() {
	_, _ = l.Try(l.inWine("sh", "-c", "wineserver --kill; wineserver --wait")...) // it may be off already
}

func (l *laptop) inWine(args ...string) []string {
	return slices.Concat([]string{"WINEPREFIX=/run/wine", "TMPDIR=/run", "WINEDEBUG=-all,+eventlog"}, l.clocks, args)
}

// try runs a Windows program.
func (l *laptop) try(args ...string) (string, error) {
	return l.Try(append(l.inWine("wine"), args...)...)
}

func (l *laptop) run(args ...string) string {
	l.t.Helper()
	return l.Run(append(l.inWine("wine"), args...)...)
}

// events runs a Windows program, and returns what it and its children gave the Event Log.
func (l *laptop) events(args ...string) string {
	l.t.Helper()
	return l.Run(append(l.inWine("sh", "-c", `wine "$@" 2>&1`, "sh"), args...)...)
}

// fails runs a Windows program that must fail, and say some text.
func (l *laptop) fails(text string, args ...string) {
	l.t.Helper()
	if out, err := l.try(args...); err == nil || !strings.Contains(err.Error(), text) {
		l.t.Fatalf("%q should fail with %q: %v\n%s", args, text, err, out)
	}
}

func (l *laptop) has(file string) bool {
	_, err := l.Try("test", "-e", file)
	return err == nil
}

// guarded reports whether the stand-in for the filtering engine holds any filter.
func (l *laptop) guarded() bool {
	return l.Run("find", "/run/wine/drive_c/wfp", "-type", "f", "-size", "+0") != ""
}

// await returns the first status of the running service that is wanted.
func (l *laptop) await(what string, wanted func(api.Status) bool) (s api.Status) {
	l.t.Helper()
	ns.Eventually(l.t, what, func() error {
		out, err := l.try(program, "status", "--json")
		if s = (api.Status{}); err == nil {
			err = json.Unmarshal([]byte(out), &s)
		}
		if err == nil && (!s.Running || !wanted(s)) {
			time.Sleep(200 * time.Millisecond) // with no daemon the command holds the database, for which the service waits
			return fmt.Errorf("status is %s", out)
		}
		return err
	})
	return s
}

// logged waits for an event of the service. Wine keeps no Event Log, and prints what it is given.
func (l *laptop) logged(pattern string) {
	l.t.Helper()
	ns.Eventually(l.t, "the event "+pattern, func() error {
		_, err := l.Try("grep", "-E", pattern, "/run/wine.log")
		return err
	})
}

// build runs a command in the repository, after any NAME=VALUE settings.
func build(t *testing.T, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "env", args...)
	cmd.Dir = builds.Root()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%q: %v\n%s", args, err, out)
	}
}

// buildMSI returns the package's path. Its wintun.dll is empty, since the stand-ins supply the calls.
func buildMSI(t *testing.T, version string) string {
	t.Helper()
	dist := t.TempDir()
	driver := filepath.Join(dist, "driver.dll")
	build(t, "x86_64-w64-mingw32-gcc", "-shared", "-o", driver, "-x", "c", "/dev/null")
	build(t, "DIST="+dist, "VERSION="+version, "MSI_VERSION="+version, "WINTUN="+driver, "packaging/build.sh", "windows/amd64")
	return filepath.Join(dist, "qmesh_amd64.msi")
}

func inWindows(path string) string { return "Z:" + strings.ReplaceAll(path, "/", `\`) }
