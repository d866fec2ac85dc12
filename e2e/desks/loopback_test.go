package desks

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab"
)

// A loopback runs the qmesh command as a user would, with each device's state in a directory of its name.
type loopback struct {
	t   *testing.T
	dir string
}

func (l loopback) command(device string, args ...string) *exec.Cmd {
	cmd := lab.Qmesh(args...)
	cmd.Dir, cmd.Env = l.dir, append(cmd.Env, "QMESH_STATE="+device, "GOMAXPROCS=2")
	return cmd
}

func (l loopback) try(device string, args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := l.command(device, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("qmesh %s at %s: %w: %s", strings.Join(args, " "), device, err, stderr.String())
	}
	return strings.TrimSpace(string(out)), err
}

func (l loopback) run(device string, args ...string) string {
	l.t.Helper()
	out, err := l.try(device, args...)
	if err != nil {
		l.t.Fatal(err)
	}
	return out
}

func (l loopback) status(device string) (s api.Status) {
	l.t.Helper()
	if err := json.Unmarshal([]byte(l.run(device, "status", "--json")), &s); err != nil {
		l.t.Fatal(err)
	}
	return s
}

// start runs a command until it is stopped, or the test ends.
func (l loopback) start(device string, args ...string) (stdout io.Reader, stop func()) {
	l.t.Helper()
	cmd := l.command(device, args...)
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		l.t.Fatal(err)
	}
	stop = sync.OnceFunc(func() {
		_ = cmd.Process.Signal(os.Interrupt) // these fail only if it has ended
		_ = cmd.Wait()
	})
	l.t.Cleanup(stop)
	return stdout, stop
}

func (l loopback) serve(device string, args ...string) (line string, stop func()) {
	l.t.Helper()
	stdout, stop := l.start(device, args...)
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		l.t.Fatalf("qmesh %v printed nothing: %v", args, err)
	}
	return strings.TrimSpace(line), stop
}

func (l loopback) wait(what string, so func() bool) {
	l.t.Helper()
	if err := lab.Poll(l.t.Context(), 30*time.Second, so); err != nil {
		l.t.Fatalf("%s: %v", what, err)
	}
}

func (l loopback) freeUDP() string {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		l.t.Fatal(err)
	}
	defer conn.Close()
	return conn.LocalAddr().String()
}
