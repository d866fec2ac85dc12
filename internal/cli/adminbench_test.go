package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/internal/adminkey"
	"qmesh/internal/api"
	"qmesh/internal/chain/chaintest"
	"qmesh/internal/roster"
	"qmesh/internal/store"
	"qmesh/internal/wire"
)

// BenchmarkAdminCommands times whole processes at 9,800 members. Each change
// stays waiting, so later commands also have a longer queue to go through.
func BenchmarkAdminCommands(b *testing.B) {
	work := b.TempDir()
	dir := filepath.Join(work, "state")
	largeGateway(b, dir)
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	id, err := store.LoadIdentity(dir)
	must(err)
	request := func(name string) string {
		tunnel := wire.TunnelKey(chaintest.TunnelKey(1, name).PublicKey().Bytes())
		r, err := roster.NewRequest(wire.Scope{Log: id.Invitation.Log}, chaintest.Key(1, name), tunnel, name)
		must(err)
		return r.String()
	}
	inventory := func(prefix string, rows int) string {
		text := "network,request\n"
		lines := make([]string, rows)
		for i := range lines {
			lines[i] = "new," + request(fmt.Sprint(prefix, i))
		}
		must(os.WriteFile(filepath.Join(work, prefix), []byte(text+strings.Join(lines, "\n")), 0o600))
		return prefix
	}
	for _, name := range []string{"admin1", "admin2", "admin3"} {
		must(adminkey.Write(filepath.Join(work, name), name, chaintest.Key(1, name)))
	}
	command := func(line string) *exec.Cmd {
		cmd := exec.CommandContext(b.Context(), "qmesh", strings.Fields(line)...)
		cmd.Dir, cmd.Env = work, append(os.Environ(), "QMESH_STATE="+dir)
		return cmd
	}
	up := command("up --userspace --listen 127.0.0.1:0")
	must(up.Start())
	b.Cleanup(func() { _ = up.Wait() }) // the context has killed it
	for range 1000 {
		if _, err := api.Dial(dir); err != nil {
			time.Sleep(10 * time.Millisecond)
		}
	}

	n := 0
	measure := func(name string, line func() string) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				n++
				cmd := command(line())
				b.StartTimer()
				if out, err := cmd.CombinedOutput(); err != nil {
					b.Fatalf("%v: %s", err, out)
				}
			}
		})
	}
	const sign = " --yes --key admin1"
	measure("remove", func() string { return fmt.Sprintf("remove clinic-%d-device-%d", 1+n%140, 1+n/140) + sign })
	measure("add", func() string { return "add --network clinic-1 " + request(fmt.Sprint("laptop", n)) + sign })
	measure("edit", func() string {
		return fmt.Sprint("edit clinic-1-gateway --tag t", n%60, " --untag t", (n+59)%60) + sign
	})
	measure("rules set", func() string { return fmt.Sprint("rules set clinic-1 ", rules(b, work, n)) + sign })
	measure("phone add", func() string { return fmt.Sprint("phone add --via clinic-1-gateway phone", n) + sign })
	measure("pending", func() string { return "pending" })
	measure("order", func() string { return "order clinic-2-device-1" })
	measure("approve --all", func() string {
		if out, err := command("add --network clinic-1 " + request(fmt.Sprint("laptop", n)) + sign).CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, out)
		}
		return "approve --all --yes --key admin2"
	})
	measure("add --csv of 70", func() string { return "add --csv " + inventory(fmt.Sprint("clinic", n, "-"), 70) + sign })
}

func rules(b *testing.B, dir string, port int) string {
	if err := os.WriteFile(filepath.Join(dir, "rules"), fmt.Append(nil, "any -> any tcp/", port), 0o600); err != nil {
		b.Fatal(err)
	}
	return "rules"
}
