package lab

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/device/tunnel/shaper"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/disk"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// callPatience is how long a daemon may take over anything that the runner asks.
const callPatience = time.Minute

var (
	errNotRunning = errors.New("the daemon is stopped or paused")
	// errUnstarted is on record already, and is right for a damaged disk.
	errUnstarted = errors.New("the daemon would not start")
)

// A node is the runner's side of one device.
type node struct {
	*scenario.Device
	lab *Lab
	launcher
	profiled bool
	// leased is set once the lab has seen its first lease.
	leased atomic.Bool
	// live is the process while it runs and is not paused.
	live atomic.Pointer[process]
	// resting is held while throttle has stopped it.
	resting sync.Mutex

	mu       sync.Mutex
	wanted   bool // to be started by boot
	process  *process
	settings device.Settings
	disk     *disk.Disk
	// wake, for a paused or suspended process, ends that.
	wake func() error
}

// A process is one run of a device's daemon.
type process struct {
	cmd    *exec.Cmd
	client *rpc.Client
	// doomed is set before the lab ends the process.
	doomed atomic.Bool
	ended  chan struct{}
}

func newNode(l *Lab, d *scenario.Device) *node {
	n := &node{Device: d, lab: l, wanted: !d.Off}
	n.settings.Flows = map[string]scenario.Flow{}
	n.settings.Clock.Machine = clock.Machine{BootID: rand.Text(), Battery: !d.NoBattery}
	return n
}

func (n *node) locked(f func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return f()
}

// home is where the node's own disk is mounted, if it has one.
func (n *node) home() string    { return filepath.Join(n.lab.options.State, "disks", n.Name) }
func (n *node) state() string   { return filepath.Join(n.home(), "state") }
func (n *node) journal() string { return n.lab.path("devices", n.Name+".jsonl") }
func (n *node) log() string     { return n.lab.path("devices", n.Name+".log") }

func (n *node) start() error {
	if n.wanted = true; n.lab.replaying {
		return nil
	}
	if n.process != nil {
		select {
		case <-n.process.ended:
		default:
			return nil
		}
	}
	spawned := time.Now()
	p, err := n.spawn()
	if err != nil {
		return err
	}
	n.process = p
	n.newest.Store(p)
	err = p.call("Start", device.Config{
		Name: n.Name, State: n.state(), Journal: n.journal(), Network: n.lab.network.dir, Host: n.Index,
		Spawned: spawned, Uplink: shaper.Rate(n.lab.Plan.DeclaredKbit(n.Device)) * shaper.Kbit, Hold: n.lab.hold(), Settings: n.settings, Doomed: n.lab.doomed(),
	}, nil)
	if err != nil && p.doomed.Load() { // by KillHeld
		return err
	} else if err != nil {
		if errors.Is(err, context.DeadlineExceeded) {
			p.quit()
		}
		n.kill()
		n.lab.note(record.Event{Kind: record.Unstarted, Device: n.Name, Text: err.Error()})
		return fmt.Errorf("%w: %w", errUnstarted, err)
	}
	if n.live.Store(p); n.CPU > 0 {
		go n.throttle(p)
	}
	return nil
}

// hold is how long daemons may keep their records in memory. Slow probes need
// longer to form runs.
func (l *Lab) hold() time.Duration {
	if slices.ContainsFunc(l.Plan.Traffic, func(t scenario.Traffic) bool { return t.Kind == scenario.Pairs }) {
		return 10 * time.Minute
	}
	if len(l.options.Machines) > 1 {
		return 500 * time.Millisecond // the machine may lose power
	}
	return 5 * time.Second
}

