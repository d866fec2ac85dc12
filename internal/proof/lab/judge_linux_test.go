package lab

import (
	"bytes"
	"encoding/gob"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/lists"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/machines"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/wan"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func written(write func(io.Writer) error) []byte {
	var file bytes.Buffer
	must(0, write(&file))
	return file.Bytes()
}

func readAll(files [][]byte) []*record.Record {
	return lists.Map(files, func(file []byte) *record.Record {
		if file == nil {
			return nil
		}
		return must(record.Read(bytes.NewReader(file)))
	})
}

func forMachines(count int, f func(machine int)) {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for machine := range count {
		group.Go(func() error { f(machine); return nil })
	}
	_ = group.Wait() // none fails
}

// measure reports the time of f, and the most that the process held meanwhile.
func measure(b *testing.B, name string, f func()) {
	debug.FreeOSMemory()
	must(0, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0))
	began := time.Now()
	f()
	_, peak := proc.Resident(os.Getpid())
	b.ReportMetric(float64(peak>>20), name+"-MiB")
	b.ReportMetric(time.Since(began).Seconds(), name+"-s")
}

// BenchmarkJudging measures machine 0 and the machine with the most events, on invented records. Both hold the plan and the log, as in a run.
// Every machine makes its own outline and excerpts, but the busiest one's findings stand for those of all the others.
// One of its devices bars a key 40 s late, and the report must say so.
func BenchmarkJudging(b *testing.B) {
	for _, size := range []struct {
		scenario string
		machines int
	}{{"health-system-6000", 24}, {"health-system-30000", 144}, {"health-system", 300}} {
		b.Run(size.scenario, func(b *testing.B) {
			plan := must(must(scenario.Load("../../../scenarios/" + size.scenario + ".yaml")).Plan())
			l := &Lab{Plan: plan, machine: plan.Share(size.machines)}
			l.options.Machines = slices.Grow(l.options.Machines, size.machines)[:size.machines]
			must(0, l.makeHistory(nil, false))
			judgeInvented(b, l, l.emptyRecord().Header)
			runtime.KeepAlive(l)
		})
	}
}

func judgeInvented(b *testing.B, l *Lab, header record.Header) {
	outlines, events := make([][]byte, header.Machines), make([]int, header.Machines)
	forMachines(header.Machines, func(machine int) {
		own := invent(l, header, machine)
		outlines[machine], events[machine] = written(check.NewPart(own).Outline().Write), len(own.Events)
	})
	busiest, total := 1+slices.Index(events[1:], slices.Max(events[1:])), 0
	for _, count := range events {
		total += count
	}
	b.ReportMetric(float64(total), "events")
	excerpts := map[int][][]byte{0: make([][]byte, header.Machines), busiest: make([][]byte, header.Machines)}
	forMachines(header.Machines, func(from int) {
		for to, excerpt := range check.NewPart(invent(l, header, from)).Excerpts(readAll(outlines)) {
			if files := excerpts[to]; files != nil {
				files[from] = written(excerpt.Write)
			}
		}
	})
	judge := func(own *record.Record) (*check.Part, *check.Findings) {
		part, offered := check.NewPart(own), [][]byte(nil)
		for _, excerpt := range part.Excerpts(readAll(outlines)) {
			offered = append(offered, written(excerpt.Write))
		}
		defer runtime.KeepAlive(offered)
		return part, part.Judge(readAll(excerpts[own.Machine]))
	}
	var findings []byte
	var late string
	measure(b, "busiest", func() {
		own := invent(l, header, busiest)
		late = delayABar(own)
		_, found := judge(own)
		findings = written(func(w io.Writer) error { return gob.NewEncoder(w).Encode(found) })
	})
	measure(b, "machine0", func() {
		part, _ := judge(invent(l, header, 0))
		others := make([]check.Findings, header.Machines-1)
		for i := range others {
			must(0, gob.NewDecoder(bytes.NewReader(findings)).Decode(&others[i]))
			part.Add(i+1, &others[i])
		}
		problems := part.Report().Problems(check.OneChain, check.NeverLost, check.Quorum, check.Tunnels, check.Integrity)
		if len(problems) == 0 || !lists.Every(problems, func(p string) bool { return strings.HasPrefix(p, "cut-off: "+late) }) {
			b.Errorf("%s barred late, and the report has %q", late, problems)
		}
	})
}

