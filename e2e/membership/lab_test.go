package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

func labPlan(t *testing.T, text string) *scenario.Plan {
	t.Helper()
	s, err := scenario.Decode([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := s.Plan()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

// A daemon that really keeps its gate open must not get past the checker. Being
// stolen makes it do so, and the record is then made to pass it off as honest.
func TestLabCatchesADaemonThatIgnoresARemoval(t *testing.T) {
	t.Parallel()
	r, _, err := lab.Run(t.Context(), labPlan(t, `
sites: [{name: clinic, devices: 5}]
steps:
  - {do: steal, on: clinic-3}
  - {at: 3s, do: remove, on: clinic-4, stolen: true}
duration: 7s`), lab.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	if problems := check.Check(r).Problems(check.CutOff, check.MembersOnly); len(problems) > 0 {
		t.Fatalf("the true record: %q", problems)
	}
	r.Events = slices.DeleteFunc(r.Events, func(e record.Event) bool { return e.Kind == record.Faulted && e.Fault.On[0] == "clinic-3" })
	report := check.Check(r)
	if !slices.ContainsFunc(report.Verdicts, func(v check.Verdict) bool { return v.Promise == check.MembersOnly && v.Outcome == check.Fail }) {
		t.Errorf("the checker passed an open gate:\n%v", report)
	}
}

func TestLabMeasuresTheCutOffBesideTheFloor(t *testing.T) {
	t.Parallel()
	_, report, err := lab.CutOff(t.Context(), lab.Benchmark{Daemons: 8, Removals: 2}, lab.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Problems(check.CutOff)) > 0 || report.Measured() != 2 || len(report.Floor) != 2 || slices.Min(report.Floor) <= 0 {
		t.Error(report)
	}
}

func TestLabReportsOnAMeshThatCannotFinishStarting(t *testing.T) {
	t.Parallel()
	_, report, err := lab.Run(t.Context(), labPlan(t, `
cold_start: true
sites: [{name: clinic, devices: 3}]
devices: [{on: clinic-gateway, off: true}]
duration: 1s`), lab.Options{Dir: t.TempDir(), StartWithin: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if problems := report.Problems(); report.Start.Unleased != 2 || len(problems) != 1 || !strings.Contains(problems[0], "did not start within 1s") {
		t.Errorf("%d devices had no lease, and the problems are %q", report.Start.Unleased, problems)
	}
}

func threeMachines() (addrs []netip.AddrPort) {
	block, port := byte(1+rand.N(254)), uint16(8000+100*rand.N(19))
	for i := range byte(3) {
		addrs = append(addrs, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, block, 255, 1 + i}), port))
	}
	return addrs
}

func TestLabCollectsTheRecordsToJudgeThemLater(t *testing.T) {
	t.Parallel()
	addrs, dirs := threeMachines(), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	var running sync.WaitGroup
	for i, dir := range dirs {
		plan := labPlan(t, `{sites: [{name: clinic, count: 6, devices: 2}], steps: [{at: 0s, do: remove, on: clinic5-1}], duration: 3s}`)
		running.Go(func() {
			if _, report, err := lab.Run(t.Context(), plan, lab.Options{Dir: dir, Machines: addrs, Index: i, JudgeLater: true}); err != nil || report != nil {
				t.Errorf("machine %d: %v, %v", i, report, err)
			}
		})
	}
	running.Wait()
	files, _ := filepath.Glob(filepath.Join(dirs[0], "records", "*"))
	for given, want := range map[int][]string{3: nil, 2: {"stable: machine 2 gave no record"}} {
		r, err := record.ReadFiles(check.Reads, files[:min(given, len(files))]...)
		if err != nil {
			t.Fatal(err)
		}
		if problems := check.Check(r).Problems(check.OneChain, check.CutOff); !slices.Equal(problems, want) {
			t.Errorf("%d records have the problems %q", given, problems)
		}
	}
}

// Three machines on loopback. The last is killed with all its daemons just before
// a removal, and started again after it.
func TestLabSpansMachinesAndOneRejoins(t *testing.T) {
	t.Parallel()
	const text = `
sites: [{name: clinic, count: 9, devices: 3, networks: [flat]}]
devices: [{on: [clinic5-2, clinic6-2], joining: true}]
traffic: [{kind: probes}, {kind: requests, flows: 5}]
steps:
  - {at: 1s, do: add, on: joining}
  - {at: 7s, do: remove, on: clinic2-2, stolen: true}
  - {at: 15s, do: partition, on: clinic9, for: 1s}
  - {at: 16s, do: remove, on: clinic3-2, stolen: true}
duration: 22s`
	addrs := threeMachines()
	options := func(i int) lab.Options { return lab.Options{Dir: t.TempDir(), Machines: addrs, Index: i} }
	var others sync.WaitGroup
	records := make([]*record.Record, len(addrs))
	defer others.Wait()
	second, secondPlan, third, thirdPlan := options(1), labPlan(t, text), options(2), labPlan(t, text)
	others.Go(func() {
		var err error
		if records[1], _, err = lab.Run(t.Context(), secondPlan, second); err != nil {
			t.Error(err)
		}
	})
	others.Go(func() {
		ctx, lose := context.WithCancel(t.Context())
		defer lose()
		third.Progress = func(format string, args ...any) {
			if fmt.Sprintf(format, args...) == "4s: steal [clinic2-2]" {
				time.AfterFunc(2*time.Second, lose)
			}
		}
		if _, _, err := lab.Run(ctx, thirdPlan, third); !errors.Is(err, context.Canceled) {
			t.Errorf("the machine was not lost: %v", err)
		}
		time.Sleep(5 * time.Second)
		var err error
		if records[2], _, err = lab.Run(t.Context(), thirdPlan, third); err != nil {
			t.Error(err)
		}
	})
	r, report, err := lab.Run(t.Context(), labPlan(t, text), options(0))
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	others.Wait()
	records[0] = r
	whole := record.Merge(r.Header, records)
	if want := check.Check(whole).Verdicts; !reflect.DeepEqual(report.Verdicts, want) {
		t.Errorf("the machines found %+v, and the whole record gives %+v", report.Verdicts, want)
	}
	for _, problem := range report.Problems(check.OneChain, check.NeverLost, check.CutOff, check.MembersOnly, check.Resume, check.Tunnels) {
		t.Error(problem)
	}
	if !slices.ContainsFunc(r.Events, func(e record.Event) bool {
		return e.Kind == record.Faulted && e.Fault.Effect == record.Cut && slices.Equal(e.Fault.Machines, []int{2, 0})
	}) {
		t.Error("the first machine never noticed that the third was gone")
	}
	if last := report.Removals[len(report.Removals)-1]; len(last.Each) < 22 || last.Unfinished > 0 {
		t.Errorf("the last removal reached %d devices: %+v", len(last.Each), last)
	}
	if text := report.Breakdown(); !strings.Contains(text, " by signing") || !strings.Contains(text, " by datagram from a hub") {
		t.Errorf("the report does not say how the orders travelled:\n%s", text)
	}
}

func TestLabsIPv6OnlyDevicesReachHubsThatHaveBothFamilies(t *testing.T) {
	t.Parallel()
	_, report, err := lab.Run(t.Context(), labPlan(t, `
sites:
  - {name: office, count: 2, devices: 1, uplink: {family: dual}}
  - {name: van, devices: 3, no_gateway: true, uplink: {family: ipv6, nat: easy}}
steps: [{at: 1s, do: remove, on: van-3}]`), lab.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	if problems := report.Problems(check.CutOff); len(problems) > 0 {
		t.Error(problems)
	}
}
