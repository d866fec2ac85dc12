//go:build linux

package swarm

import (
	"errors"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm/board"
)

var play = flag.Bool("swarm", false, "play small swarms, whose workers take a minute to build at first")

func planOf(t *testing.T, text string) *scenario.Plan {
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

func played(t *testing.T, text string) *Report {
	t.Helper()
	if !*play {
		t.Skip("it needs -swarm")
	}
	t.Parallel()
	report, err := Run(t.Context(), planOf(t, text), Options{Dir: t.TempDir(), State: t.TempDir(), Memory: 4 << 30, Patience: time.Minute, Progress: t.Logf})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	return report
}

const smallMesh = `
lease: 48h
history: {entries: 20, authority: 4, members: 50}
sites:
  - {name: desk, count: 3, devices: 2, uplink: {delay: 10ms, nat: easy}}
  - {name: town, count: 3, devices: 4, uplink: {delay: 10ms}}
  - {name: clinic, count: 4, devices: 10, uplink: {delay: 30ms, nat: easy}}
  - {name: ship, devices: 3, uplink: {delay: 300ms, nat: easy}}
`

func TestTheEditsFit(t *testing.T) {
	if _, err := overlay(t.Context(), t.TempDir()); err != nil {
		t.Error(err)
	}
}

func TestTheWorkerBuilds(t *testing.T) {
	if !*play {
		t.Skip("it needs -swarm")
	}
	if _, err := build(t.Context(), t.TempDir(), workerPackage); err != nil {
		t.Error(err)
	}
}

// From a desk, by way of a town, to the ship is 330 ms, and by a punched hole 310 ms.
func TestACutOffTakesAsLongAsLightDoes(t *testing.T) {
	r := played(t, smallMesh+`
devices: [{on: desk3-1, cores: 1}]
steps:
  - {at: 2s, do: remove, on: clinic1-5}
  - {at: 4s, do: remove, on: clinic1-6, logged: 50, approvals: [{admin: admin1}, {admin: admin2}, {admin: admin3}, {admin: admin4}, {admin: admin6}]}
duration: 8s`)
	if len(r.Problems) > 0 || len(r.Removals) != 2 || r.Removals[1].Keys != 51 || r.Removals[1].Accepted.Lacked > 0 {
		t.Fatal("the run went wrong")
	}
	if barred := r.Removals[0].Barred; barred.Last < 310*time.Millisecond || barred.Last > 400*time.Millisecond || !strings.HasPrefix(barred.Slowest, "ship") {
		t.Errorf("the first removal took %v", barred)
	}
	if slices.ContainsFunc(r.Phases[0].Hubs, func(w Work) bool { return min(w.Messages, w.Bytes, w.Copies, uint64(w.Processor)) == 0 }) {
		t.Errorf("the hubs did %+v", r.Phases[0].Hubs)
	}
}

func TestDevicesThatWereAwayCatchUp(t *testing.T) {
	r := played(t, smallMesh+`
steps:
  - {at: 1s, do: sample, label: away}
  - {at: 1s, do: kill, on: [town1-gateway, clinic2-gateway], for: 3s}
  - {at: 1s, do: pause, on: [town2-gateway, clinic3-3], for: 3s}
  - {at: 1s, do: partition, on: clinic4, for: 3s}
  - {at: 1500ms, do: sample, label: removal}
  - {at: 2s, do: remove, on: clinic1-6}
  - {at: 3500ms, do: sample, label: back}
duration: 20s`)
	if len(r.Problems) > 0 {
		t.Error(r.Problems)
	}
	away, back := r.Phases[2].Hubs, r.Phases[3].Hubs
	if away[0] != (Work{}) || away[1] != (Work{}) || away[2].Copies == 0 || min(back[0].Messages, back[1].Messages) == 0 {
		t.Errorf("the hubs did %+v, and then %+v", away, back)
	}
}

func TestADeviceThatNoOrderReachesFailsTheRun(t *testing.T) {
	r := played(t, smallMesh+`
steps:
  - {at: 1s, do: uplink, on: ship, uplink: {loss: 1, burst: 1s}}
  - {at: 2s, do: remove, on: clinic1-5, within: 2s}`)
	if len(r.Problems) != 2 || !strings.Contains(r.Problems[0], "3 connected devices never barred") {
		t.Error(r.Problems)
	}
}

func TestAHubGetsNoMoreThanItsCores(t *testing.T) {
	r := played(t, smallMesh+`
devices: [{on: town1-gateway, cpu: 0.01}]
duration: 1s`)
	used, length := r.Phases[0].Hubs[0].Processor, r.Played
	if others := r.Phases[0].Hubs[1].Processor; used > length/100+30*time.Millisecond || others < length/100+30*time.Millisecond {
		t.Errorf("in %v it used %v, and another hub %v", length, used, others)
	}
}

func TestEachLimitCanFail(t *testing.T) {
	for limit, want := range map[string]string{
		"swarm: {}":                                     "",
		"swarm: {last_lease: 4s}":                       "the last lease: 5 s",
		"swarm: {hub_mib: 299}":                         "the memory of b: 300 MiB",
		"swarm: {phases: {start: {cut_off: 1s}}}":       "removal 1, at c: 2 s",
		"limits: {cut_off: 1s}":                         "removal 1, at c: 2 s",
		"swarm: {phases: {start: {hub_cores: 0.1}}}":    "0.2 cores",
		"swarm: {phases: {start: {hub_messages: 199}}}": "200 messages",
		"swarm: {phases: {start: {hub_kb: 1}}}":         "2 kB",
		"swarm: {phases: {start: {hub_copies: 9}}}":     "10 copies",
	} {
		r := &Report{
			Leases: Spread{Last: 5 * time.Second}, Hubs: []Hub{{"a", 100 << 20}, {"b", 300 << 20}},
			Removals: []Removal{{Phase: firstPhase, Barred: Spread{Last: 2 * time.Second, Slowest: "c"}}},
			Phases:   []Phase{{Label: firstPhase, Until: 10 * time.Second, Removals: 2, Hubs: []Work{{time.Second, 100, 1000, 10}, {3 * time.Second, 300, 3000, 30}}}},
		}
		r.judge(planOf(t, smallMesh+limit))
		if got := strings.Join(r.Problems, "; "); len(r.Problems) != min(len(want), 1) || !strings.Contains(got, want) {
			t.Errorf("%s gives %q", limit, got)
		}
	}
}

func TestARunFailsWithoutAnyLimit(t *testing.T) {
	for want, r := range map[string]Report{
		"a timer ran late":  {Late: 100 * time.Millisecond},
		"dropped 1":         {Dropped: 1},
		"never had a lease": {Leases: Spread{Lacked: 1}},
		"the limit is 30":   {Removals: []Removal{{Barred: Spread{Last: 31 * time.Second}}}},
	} {
		if r.judge(planOf(t, smallMesh)); len(r.Problems) != 1 || !strings.Contains(r.Problems[0], want) {
			t.Errorf("no %q in %q", want, r.Problems)
		}
	}
}

func TestOnlyTheTimeAwayIsTakenOffAWait(t *testing.T) {
	plan := planOf(t, "sites: [{name: a, devices: 4}]")
	had := make([]board.Moment, 4)
	had[0].Mark(12)
	had[1].Mark(57)
	away := [][]board.Outage{nil, {{From: 30, Until: 50}, {From: 5, Until: 40}}, {{From: 13, Until: board.Forever}}, {{From: 0, Until: 96}}}
	if got, want := spread(plan, had, 10, 100, away), (Spread{Half: 4, Most: 7, Last: 7, Slowest: "a-1", Lacked: 1}); got != want {
		t.Errorf("got %#v", got)
	}
}

func TestWhatASwarmCannotPlayIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"steps: [{do: lie, on: town1-gateway}]":                                                              "cannot play the step lie",
		"steps: [{do: partition, on: ship, one_way: true}]":                                                  "a partition cuts",
		"steps: [{do: remove, on: ship-1, approvals: [{admin: admin1}]}]":                                    "needs a quorum",
		"steps: [{do: remove, on: ship-1}, {do: kill, on: desk2-1}]":                                         "desk2-1 cannot be killed",
		"devices: [{on: ship-1, joining: true}]":                                                             "joining",
		"swarm: {phases: {start: {cut_off: 1s}}}\nsteps: [{do: sample, label: a}, {do: remove, on: ship-1}]": "has no removal",
		"swarm: {phases: {start: {hub_copies: 1}}}":                                                          "has no removal",
		"limits: {cut_off: 1s}":                                                                              "has no removal",
		"swarm: {phases: {clam: {hub_kb: 1}}}":                                                               `limits for "clam"`,
	} {
		if _, err := Run(t.Context(), planOf(t, smallMesh+text), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

func TestTheHealthSystemsCanBeCast(t *testing.T) {
	for _, name := range []string{"", "-30000", "-tenth", "-leavers"} {
		s, err := scenario.Load("../../../../scenarios/health-system" + name + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		plan, err := s.Plan()
		if err != nil {
			t.Fatal(err)
		}
		c, err := newCast(plan, 32)
		if err := errors.Join(err, checkPhases(plan)); err != nil {
			t.Fatal(err)
		}
		devices := 0
		for _, part := range c.parts {
			if devices += len(part.Devices); len(part.Devices) > packSize+pieceSize {
				t.Errorf("%s has a pack of %d", s.Name, len(part.Devices))
			}
		}
		if devices != len(plan.Devices) {
			t.Errorf("%s has %d devices, and %d are cast", s.Name, len(plan.Devices), devices)
		}
	}
}
