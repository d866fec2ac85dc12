package admins

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// A melee is nine honest admins who work at once, with no regard for each other.
type melee struct {
	*labtest.Lab
	mu sync.Mutex
	// told holds what a command said when it took an edit, or reported a change as saved.
	told map[string]string
	// removes holds the devices that an admin was shown for each removal.
	removes map[string][]string
}

var (
	reportedSaved = regexp.MustCompile(`(?m)^([0-9a-f]{12}): (?:order complete; its entry is )?(?:saved|accepted).*$`)
	shownRemoval  = regexp.MustCompile(`(?m)([0-9a-f]{12}):((?:;?\s+remove stock-\d+ for good \(key \w+\))+)$`)
	stockDevice   = regexp.MustCompile(`stock-\d+`)
)

// hear notes what an admin was told.
func (m *melee) hear(r lab.Result) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r.Exit == 0 && r.Command.Args[0] == "edit" {
		m.told[strings.TrimSpace(r.Stdout)] = fmt.Sprintf("%s at %s: %s", r.Command.Admin, r.Command.Device, r.Stderr)
	}
	for _, match := range shownRemoval.FindAllStringSubmatch(r.Stderr, -1) {
		m.removes[match[1]] = stockDevice.FindAllString(match[2], -1)
	}
	for _, match := range reportedSaved.FindAllStringSubmatch(r.Stderr, -1) {
		if m.told[match[1]] == "" {
			m.told[match[1]] = fmt.Sprintf("%s at %s: %s", r.Command.Admin, r.Command.Device, match[0])
		}
	}
}

// work has one admin wander between desks, propose, approve and lose patience.
func (m *melee) work(admin string, random *rand.Rand, until time.Time, authority bool) {
	clinic := func() string { return fmt.Sprint("clinic", 1+random.IntN(7)) }
	desk := clinic() + "-1"
	for n := 0; time.Now().Before(until); n++ {
		if random.IntN(4) == 0 {
			desk = clinic() + "-1"
		}
		args := []string{"approve", "--all"}
		switch draw := random.IntN(24); {
		case draw < 3:
			args = []string{"edit", clinic() + "-2", "--tag", fmt.Sprint(admin, "-", n)}
		case draw == 3:
			args = []string{"remove", fmt.Sprint("stock-", 1+random.IntN(20))}
		case draw == 4 && authority:
			args = []string{"voucher", []string{"add", "remove"}[random.IntN(2)], clinic() + "-2"}
		case draw == 5 && authority:
			args = []string{"set", "quorum", []string{"5", "6"}[random.IntN(2)]}
		}
		if random.IntN(8) == 0 {
			interrupt := m.Background(admin, desk, args...)
			time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
			m.hear(interrupt())
		} else {
			m.hear(m.TrySign(admin, desk, args...))
		}
		time.Sleep(time.Duration(random.IntN(900)) * time.Millisecond)
	}
}

// Every edit, and whatever an admin was told is saved, must reach the log exactly once,
// nobody honest may be blamed, and plain approvals must clear whatever is left.
func TestAdminsRaceWhileTheirDesksFail(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		seed      uint64
		authority bool
	}{{732101, false}, {732202, true}, {732303, true}} {
		t.Run(fmt.Sprint(c.seed), func(t *testing.T) {
			m := &melee{told: map[string]string{}, removes: map[string][]string{}, Lab: labtest.Start(t, fmt.Sprintf(`{seed: %d, duration: 42s,
				sites: [{name: clinic, count: 7, devices: 3}, {name: stock, devices: 20, no_gateway: true}],
				devices: [{on: stock, off: true}], traffic: [{kind: probes, from: "clinic*", every: 250ms}],
				random: [
					{from: 1s, until: 35s, every: 1s, faults: [{do: kill, on: ["clinic*-1", vouchers], for: 1s},
						{do: power-loss, on: ["clinic[12]-1", "clinic[34]-gateway"], for: 1s}, {do: pause, on: vouchers, for: 2s}]},
					{from: 1s, until: 35s, every: 2s, faults: [{do: partition, on: "clinic*", pick_sites: 2, for: 5s},
						{do: partition, on: "clinic*-1", for: 4s}, {do: partition, on: "clinic*", pick_sites: 1, one_way: true, for: 3s}]}]}`, c.seed))}
			var admins sync.WaitGroup
			for i, admin := range rig.AdminRange(1, 9) {
				admins.Go(func() {
					m.work(admin, rand.New(rand.NewPCG(c.seed, uint64(i))), time.Now().Add(35*time.Second), c.authority)
				})
			}
			m.Play()
			admins.Wait()
			m.Do(scenario.Step{Do: scenario.Start, On: scenario.Selector{"clinic*"}})
			m.clear(t)
			m.judge(t)
			m.Finish(check.OneChain, check.Resume)
		})
	}
}

// clear has the admins take turns at one desk until nothing waits at any.
func (m *melee) clear(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Second) {
		for _, admin := range rig.AdminRange(1, 9) {
			m.hear(m.TrySign(admin, "clinic1-1", "approve", "--all"))
		}
		desks, head := m.Select("clinic*-1"), m.Status("clinic1-1").Head
		busy := slices.IndexFunc(desks, func(desk string) bool {
			return m.Status(desk).Head != head || !strings.Contains(m.Run(desk, "pending", "--json"), `"changes":[]`)
		})
		if busy < 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("after a minute of approvals, %s has %+v\n%s", desks[busy], m.Status(desks[busy]), m.Run(desks[busy], "pending"))
		}
	}
}

func (m *melee) judge(t *testing.T) {
	t.Helper()
	m.Settle("clinic*")
	var entries []api.Entry
	if err := json.Unmarshal([]byte(m.Run("clinic1-gateway", "log", "--all", "--json")), &entries); err != nil {
		t.Fatal(err)
	}
	logged, removed := map[string]int{}, map[string]bool{}
	for _, entry := range entries {
		for _, change := range entry.Changes {
			logged[change.ID.String()[:12]]++
			for _, device := range change.Removed {
				removed[device] = true
			}
		}
	}
	for id, told := range m.told {
		// An opener may log a removal's order together with others, under another id (A4).
		devices := m.removes[id]
		merged := logged[id] == 0 && len(devices) > 0 && !slices.ContainsFunc(devices, func(d string) bool { return !removed[d] })
		if logged[id] != 1 && !merged {
			t.Errorf("the log holds this change %d times: %s", logged[id], told)
		}
	}
	t.Logf("%d changes were taken or saved, and %d entries hold %d", len(m.told), len(entries), len(logged))
	if len(m.told) < 10 {
		t.Error("too few changes were saved to show anything")
	}
	members := m.Run("clinic1-1", "devices", "--json")
	for _, device := range m.Select("clinic*") {
		if s := m.Status(device); s.Frozen || len(s.Convicted) > 0 || m.Run(device, "devices", "--json") != members {
			t.Errorf("%s blames %v, or lists other members", device, s.Convicted)
		}
	}
	m.Run("clinic1-gateway", "log", "verify")
}
