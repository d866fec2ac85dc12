package membership

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/people/cli"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// The device knows none of the admins, vouchers or addresses that it comes back to.
func TestCatchUpWhenEveryKeyAndPeerHasChanged(t *testing.T) {
	l := labtest.Start(t, `{seed: 41, history: {entries: 5100, authority: 10},
		sites: [{name: clinic, count: 4, devices: 50, networks: [flat]}, {name: home, count: 2, devices: 1, no_gateway: true, networks: [flat]}],
		devices: [{on: "home*", behind: 5000, off: true}, {on: clinic1-49, joining: true}],
		traffic: [{kind: probes, from: "clinic*-2", to: "clinic*-3"}]}`)
	const desk, newcomer, byAddress, byFile = "clinic1-1", "clinic1-49", "home1-1", "home2-1"
	l.Add(newcomer)
	l.Remove("clinic4-9")
	l.Settle()
	for i := 1; i <= 9; i++ {
		successor := fmt.Sprint("admin", i+9)
		l.Run(desk, "keygen", l.KeyFile(successor), "--name", successor, "--no-passphrase")
		rig.Enact(l, desk, rig.AdminRange(i, i+8), "admin", "add", l.KeyFile(successor)+".pub", "--replace", fmt.Sprint("admin", i))
		rig.Enact(l, desk, rig.AdminRange(i+1, i+8), "set", "quorum", "default") // which seats the successor
	}
	rig.Enact(l, desk, rig.AdminRange(10, 18), "voucher", "add", "clinic1-1", "clinic2-1", "clinic3-1", "clinic4-1",
		"--replace", "clinic1-gateway,clinic2-gateway,clinic3-gateway,clinic4-gateway")
	l.Settle()
	l.Fault(scenario.Stop, "*-gateway")
	head := l.Status(desk).Head

	l.Fault(scenario.Start, byAddress, byFile)
	watch := l.Background("", byAddress, "watch")
	time.Sleep(2 * time.Second)
	if s := l.Status(byAddress); s.Position != 100 {
		t.Fatalf("with every peer it knew gone, it is at position %d", s.Position)
	}
	l.Run(byAddress, "peer", l.Endpoint(newcomer)) // a stranger to it, and no voucher
	file := filepath.Join(t.TempDir(), "checkpoint")
	l.Run(newcomer, "export", file)
	l.Run(byFile, "import", file)
	l.WaitStatus("they catch up", 10*time.Second, func(s api.Status) bool { return s.Head == head }, byAddress, byFile)
	for _, device := range []string{byAddress, byFile} {
		s := l.Status(device)
		if s.Counters.EntriesVerified >= 50 || slices.Contains(s.Admins, "admin9") || strings.Contains(l.Run(device, "devices"), "clinic4-9 ") {
			t.Errorf("%s verified %d entries, and has admins %v", device, s.Counters.EntriesVerified, s.Admins)
		}
	}
	if events := watch().Stdout; !strings.Contains(events, "parts of the membership") {
		t.Errorf("it showed no progress:\n%s", events)
	}
	l.WaitStatus("it renews with the new vouchers", 30*time.Second, func(s api.Status) bool { return s.Lease == api.LeaseValid }, byAddress)
	if err := l.Reach(byAddress, "clinic2-2", 10*time.Second); err != nil {
		t.Error(err)
	}
	l.Fault(scenario.Start, "*-gateway") // the checker reads the final log from these
	l.Settle()
	l.Finish(check.OneChain, check.NeverLost)
}

func TestCatchUpPastAWithholdingGateway(t *testing.T) {
	l := labtest.Start(t, `{seed: 42, history: {entries: 5100, authority: 20}, sites: [{name: clinic, count: 10, devices: 3}],
		devices: [{on: "clinic1-[12]", behind: 5000, off: true}]}`)
	l.Fault(scenario.Withhold, "clinic1-gateway")
	l.Fault(scenario.Start, "clinic1-1", "clinic1-2")
	l.WaitStatus("they catch up", 30*time.Second, func(s api.Status) bool { return s.Position == 5100 && s.Lease == api.LeaseValid }, "clinic1-[12]")
	l.Finish(check.OneChain)
}

func TestTheOnlyHolderOfASavedEntryReturns(t *testing.T) {
	t.Parallel()
	for name, logMovesOn := range map[string]bool{"to the same head": false, "to a later term": true} {
		t.Run(name, func(t *testing.T) {
			l := labtest.Start(t, `{seed: 43, sites: [{name: clinic, count: 4, devices: 3}], devices: [{on: "clinic[23]-2", joining: true}]}`)
			const holder, desk = "clinic1-1", "clinic2-1"
			l.Fault(scenario.Partition, holder)
			id := l.Sign("admin1", holder, "add", l.Request("clinic2-2"), "--network", "clinic2")
			for _, admin := range rig.AdminRange(2, 5) {
				l.Sign(admin, holder, "approve", id)
			}
			if s := l.Status(holder); s.Saved != s.Position+1 {
				t.Fatalf("nothing was saved: %+v", s)
			}
			l.Fault(scenario.Kill, holder)
			l.Do(scenario.Step{Do: scenario.Heal})
			if logMovesOn {
				// Four of these admins have never seen the saved entry.
				l.Sign("admin9", desk, "add", l.Request("clinic3-2"), "--network", "clinic3")
				l.Wait("the other change is accepted", 60*time.Second, func() bool {
					for _, admin := range rig.AdminRange(5, 9) {
						l.TrySign(admin, desk, "approve", "--all")
					}
					return l.Status("clinic3-2").Member
				})
			}
			l.Fault(scenario.Start, holder)
			l.WaitStatus("its change is in the log", 30*time.Second, func(s api.Status) bool { return s.Member }, "clinic2-2")
			l.Settle()
			l.Finish(check.OneChain, check.NeverLost)
		})
	}
}