// delayABar has a laptop announce its first bar, and every entry, 40 s late.
func delayABar(own *record.Record) (laptop string) {
	first := slices.IndexFunc(own.Events, func(e record.Event) bool { return e.Kind == record.Barred && strings.HasSuffix(e.Device, "-5") })
	laptop = own.Events[first].Device
	for i, e := range own.Events {
		if e.Device == laptop && (i == first || e.Kind == record.Accepted) {
			own.Events[i].At = e.At.Add(40 * time.Second)
		}
	}
	own.Sort()
	return laptop
}

// judgeOnLoopback has three machines judge an invented run. The last does what it is given instead.
func judgeOnLoopback(t *testing.T, last func(*machines.Group, *record.Record)) []string {
	plan := must(must(scenario.Decode([]byte(`
sites: [{name: clinic, count: 9, devices: 6, networks: [flat]}]
traffic: [{kind: probes, every: 1s}]
steps: [{at: 5s, do: remove, on: clinic4-2}]
duration: 60s`))).Plan())
	l := &Lab{Plan: plan, machine: plan.Share(3), options: Options{Machines: wan.Loopback(3)}}
	must(0, l.makeHistory(nil, false))
	var report *check.Report
	var running sync.WaitGroup
	for i := range 3 {
		g, own := must(machines.Join(machines.Config{Machines: l.options.Machines, Index: i, Note: func(record.Event) {}})), invent(l, l.emptyRecord().Header, i)
		defer g.Close()
		running.Go(func() {
			if i == 2 {
				last(g, own)
			} else if r := must(Judge(t.Context(), g, own, t.Logf)); i == 0 {
				report = r
			}
		})
	}
	running.Wait()
	return report.Problems(check.CutOff, check.Tunnels)
}

func TestALateBarOnAnotherMachineFailsTheRun(t *testing.T) {
	t.Parallel()
	var late string
	problems := judgeOnLoopback(t, func(g *machines.Group, own *record.Record) {
		late = delayABar(own)
		must(Judge(t.Context(), g, own, t.Logf))
	})
	if len(problems) != 1 || !strings.HasPrefix(problems[0], "cut-off: "+late) {
		t.Errorf("%s barred late, and the report has %q", late, problems)
	}
}

func TestAMachineThatGivesNoRecordFailsTheRun(t *testing.T) {
	t.Parallel()
	problems := judgeOnLoopback(t, func(g *machines.Group, _ *record.Record) { g.Offer(machines.Outline, []byte("noise")) })
	if !slices.Contains(problems, "stable: machine 2 gave no record") {
		t.Errorf("the report has %q", problems)
	}
}

// Every machine reads every outline. Among 100,000, one more event for each device and removal would be three million.
func TestAnOutlineHoldsNothingOfAnOrdinaryDevice(t *testing.T) {
	t.Parallel()
	plan := must(must(scenario.Decode([]byte(`{sites: [{name: clinic, count: 9, devices: 6}], steps: [{at: 5s, do: remove, on: clinic4-2}]}`))).Plan())
	l := &Lab{Plan: plan, machine: plan.Share(3), options: Options{Machines: wan.Loopback(3)}}
	must(0, l.makeHistory(nil, false))
	for _, e := range check.NewPart(invent(l, l.emptyRecord().Header, 1)).Outline().Events {
		if e.Device != "" && e.Kind != record.Listed {
			t.Fatalf("it holds %+v", e)
		}
	}
}
