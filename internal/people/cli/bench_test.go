package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/api"
)

const (
	largeGateway = "clinic-1-gateway"
	upLine       = "up --userspace --listen 127.0.0.1:0"
)

// largeOrg has 9,800 devices and 25,000 entries.
var largeOrg = sync.OnceValue(func() *chaintest.Org {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: chaintest.Clinics(140, 70)})
	org.Fill(25_000, 20)
	return org
})

// A rig is one device, on which a benchmark runs whole processes.
type rig struct{ work, state string }

func newRig(b *testing.B, name string) rig { return rigIn(b, largeOrg(), name) }

func rigIn(b *testing.B, org *chaintest.Org, name string) rig {
	r := rig{work: b.TempDir()}
	r.state = filepath.Join(r.work, "state")
	id := store.Identity{
		Name: name, Seed: chaintest.KeySeed(1, name), TunnelSeed: [32]byte(chaintest.TunnelKey(1, name).Bytes()),
		Endpoints: []string{"127.0.0.1:1"}, Invitation: store.Invitation{Log: org.Scope.Log},
	}
	needed(b, id.Create(r.state))
	held := org.Checkpoint
	if name == largeGateway {
		held = org.History
	}
	var stderr strings.Builder
	if Run(b.Context(), Env{Stdin: bytes.NewReader(held().Encode()), Stderr: &stderr}, "--state", r.state, "import", "-") != 0 {
		b.Fatal(&stderr)
	}
	return r
}

func needed(b testing.TB, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (r rig) command(ctx context.Context, line string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "qmesh", strings.Fields(line)...)
	cmd.Dir, cmd.Env = r.work, append(os.Environ(), "QMESH_STATE="+r.state)
	return cmd
}

func cpuTime(cmd *exec.Cmd) time.Duration {
	return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
}

func reportCPU(b *testing.B, total time.Duration) {
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "cpu-ms/op")
}

func (r rig) run(b *testing.B, line string) (cpu time.Duration) {
	var stderr strings.Builder
	cmd := r.command(b.Context(), line)
	if cmd.Stderr = &stderr; cmd.Run() != nil {
		b.Fatal(line, ": ", &stderr)
	}
	return cpuTime(cmd)
}

// measure times the commands that line returns, but not line itself.
func (r rig) measure(b *testing.B, name string, line func() string) {
	b.Run(name, func(b *testing.B) {
		var cpu time.Duration
		for b.Loop() {
			b.StopTimer()
			next := line()
			b.StartTimer()
			cpu += r.run(b, next)
		}
		reportCPU(b, cpu)
	})
}

// up starts the daemon, and waits for its socket. Stop kills it and returns its processor time.
func (r rig) up(b *testing.B, env ...string) (daemon *api.Client, stop func() time.Duration) {
	daemon, _, stop = r.start(b, env...)
	return daemon, stop
}

func (r rig) start(b *testing.B, env ...string) (daemon *api.Client, pid int, stop func() time.Duration) {
	ctx, kill := context.WithCancel(b.Context())
	cmd := r.command(ctx, upLine)
	cmd.Env = append(cmd.Env, env...)
	needed(b, cmd.Start())
	stop = sync.OnceValue(func() time.Duration {
		kill()
		_ = cmd.Wait() // it was killed
		return cpuTime(cmd)
	})
	b.Cleanup(func() { stop() })
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		daemon, err := api.Dial(r.state)
		if err == nil {
			return daemon, cmd.Process.Pid, stop
		} else if time.Now().After(deadline) {
			b.Fatal(err)
		}
	}
}

// orderAgainst returns a whole removal order, as a file.
func orderAgainst(name string) []byte {
	org := largeOrg()
	return org.Removal([]wire.Key{org.Key(name)}, org.Admins[:5]...).Encode()
}

// BenchmarkStart runs from a daemon's exec until it has obeyed and stored an order.
func BenchmarkStart(b *testing.B) {
	for role, name := range map[string]string{"laptop": "clinic-1-device-1", "voucher": largeGateway} {
		b.Run(role, func(b *testing.B) {
			r := newRig(b, name)
			var cpu time.Duration
			for n := 0; b.Loop(); n++ {
				b.StopTimer()
				order := orderAgainst(stolen(n))
				b.StartTimer()
				daemon, stop := r.up(b, "GOMAXPROCS=2")
				if out, err := daemon.Import(b.Context(), order); err != nil || len(out.Barred) != 1 {
					b.Fatal(out, err)
				}
				b.StopTimer()
				cpu += stop()
				b.StartTimer()
			}
			reportCPU(b, cpu)
		})
	}
}

// BenchmarkCommands times whole processes against a running daemon, and two without one.
func BenchmarkCommands(b *testing.B) {
	r := newRig(b, largeGateway)
	measure := func(prefix string, lines ...string) {
		for _, line := range lines {
			r.measure(b, prefix+line, func() string { return line })
		}
	}
	measure("stopped/", "status", "devices")
	daemon, _ := r.up(b)
	_, err := daemon.Import(b.Context(), orderAgainst(stolen(0)))
	needed(b, err)
	measure("", "version", "status", "status --json", "devices", "devices --json", "log", "invite", "metrics", "pending",
		"why clinic-2-device-1 clinic-2-device-2:443", "receipts --wait 0 "+stolen(0), "receipts --wait 0 --report theft "+stolen(0), "report "+stolen(1), "admin list", "rules show", "export usb",
		"export --history audit", "log --csv", "log --json", "log verify")

	console := r.command(b.Context(), "console")
	stdout, err := console.StdoutPipe()
	needed(b, err)
	needed(b, console.Start())
	b.Cleanup(func() { _ = console.Wait() }) // the context has killed it
	link, err := bufio.NewReader(stdout).ReadString('\n')
	needed(b, err)
	page, token, _ := strings.Cut(strings.TrimSpace(link), "#token=")
	for _, data := range []string{"status", "devices", "waiting", "log?from=12000", "receipts?device=" + stolen(0)} {
		b.Run("console/"+data, func(b *testing.B) {
			for b.Loop() {
				req, err := http.NewRequestWithContext(b.Context(), http.MethodGet, page+"data/"+data, nil)
				needed(b, err)
				req.Header.Set("Authorization", "Bearer "+token)
				resp, err := http.DefaultClient.Do(req)
				needed(b, err)
				if _, err := io.Copy(io.Discard, resp.Body); err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusOK {
					b.Fatal(resp.Status, err)
				}
			}
		})
	}
}

// stolen names a different device for each n.
func stolen(n int) string { return fmt.Sprintf("clinic-%d-device-%d", 3+n%138, 1+n/138) }

// BenchmarkOrderDuringAnAudit hands a voucher an order just after it has begun to export its whole log.
func BenchmarkOrderDuringAnAudit(b *testing.B) {
	daemon, _ := newRig(b, largeGateway).up(b)
	for n := 0; b.Loop(); n++ {
		b.StopTimer()
		order, audited := orderAgainst(stolen(n)), make(chan error)
		go func() {
			_, err := daemon.Export(b.Context(), api.History)
			audited <- err
		}()
		time.Sleep(50 * time.Millisecond)
		b.StartTimer()
		_, err := daemon.Import(b.Context(), order)
		b.StopTimer()
		needed(b, errors.Join(err, <-audited))
		b.StartTimer()
	}
}