func TestAVoucherRegainsAndVerifiesTheWholeLog(t *testing.T) {
	l := labtest.Start(t, `{seed: 44, history: {entries: 2000, authority: 6}, sites: [{name: clinic, count: 4, devices: 2}]}`)
	const voucher = "clinic1-gateway"
	l.Fault(scenario.EmptyDisk, voucher)
	l.Fault(scenario.Start, voucher)
	l.Remove("clinic4-1")
	l.Settle()
	l.Wait("it holds the whole log", 60*time.Second, func() bool { return l.Try(voucher, "log", "verify").Exit == 0 })
	file := filepath.Join(t.TempDir(), "history")
	l.Run(voucher, "export", "--history", file)
	l.Fault(scenario.Stop, voucher)
	for _, args := range [][]string{{"log", "verify"}, {"log", "verify", file}} {
		if out := l.Run(voucher, args...); !strings.Contains(out, l.Status(voucher).Head.String()) {
			t.Errorf("%v printed %q", args, out)
		}
	}
	history, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	history[len(history)/2] ^= 1
	if err := os.WriteFile(file, history, 0o600); err != nil {
		t.Fatal(err)
	}
	if l.Try(voucher, "log", "verify", file).Exit == 0 {
		t.Error("a history with one bit changed verifies")
	}
	if r := l.Try("clinic2-1", "log", "verify"); r.Exit == 0 || !strings.Contains(r.Stderr, "voucher") {
		t.Errorf("on a device with no history: %+v", r)
	}
	l.Finish(check.OneChain)
}

// BenchmarkCatchUp runs 200 daemons that renew every 3 s, and times one that is
// far behind from the launch of its process until the head is on its disk.
func BenchmarkCatchUp(b *testing.B) {
	for _, behind := range []int{5_000, 50_000} {
		b.Run(fmt.Sprint("behind=", behind), func(b *testing.B) {
			s, err := scenario.Decode(fmt.Appendf(nil, `{seed: 45, history: {entries: %d, authority: 20},
				sites: [{name: clinic, count: 10, devices: 20}, {name: home, count: 10, devices: 1, no_gateway: true}],
				devices: [{on: "home*", behind: %[1]d, off: true}]}`, behind))
			if err != nil {
				b.Fatal(err)
			}
			l := labtest.StartScenario(b, s)
			var times []time.Duration
			var verified uint64
			for _, device := range l.Select("home*") {
				began := record.Now()
				l.Fault(scenario.Start, device)
				l.WaitStatus("it catches up", 30*time.Second, func(s api.Status) bool { return s.Durable == uint64(behind) }, device)
				verified = max(verified, l.Status(device).Counters.EntriesVerified)
				l.Fault(scenario.Stop, device)
				times = append(times, rig.EventsOfKind(l, device, record.Accepted)[0].At.Sub(began))
			}
			slices.Sort(times)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(times[len(times)-1].Seconds()*1000, "worst-ms")
			b.ReportMetric(float64(verified), "entries-verified")
		})
	}
}

func TestAProposalFailsIfItsDeviceJumpsAheadAtThePrompt(t *testing.T) {
	l := labtest.Start(t, `{seed: 44, history: {entries: 300}, sites: [{name: clinic, count: 3, devices: 3}], devices: [{on: clinic1-1, behind: 200, off: true}]}`)
	const desk = "clinic1-1"
	l.Fault(scenario.Stop, "*-gateway", "*-2", "clinic[23]-1")
	l.Fault(scenario.Start, desk)
	stdin, keyboard := io.Pipe()
	var out strings.Builder
	exit, args := make(chan int, 1), []string{"edit", "clinic2-2", "--tag", "late", "--key", l.KeyFile("admin1"), "--state", l.StateDir(desk)}
	go func() {
		exit <- cli.Run(t.Context(), cli.Env{Stdin: stdin, Stdout: &out, Stderr: &out}, args...)
		stdin.Close()
	}()
	_, _ = keyboard.Write([]byte("y")) // which returns once the prompt is open
	l.Fault(scenario.Start, "*-gateway")
	l.WaitStatus("it catches up", 30*time.Second, func(s api.Status) bool { return s.Position == 300 }, desk)
	time.Sleep(time.Second) // the command then reads the log again
	_, _ = keyboard.Write([]byte("\n"))
	if status := <-exit; status != 1 || !strings.Contains(out.String(), "run the command again") {
		t.Fatalf("it exits with %d:\n%s", status, &out)
	}
	id := l.Sign("admin1", desk, "edit", "clinic2-2", "--tag", "late")
	if waiting := l.Run(desk, "pending"); !strings.Contains(waiting, id) {
		t.Errorf("run again, it does not wait:\n%s", waiting)
	}
}