func (n *node) spawn() (*process, error) {
	log, err := os.OpenFile(n.log(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &process{cmd: self(deviceRole, n.Name), ended: make(chan struct{})}
	p.cmd.Stderr = log
	if n.Threads > 0 {
		p.cmd.Env = append(p.cmd.Env, fmt.Sprint("GOMAXPROCS=", n.Threads))
	}
	if n.profiled {
		p.cmd.Env = append(p.cmd.Env, ProfileVariable+"="+n.profiles())
	}
	proc.Detach(p.cmd)
	stdin, inErr := p.cmd.StdinPipe()
	stdout, outErr := p.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := n.launch(p.cmd); err != nil {
		return nil, err
	}
	// Waiting for a process holds a thread, so wait only once its output has ended.
	reap := sync.OnceFunc(func() {
		err := p.cmd.Wait()
		if n.live.CompareAndSwap(p, nil); !p.doomed.Load() {
			n.lab.note(record.Event{Kind: record.Crashed, Device: n.Name, Text: fmt.Sprintf("%v; see %s", err, n.log())})
		}
		close(p.ended)
	})
	p.client = rpc.NewClient(device.Pipe{Reader: watched{stdout, reap}, WriteCloser: stdin})
	return p, nil
}

// A watched reader says when it ends.
type watched struct {
	io.Reader
	atEnd func()
}

func (w watched) Read(b []byte) (int, error) {
	n, err := w.Reader.Read(b)
	if err != nil {
		w.atEnd()
	}
	return n, err
}

func (p *process) call(method string, args, reply any) error {
	return p.callWithin(callPatience, method, args, reply)
}

func (p *process) callWithin(patience time.Duration, method string, args, reply any) error {
	select {
	case call := <-p.client.Go("Device."+method, args, reply, nil).Done:
		return call.Error
	case <-time.After(patience):
		return fmt.Errorf("no answer to %s in %v: %w", method, patience, context.DeadlineExceeded)
	}
}

// quitPatience is how long a process has to write out its stacks.
const quitPatience = 20 * time.Second

// quit has a process that does not answer end with its stacks in its log. One that is paused may outlast that.
func (p *process) quit() {
	p.doomed.Store(true)
	if p.cmd.Process.Signal(syscall.SIGQUIT) == nil {
		select {
		case <-p.ended:
		case <-time.After(quitPatience):
		}
	}
}

// call calls a daemon that runs.
func (n *node) call(method string, args, reply any) error {
	if p := n.live.Load(); p != nil {
		return p.call(method, args, reply)
	}
	return errNotRunning
}

// flush makes a running daemon write out its record.
func (n *node) flush(last bool) {
	_ = n.call("Flush", last, nil) // if it has just crashed, that is on record
}

// apply tells a running daemon its settings. Any other learns them when it starts or wakes.
func (n *node) apply() error {
	if p := n.live.Load(); p != nil {
		return p.call("Set", n.settings, nil)
	}
	return nil
}

// forget takes the process from the node, for the caller to end.
func (n *node) forget() *process {
	p := n.process
	n.process, n.wake, n.wanted = nil, nil, false
	n.live.Store(nil)
	if p != nil {
		p.doomed.Store(true)
	}
	return p
}

func (n *node) kill() {
	n.flush(true)
	if p := n.forget(); p != nil {
		_ = p.cmd.Process.Kill() // fails only if it has ended
		<-p.ended
	}
}

// stop lets the daemon shut down in good order, and counts any other end as a crash.
func (n *node) stop() error {
	if err := n.resume(); err != nil {
		return err
	}
	p := n.forget()
	if p == nil {
		return nil
	}
	_ = p.client.Close() // fails only if it has ended
	overdue := time.AfterFunc(callPatience, func() { _ = p.cmd.Process.Kill() })
	defer overdue.Stop()
	if <-p.ended; !p.cmd.ProcessState.Success() {
		n.lab.note(record.Event{Kind: record.Crashed, Device: n.Name, Text: fmt.Sprintf("%v while shutting down; see %s", p.cmd.ProcessState, n.log())})
	}
	return nil
}

func (n *node) pause() error {
	n.flush(false)
	p := n.leave()
	if p == nil {
		return nil
	}
	n.wake = func() error { return p.cmd.Process.Signal(device.ResumeSignal) }
	return p.cmd.Process.Signal(device.PauseSignal)
}

func (n *node) suspend(skip time.Duration) error {
	n.flush(false)
	p := n.leave()
	if p == nil {
		return nil
	}
	var after device.ClockState
	woken := p.client.Go("Device.Suspend", skip, &after, nil).Done
	n.wake = func() error {
		// The process stops itself, so the first signal may come too early.
		for {
			if err := p.cmd.Process.Signal(device.ResumeSignal); err != nil {
				return err
			}
			select {
			case call := <-woken:
				n.settings.Clock.Boot, n.settings.Clock.Slept = after.Boot, after.Slept
				n.settings.Clock.Wall += skip
				return call.Error
			case <-time.After(20 * time.Millisecond):
			}
		}
	}
	proc.AwaitStopped(p.cmd.Process.Pid)
	return nil
}

func (n *node) resume() error {
	if n.wake == nil {
		return nil
	}
	err := n.wake()
	if n.wake = nil; err != nil {
		return err
	}
	n.live.Store(n.process)
	return n.apply()
}

// reboot gives the next process the clocks of a machine that has just started.
func (n *node) reboot() {
	now, c := clock.System{}.Now(), &n.settings.Clock
	c.Machine.BootID, c.Boot, c.Slept = rand.Text(), -now.Boot, 0
	if n.NoBattery {
		c.Wall = time.Unix(0, 0).Sub(now.Wall)
	}
}
