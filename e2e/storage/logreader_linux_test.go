package storage

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ns "qmesh/internal/proof/netnstest"
)

func TestADaemonRunsOnWhateverBecomesOfItsLog(t *testing.T) {
	t.Parallel()
	program := ns.Build(t, "qmesh/cmd/qmesh")
	for name, spoil := range map[string]func(r, w *os.File) error{
		"its reader exits": func(r, _ *os.File) error { return r.Close() },
		"its reader stalls": func(_, w *os.File) error {
			size, err := unix.FcntlInt(w.Fd(), unix.F_GETPIPE_SZ, 0)
			if err == nil {
				_, err = w.Write(make([]byte, size))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, dir := ns.NewHost(t, "gateway"), t.TempDir()
			key, state := filepath.Join(dir, "admin.key"), filepath.Join(dir, "state")
			h.Run(program, "keygen", key, "--name", "admin", "--no-passphrase")
			h.Run(program, "--state", state, "init", "--admin", key+".pub", "--name", "gateway", "--network", "clinic", "--endpoint", "127.0.0.1:41820")
			r, w, err := os.Pipe()
			if err == nil {
				err = spoil(r, w)
			}
			if err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			defer w.Close()
			daemon := exec.CommandContext(t.Context(), "nsenter", "--net", "--target", h.PID(), program, "--state", state, "up", "--userspace")
			daemon.Stderr = w
			if err := daemon.Start(); err != nil {
				t.Fatal(err)
			}
			ns.Eventually(t, "the daemon answers", func() error {
				_, err := h.Try(program, "--state", state, "ping", "gateway")
				return err
			})
			_ = daemon.Process.Signal(syscall.SIGTERM) // Wait says if it has died already
			defer time.AfterFunc(30*time.Second, func() { _ = daemon.Process.Kill() }).Stop()
			if err := daemon.Wait(); err != nil {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}
