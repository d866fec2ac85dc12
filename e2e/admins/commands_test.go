package admins

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/people/cli"
	"qmesh/internal/people/console/browser"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

const smallCoop = `{seed: 7, lease: 20s, sites: [{name: clinic, count: 3, devices: 4}], traffic: [{kind: probes}]}`

// lasting starts a command that runs until the test ends, and returns its first line and its exit code.
func lasting(t *testing.T, args ...string) (first string, exit <-chan int) {
	t.Helper()
	r, w := io.Pipe()
	code := make(chan int, 1)
	go func() {
		code <- cli.Run(t.Context(), cli.Env{Stdout: w}, args...)
		w.Close()
	}()
	first, err := bufio.NewReader(r).ReadString('\n')
	if err != nil {
		t.Fatalf("qmesh %v printed nothing", args)
	}
	go func() { _, _ = io.Copy(io.Discard, r) }()
	return strings.TrimSpace(first), code
}

func TestConsoleFollowsARemovalAndARestart(t *testing.T) {
	l := labtest.Start(t, smallCoop)
	tab := browser.Open(t)
	link, _ := lasting(t, "console", "--state", l.StateDir("clinic1-gateway"))
	tab.Go(link)
	tab.See("5 of 9", "clinic3-gateway", "Nothing waits")

	l.Sign("admin1", "clinic2-gateway", "remove", "clinic3-1")
	tab.See("remove clinic3-1", "1 of 5 signed", "✓ admin1")
	tab.Shoot("real-overview")
	for admin := 2; admin <= 5; admin++ {
		l.Sign(fmt.Sprint("admin", admin), "clinic2-gateway", "remove", "clinic3-1")
	}
	tab.Click("Removals")
	tab.See("cut off at 11 of 11 devices")

	l.Fault(scenario.Kill, "clinic1-gateway")
	tab.See("Not up to date")
	l.Fault(scenario.Start, "clinic1-gateway")
	tab.Click("History")
	tab.See("remove clinic3-1", "admin5")
	tab.Click("Devices")
	tab.See("of 11 devices")
	l.Finish(check.CutOff)
}

func TestWatchFailsRatherThanMissEvents(t *testing.T) {
	l := labtest.Start(t, smallCoop)
	_, exit := lasting(t, "watch", "--state", l.StateDir("clinic1-1"))
	l.Fault(scenario.Kill, "clinic1-1")
	l.Fault(scenario.Start, "clinic1-1")
	select {
	case code := <-exit:
		if code != 1 {
			t.Errorf("watch exited with %d", code)
		}
	case <-time.After(30 * time.Second):
		t.Error("watch went on, as if it had missed nothing")
	}
	l.Finish()
}

// A poller asks one device the same things over and over, and checks each answer.
type poller struct {
	t     *testing.T
	state string
	// gone is how many of the victims this device has reported as removed.
	victims []string
	gone    atomic.Int32
	answers atomic.Int32
	heads   sync.Map // by position
}

func askJSON[T any](ctx context.Context, r *poller, command string) (v T, ok bool) {
	var stdout, stderr strings.Builder
	if cli.Run(ctx, cli.Env{Stdout: &stdout, Stderr: &stderr}, command, "--json", "--state", r.state) != 0 {
		if stdout.Len() > 0 || strings.Count(stderr.String(), "\n") != 1 || ctx.Err() == nil && !strings.Contains(stderr.String(), "; ") {
			r.t.Errorf("%s failed without one line of cause and next step: %q, %q", command, &stdout, &stderr)
		}
		return v, false
	}
	if err := json.Unmarshal([]byte(stdout.String()), &v); err != nil {
		r.t.Errorf("%s: %v", command, err)
	}
	r.answers.Add(1)
	return v, true
}

func (r *poller) sawHead(position uint64, head wire.Hash) {
	if first, _ := r.heads.LoadOrStore(position, head); first != head {
		r.t.Errorf("position %d was both %s and %s", position, first, head)
	}
}

func (r *poller) read(ctx context.Context) {
	for durable := uint64(0); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		gone := r.victims[:r.gone.Load()]
		if s, ok := askJSON[api.Status](ctx, r, "status"); ok {
			if r.sawHead(s.Position, s.Head); s.Position < durable {
				r.t.Errorf("position %d, after %d was on disk", s.Position, durable)
			}
			durable = max(durable, s.Durable)
		}
		if entries, ok := askJSON[[]api.Entry](ctx, r, "log"); ok {
			for _, e := range entries {
				r.sawHead(e.Position, e.Hash)
			}
			if uint64(len(entries)) <= durable {
				r.t.Errorf("the log has %d entries, after position %d was on disk", len(entries), durable)
			}
		}
		if devices, ok := askJSON[[]api.Device](ctx, r, "devices"); ok {
			for _, d := range devices {
				if slices.Contains(gone, d.Name) {
					r.t.Errorf("%s is listed after its removal", d.Name)
				}
			}
			if len(devices) < 12-len(r.victims) {
				r.t.Errorf("only %d devices are listed", len(devices))
			}
		}
	}
}

func TestCommandsStayRightWhileTheirDaemonFails(t *testing.T) {
	const desk = "clinic1-gateway"
	l := labtest.Start(t, smallCoop)
	r := &poller{t: t, state: l.StateDir(desk), victims: []string{"clinic1-1", "clinic2-1", "clinic3-1", "clinic2-2"}}
	ctx, stop := context.WithCancel(t.Context())
	var pollers sync.WaitGroup
	defer pollers.Wait()
	defer stop()
	for range 3 {
		pollers.Go(func() { r.read(ctx) })
	}
	faults := [][2]scenario.Verb{{scenario.Kill, scenario.Start}, {scenario.Pause, scenario.Resume}, {scenario.Stop, scenario.Start}, {scenario.Kill, scenario.Start}}
	for i, victim := range r.victims {
		for admin := 1; admin <= 5; admin++ {
			l.Sign(fmt.Sprint("admin", admin), desk, "remove", victim)
		}
		r.gone.Add(1)
		l.Fault(faults[i][0], desk)
		time.Sleep(time.Second)
		l.Fault(faults[i][1], desk)
		before := r.answers.Load()
		l.Wait("answers resume", 30*time.Second, func() bool { return r.answers.Load() > before+20 })
	}
	stop()
	pollers.Wait()
	l.Finish(check.OneChain, check.CutOff, check.Resume)
}
