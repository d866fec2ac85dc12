package cli

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/internal/api"
	"qmesh/internal/chain/chaintest"
	"qmesh/internal/store"
)

// largeGateway makes the state of a voucher among 9,800 devices and 25,000 entries.
func largeGateway(b *testing.B, dir string) {
	const seed, name = 1, "clinic-1-gateway"
	org := chaintest.New(chaintest.Spec{Seed: seed, Admins: 9, Devices: chaintest.Clinics(140, 70)})
	org.Fill(25_000, 20)
	id := store.Identity{
		Name: name, Seed: chaintest.KeySeed(seed, name), TunnelSeed: [32]byte(chaintest.TunnelKey(seed, name).Bytes()),
		Endpoints: []string{"127.0.0.1:1"}, Invitation: store.Invitation{Log: org.Scope.Log},
	}
	if err := id.Create(dir); err != nil {
		b.Fatal(err)
	}
	var stderr strings.Builder
	if Run(b.Context(), Env{Stdin: bytes.NewReader(org.History().Encode()), Stderr: &stderr}, "--state", dir, "import", "-") != 0 {
		b.Fatal(&stderr)
	}
}

// BenchmarkCommands times whole processes against a running daemon, and two without one.
func BenchmarkCommands(b *testing.B) {
	dir := filepath.Join(b.TempDir(), "state")
	largeGateway(b, dir)
	command := func(line string) *exec.Cmd {
		cmd := exec.CommandContext(b.Context(), "qmesh", strings.Fields(line)...)
		cmd.Dir, cmd.Env = filepath.Dir(dir), append(os.Environ(), "QMESH_STATE="+dir)
		return cmd
	}
	measure := func(prefix string, lines ...string) {
		for _, line := range lines {
			b.Run(prefix+line, func(b *testing.B) {
				for b.Loop() {
					var stderr strings.Builder
					cmd := command(line)
					if cmd.Stderr = &stderr; cmd.Run() != nil {
						b.Fatal(&stderr)
					}
				}
			})
		}
	}
	measure("stopped/", "status", "devices")

	up := command("up --userspace --listen 127.0.0.1:0")
	if err := up.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = up.Wait() }) // the context has killed it
	for range 1000 {
		if _, err := api.Dial(dir); err != nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	measure("", "version", "status", "status --json", "devices", "devices --json", "log", "invite", "metrics", "pending",
		"why clinic-2-device-1 clinic-2-device-2:443", "export usb", "log --csv", "log --json", "log verify")
}
