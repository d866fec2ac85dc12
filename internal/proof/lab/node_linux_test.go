package lab

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

func TestMain(m *testing.M) {
	Main()
	os.Exit(m.Run())
}

// spawned returns a process that has answered one call, and has not been told to start.
func spawned(t *testing.T) (*node, *process) {
	t.Helper()
	n := newNode(&Lab{options: Options{Dir: t.TempDir()}}, &scenario.Device{Name: "laptop"})
	if err := os.Mkdir(n.lab.path("devices"), 0o700); err != nil {
		t.Fatal(err)
	}
	p, err := n.spawn()
	if err != nil {
		t.Fatal(err)
	}
	n.process = p
	t.Cleanup(n.kill)
	if err := p.call("Laps", device.None{}, new([]check.Lap)); err != nil {
		t.Fatal(err)
	}
	return n, p
}

func TestTheSummaryHasTheStacksOfADaemonThatWasGivenUp(t *testing.T) {
	n, p := spawned(t)
	p.quit()
	digest := logDigest(n.lab.options, []record.Device{{Name: n.Name}}, nil)
	if !strings.Contains(digest, "== stuck: laptop") || !strings.Contains(digest, "device.Serve(") {
		t.Errorf("the digest lacks the stacks:\n%s", digest)
	}
}

func TestADaemonBlocksNoThreadToWaitForCalls(t *testing.T) {
	_, p := spawned(t)
	info, err := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/0", p.cmd.Process.Pid))
	if err != nil {
		t.Fatal(err)
	}
	var flags int
	_, rest, _ := strings.Cut(string(info), "flags:")
	if _, err := fmt.Sscanf(rest, "%o", &flags); err != nil || flags&unix.O_NONBLOCK == 0 {
		t.Errorf("a read of its standard input blocks: the flags are %#o, %v", flags, err)
	}
}
