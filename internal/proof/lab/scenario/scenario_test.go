package scenario

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func plan(text string) (*Plan, error) {
	s, err := Decode([]byte(text))
	if err != nil {
		return nil, err
	}
	return s.Plan()
}

func mustPlan(t *testing.T, text string) *Plan {
	t.Helper()
	p, err := plan(text)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

const busy = `
sites: [{name: clinic, count: 9, devices: 20, spread: 0.5}]
traffic: [{kind: requests, flows: 500, busy: 1}]
steps: [{at: 5s, do: remove, on: laptops, pick: 3, each: 2s, stolen: true}]
random: [{until: 20s, every: 200ms, faults: [{do: kill, on: all, for: 3s}, {do: power-loss, on: vouchers, for: 1s}]}]
`

func TestTheSeedDecidesEverything(t *testing.T) {
	a, again, other := mustPlan(t, busy), mustPlan(t, busy), mustPlan(t, busy+"seed: 2")
	if !reflect.DeepEqual(a, again) {
		t.Error("one scenario gave two plans")
	}
	if reflect.DeepEqual(a.Steps, other.Steps) || reflect.DeepEqual(a.Sites, other.Sites) || reflect.DeepEqual(a.Flows, other.Flows) {
		t.Error("another seed changed too little")
	}
}

func TestSitesAreUnevenAndSomeHostsBusy(t *testing.T) {
	p := mustPlan(t, busy)
	if len(p.Devices) != 180 || !slices.ContainsFunc(p.Sites, func(s Site) bool { return s.Devices != 20 }) {
		t.Errorf("%d devices in %+v", len(p.Devices), p.Sites)
	}
	toGateways := len(slices.DeleteFunc(p.Flows, func(f Flow) bool { return !p.Device(f.To[0]).Voucher }))
	if toGateways < 350 || toGateways > 450 {
		t.Errorf("the busy hosts receive %d of 500 flows", toGateways)
	}
}

func TestRandomFaultsAreUndoneAndNeverOverlap(t *testing.T) {
	p, down := mustPlan(t, busy), map[string]bool{}
	for _, step := range p.Steps {
		name := step.On[0]
		switch step.Do {
		case Kill, PowerLoss, Start:
			if down[name] != (step.Do == Start) {
				t.Fatalf("%s of %s at %v", step.Do, name, step.At)
			}
			down[name] = !down[name]
		}
		if step.Do == PowerLoss && !p.Device(name).OwnDisk {
			t.Errorf("%s loses power without a disk of its own", name)
		}
	}
	for name, stillDown := range down {
		if stillDown {
			t.Errorf("%s is never started again", name)
		}
	}
	if len(down) < 30 {
		t.Errorf("only %d devices were struck", len(down))
	}
}

func TestPairsCoversEachPairOnce(t *testing.T) {
	p := mustPlan(t, `{sites: [{name: s, count: 2, devices: 15, networks: [flat]}], traffic: [{kind: pairs}]}`)
	pairs := map[[2]string]int{}
	for _, flow := range p.Flows {
		for _, to := range flow.To {
			pairs[[2]string{min(flow.From, to), max(flow.From, to)}]++
		}
		if len(flow.To) > 15 || flow.Every != 20*time.Second {
			t.Errorf("%s sends to %d every %v", flow.From, len(flow.To), flow.Every)
		}
	}
	if len(pairs) != 30*29/2 {
		t.Errorf("%d pairs", len(pairs))
	}
}

func TestSelect(t *testing.T) {
	p := mustPlan(t, `{sites: [{name: s, count: 2, devices: 3}], devices: [{on: s2-2, joining: true}]}`)
	for terms, want := range map[string]string{
		"s1 !vouchers": "s1-1 s1-2", "*-2": "s1-2 s2-2", "laptops": "s1-2", "joining s1-gateway": "s1-gateway s2-2",
	} {
		if got, err := p.Select(strings.Fields(terms)...); strings.Join(got, " ") != want {
			t.Errorf("%s selects %v, %v", terms, got, err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	const sites = "sites: [{name: s, devices: 3}]\n"
	for text, want := range map[string]string{
		sites + "leese: 1s":                                         "leese",
		sites + "quorum: 4":                                         "no majority",
		sites + "steps: [{do: explode, on: s}]":                     "explode",
		sites + "steps: [{do: kill, on: s-9}]":                      `step 1: "s-9" names no device`,
		sites + "steps: [{do: kill, on: s, pick: 4}]":               "can't pick 4 of 3",
		sites + "steps: [{do: move, on: s, for: 1s}]":               "can't be undone",
		sites + "steps: [{do: kill, on: s, at: 9s}]\nduration: 1s":  "before its last step",
		sites + "steps: [{do: change, args: [admin, add, admin9]}]": "try admin10",
		sites + "steps: [{do: change}]":                             "needs 'args'",
		sites + "---\nsteps: [{do: kill, on: s}]":                   "one scenario",
		"# nothing\n":       "empty",
		sites + "lease: 1s": "a lease lasts from 5s",
		sites + "history: {entries: 2, authority: 9}":          "can't have 9",
		sites + "steps: [{do: kill, on: s, one_way: true}]":    "kill takes no 'one_way'",
		sites + "steps: [{do: add, on: s-1}]":                  "joining",
		sites + "devices: [{on: s-1, behind: 5}]":              "nobody 5 behind",
		"sites: [{name: s, count: 1000000, devices: 1000000}]": "at most",
		"sites: [{name: s, devices: 2, uplink: {loss: 2}}]":    "fraction",
		"sites: [{name: s, devices: 2, no_gateway: true}]":     "needs a site with a gateway",
	} {
		if _, err := plan(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, which doesn't say %q", text, err, want)
		}
	}
}

func TestShippedScenariosPlanAndShareEvenly(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	files, _ := filepath.Glob("../../../../scenarios/*.yaml")
	reach, _ := filepath.Glob("../../../../scenarios/reach/*.yaml")
	files = append(files, reach...)
	if len(files) == 0 {
		t.Fatal("no scenarios")
	}
	for _, file := range files {
		s, err := Load(file)
		if err != nil {
			t.Fatal(err)
		}
		p, err := s.Plan()
		if err != nil {
			t.Fatalf("%s: %v", file, err)
		}
		load := make([]int, 30)
		for _, machine := range p.Share(len(load)) {
			load[machine]++
		}
		if len(p.Devices) == 9800 && slices.Max(load) > 360 {
			t.Errorf("%s gives 30 machines %v daemons", file, load)
		}
	}
}

func TestASiteCanHaveAMachineToItself(t *testing.T) {
	p, err := plan(`{version: 1, sites: [{name: clinic, count: 4, devices: 9}, {name: server, devices: 2, alone: true}]}`)
	if err != nil {
		t.Fatal(err)
	}
	for machines, want := range map[int][]int{1: {0}, 3: {0, 1, 0, 1, 2}} {
		if got := slices.Compact(p.Share(machines)); !slices.Equal(got, want) {
			t.Errorf("on %d machines: %v", machines, got)
		}
	}
}

func TestOnlyASiteThatIsLargerThanAMachinesShareIsSplit(t *testing.T) {
	p, err := plan(`{version: 1, sites: [{name: hospital, devices: 9}, {name: clinic, devices: 3}]}`)
	if err != nil {
		t.Fatal(err)
	}
	if got := p.Share(4); !slices.Equal(got, []int{0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3}) {
		t.Errorf("the machines are %v", got)
	}
}

func TestHubsAreKeptApart(t *testing.T) {
	p, err := plan(`{version: 1, sites: [{name: town, count: 2, devices: 1}, {name: large, devices: 4, uplink: &nat {nat: easy}},
		{name: small, devices: 2, uplink: *nat}, {name: home, count: 24, devices: 1, uplink: *nat}]}`)
	if err != nil {
		t.Fatal(err)
	}
	if got := p.Share(2); got[0] == got[1] {
		t.Errorf("the machines are %v", got)
	}
}

func FuzzPlan(f *testing.F) {
	f.Add(busy)
	f.Fuzz(func(t *testing.T, text string) {
		if p, err := plan(text); err == nil && len(p.Devices) == 0 {
			t.Error("a plan with no device")
		}
	})
}

func TestMachinesWithReservedCoresGetFewerDaemons(t *testing.T) {
	for name, machines := range map[string]int{"health-system": 300, "health-system-30000": 144, "health-system-6000": 24} {
		s, err := Load("../../../../scenarios/" + name + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		p, err := s.Plan()
		if err != nil {
			t.Fatal(err)
		}
		free, sharing := slices.Repeat([]int{8}, machines), make([]int, machines)
		for i, machine := range p.Share(machines) {
			d := &p.Devices[i]
			if free[machine] -= d.Cores; d.Cores == 0 {
				sharing[machine]++
			}
			if d.Cores == 0 && (p.IsHub(d) || slices.Contains(p.desks, d.Name)) {
				t.Errorf("%s: %s has no core of its own", name, d.Name)
			}
		}
		for machine := range machines {
			if free[machine] < 1 || sharing[machine] > 55*free[machine] || free[machine] == 1 && sharing[machine] > 20 {
				t.Errorf("%s: machine %d has %d cores for %d daemons", name, machine, free[machine], sharing[machine])
			}
		}
	}
}
