package cli

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/people/adminkey"
)

func joinRequest(b *testing.B, name string) string { return requestIn(b, largeOrg(), name) }

func requestIn(b *testing.B, org *chaintest.Org, name string) string {
	tunnel := wire.TunnelKey(chaintest.TunnelKey(1, name).PublicKey().Bytes())
	r, err := roster.NewRequest(org.Scope, chaintest.Key(1, name), tunnel, name)
	needed(b, err)
	return r.String()
}

// benchDesk is a running gateway with the admins' keys beside it.
func benchDesk(b *testing.B) rig { return deskIn(b, largeOrg()) }

func deskIn(b *testing.B, org *chaintest.Org) rig {
	r := rigIn(b, org, largeGateway)
	for i := range org.Admins {
		name := chaintest.AdminName(i)
		needed(b, adminkey.Write(filepath.Join(r.work, name), name, chaintest.Key(1, name)))
	}
	r.up(b)
	return r
}

// prove has a quorum sign a change, without which a voucher that has imported its log seals nothing.
func (r rig) prove(b *testing.B) {
	r.run(b, "rotate --yes --key admin1")
	for i := 1; i < 5; i++ {
		r.run(b, "approve --all --yes --key "+chaintest.AdminName(i))
	}
}

// BenchmarkBacklog has one admin after another approve 100 changes.
// None has used its key before, so each also checks every past authority entry's seal.
func BenchmarkBacklog(b *testing.B) {
	b.Run("adds", func(b *testing.B) {
		backlog(b, func(i int) string { return "add --network clinic-1 " + joinRequest(b, fmt.Sprint("laptop", i)) })
	})
	b.Run("removals", func(b *testing.B) { backlog(b, func(i int) string { return "remove " + stolen(i) }) })
}

func backlog(b *testing.B, propose func(i int) string) {
	var r rig
	var cpu time.Duration
	for n := 0; b.Loop(); n++ {
		const approvers = 4 // the last saves them all
		if n%approvers == 0 {
			b.StopTimer()
			r = benchDesk(b)
			for i := range 100 {
				r.run(b, propose(i)+" --yes --key admin1")
			}
			b.StartTimer()
		}
		cpu += r.run(b, "approve --all --yes --key "+chaintest.AdminName(1+n%approvers))
	}
	reportCPU(b, cpu)
}

// BenchmarkAdminCommands times whole processes at 9,800 members. Each change
// stays waiting, so later commands also have a longer queue to go through.
func BenchmarkAdminCommands(b *testing.B) {
	r := benchDesk(b)
	work, request := r.work, func(name string) string { return joinRequest(b, name) }
	inventory := func(prefix string, rows int) string {
		lines := []string{"network,request"}
		for i := range rows {
			lines = append(lines, "new,"+request(fmt.Sprint(prefix, i)))
		}
		needed(b, os.WriteFile(filepath.Join(work, prefix), []byte(strings.Join(lines, "\n")), 0o600))
		return prefix
	}
	n := 0
	measure := func(name string, line func() string) {
		r.measure(b, name, func() string { n++; return line() })
	}
	const sign = " --yes --key admin1"
	measure("remove", func() string { return fmt.Sprintf("remove clinic-%d-device-%d", 1+n%140, 1+n/140) + sign })
	measure("add", func() string { return "add --network clinic-1 " + request(fmt.Sprint("laptop", n)) + sign })
	measure("edit", func() string {
		return fmt.Sprint("edit clinic-1-gateway --tag t", n, " --untag t", n-1) + sign
	})
	measure("rules set", func() string { return fmt.Sprintf("rules set clinic-%d %s", 1+n%140, rules(b, work, n)) + sign })
	measure("phone add", func() string { return fmt.Sprint("phone add --via clinic-1-gateway phone", n) + sign })
	measure("pending", func() string { return "pending" })
	measure("order", func() string { return "order clinic-2-device-1" })
	measure("approve --all", func() string {
		r.run(b, "add --network clinic-1 "+request(fmt.Sprint("laptop", n))+sign)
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

// BenchmarkTenTimes times whole processes at 1,400 clinics of 70, enrolled one at a time.
func BenchmarkTenTimes(b *testing.B) {
	everydayCommands(b, chaintest.Grown(roster.LatestFormat, 1400, 70))
}

// BenchmarkRegion times them where the sites are uneven, and the log has rules, subnets and past removals.
func BenchmarkRegion(b *testing.B) {
	b.Run("members=9800", func(b *testing.B) { everydayCommands(b, chaintest.Region(roster.LatestFormat, 140, 9_800)) })
	b.Run("members=100000", func(b *testing.B) { everydayCommands(b, chaintest.Region(roster.LatestFormat, 1400, 100_000)) })
}

func everydayCommands(b *testing.B, org *chaintest.Org) {
	r, n := deskIn(b, org), 0
	remove := func() string { n++; return fmt.Sprintf("remove clinic-%d-device-1 --yes --key admin1", n) }
	r.run(b, remove()) // a key's first use checks every past seal
	r.run(b, "approve --all --yes --key admin2")
	r.measure(b, "remove", remove)
	r.measure(b, "approve", func() string { r.run(b, remove()); return "approve --all --yes --key admin2" })
	r.measure(b, "add", func() string {
		n++
		return "add --yes --key admin1 --network clinic-2 " + requestIn(b, org, fmt.Sprint("laptop", n))
	})
	for _, line := range []string{"pending", "status", "rules show clinic-2", "log", "admin list", "devices"} {
		r.measure(b, strings.Fields(line)[0], func() string { return line })
	}
}

// BenchmarkTheftBehindAQueue times the commands among 9,800 devices and 140 pairs, with a removal at the end of a queue of chores.
// Its theft-ms is how long each takes to show the removal, or for "approve" to have signed it. The target is 1,000 behind 1,000 changes.
// Run it with -benchtime 1x and no -count, since a second "approve" has no removal left to sign.
func BenchmarkTheftBehindAQueue(b *testing.B) {
	org := chaintest.Paired(140, 70, chaintest.HomeLAN)
	for _, length := range []int{125, 250, 500, 1000} {
		r := deskIn(b, org)
		needed(b, os.WriteFile(filepath.Join(r.work, "queue"), org.Queue(append(org.Chores(length), org.Remove("clinic-9-device-9"))...).Encode(), 0o600))
		r.run(b, "import queue")
		for _, c := range [][3]string{
			{"pending", "pending", "clinic-9-device-9"},
			{"prompt", "approve --all --key admin2", "clinic-9-device-9"},
			{"approve", "approve --all --yes --key admin2", "signed by 2 of 5"},
		} {
			b.Run(fmt.Sprint(length, "/", c[0]), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(float64(r.timeTo(b, c[1], c[2]).Milliseconds()), "theft-ms")
				}
			})
		}
	}
}

// timeTo runs a command to its end, and returns how long it took to print some text.
func (r rig) timeTo(b *testing.B, line, text string) (took time.Duration) {
	cmd := r.command(b.Context(), line)
	output, err := cmd.StdoutPipe()
	needed(b, err)
	cmd.Stderr = cmd.Stdout
	began := time.Now()
	needed(b, cmd.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if took == 0 && strings.Contains(lines.Text(), text) {
			took = time.Since(began)
		}
	}
	if err := cmd.Wait(); took == 0 { // a prompt that gets no answer fails
		b.Fatalf("%s did not print %q: %v", line, text, err)
	}
	return took
}
