package lab

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"qmesh/internal/lab/record"
	"qmesh/internal/lab/scenario"
	"qmesh/internal/lab/wait"
)

// maxRecorded bounds how much of a command's arguments and output is recorded.
const maxRecorded = 4 << 10

// spreadPatience is how long an admin keeps asking for a change that has yet to reach their device.
const spreadPatience = 30 * time.Second

// A Command is one run of the qmesh command line at a device.
type Command struct {
	Device string
	// Admin, if set, adds that admin's --key, and --yes.
	Admin string
	Args  []string
	Stdin string
}

// A Result is what a command printed, and how it ended.
type Result struct {
	Command        Command
	Exit           int
	Stdout, Stderr string
}

// Err describes a failure, or is nil.
func (r Result) Err() error {
	if r.Exit == 0 {
		return nil
	}
	return fmt.Errorf("`qmesh %.200s` at %s exited with %d: %s", strings.Join(r.Command.Args, " "), r.Command.Device, r.Exit, strings.TrimSpace(r.Stderr))
}

// KeyFile returns where an admin's key is, or would be.
func (l *Lab) KeyFile(admin string) string { return filepath.Join(l.options.State, "admins", admin) }

// Run runs a command as a process of its own and records it. When ctx ends, it interrupts the command.
func (l *Lab) Run(ctx context.Context, c Command) Result {
	n, err := l.node(c.Device)
	if err != nil || len(c.Args) == 0 {
		return Result{Command: c, Exit: -1, Stderr: "a command needs arguments, and a device on this machine"}
	}
	var stdout, stderr bytes.Buffer
	cmd := self(commandRole, c.Args...)
	if c.Admin != "" {
		cmd.Args = append(cmd.Args, "--key", l.KeyFile(c.Admin), "--yes")
	}
	cmd.Env = append(cmd.Env, "QMESH_STATE="+n.state())
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(c.Stdin), &stdout, &stderr
	detach(cmd)
	ran := l.describe(c)
	if err := n.launch(cmd); err != nil {
		return Result{Command: c, Exit: -1, Stderr: err.Error()}
	}
	defer context.AfterFunc(ctx, func() {
		_ = cmd.Process.Signal(os.Interrupt) // these fail only if it has ended
		time.AfterFunc(5*time.Second, func() { _ = cmd.Process.Kill() })
	})()
	_ = cmd.Wait() // the exit code says it all
	ended := record.Now()
	r := Result{c, cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}
	ran.Exit, ran.Stdout, ran.Stderr = r.Exit, r.Stdout[:min(len(r.Stdout), maxRecorded)], r.Stderr[:min(len(r.Stderr), maxRecorded)]
	l.note(record.Event{At: ended, Kind: record.Ran, Device: c.Device, Command: ran})
	return r
}

// describe says for the record who runs a command, and which devices it names.
func (l *Lab) describe(c Command) *record.Command {
	l.mu.Lock()
	defer l.mu.Unlock()
	ran := &record.Command{Admin: c.Admin}
	for i, arg := range c.Args {
		ran.Args = append(ran.Args, arg[:min(len(arg), 100)])
		if l.Plan.Device(arg) != nil {
			ran.Devices = append(ran.Devices, arg)
		}
		for name, request := range l.requests {
			if request == arg {
				ran.Devices = append(ran.Devices, name)
			}
		}
		if arg == "--key" && i+1 < len(c.Args) {
			ran.Admin = filepath.Base(c.Args[i+1])
		}
	}
	if c.Args[0] == "remove" {
		l.removing = append(l.removing, ran.Devices...)
	}
	ran.Began = record.Now()
	return ran
}

// Request returns the line that a joining device printed.
func (l *Lab) Request(name string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.requests[name]
}

// sign has the first admin propose a change and the others approve it, each at
// their time and in their order.
func (l *Lab) sign(ctx context.Context, s scenario.Step) error {
	if l.options.Index != 0 {
		return nil
	}
	began, args := time.Now(), l.proposal(s)
	for _, approval := range s.Approvals {
		if err := wait.Until(ctx, began.Add(approval.After)); err != nil {
			return err
		}
		r := l.approve(ctx, Command{Device: approval.Place, Admin: approval.Admin, Args: args})
		if err := r.Err(); err != nil {
			return err
		}
		if args[0] != "approve" {
			args = append([]string{"approve"}, strings.Fields(r.Stdout)...)
		}
	}
	return nil
}

func (l *Lab) proposal(s scenario.Step) []string {
	switch s.Do {
	case scenario.Remove:
		return slices.Concat([]string{"remove"}, s.On, s.Args)
	case scenario.Add:
		args := []string{"add"}
		for _, name := range s.On {
			args = append(args, l.Request(name))
		}
		for _, network := range l.Plan.Device(s.On[0]).Networks {
			args = append(args, "--network", network)
		}
		return append(args, s.Args...)
	default:
		return []string{"approve", "--all"}
	}
}

// approve runs one admin's command. An admin does one thing at a time, and
// approves a change once `pending` at their device lists it.
func (l *Lab) approve(ctx context.Context, c Command) Result {
	if id := c.Args[len(c.Args)-1]; c.Args[0] == "approve" && id != "--all" {
		_ = Poll(ctx, spreadPatience, func() bool { // the approval itself reports the failure
			r := l.Run(ctx, Command{Device: c.Device, Args: []string{"pending", "--json"}})
			return r.Exit != 0 || strings.Contains(r.Stdout, id)
		})
	}
	l.mu.Lock()
	if l.signing[c.Admin] == nil {
		l.signing[c.Admin] = new(sync.Mutex)
	}
	turn := l.signing[c.Admin]
	l.mu.Unlock()
	turn.Lock()
	defer turn.Unlock()
	if err := ctx.Err(); err != nil {
		return Result{Command: c, Exit: -1, Stderr: err.Error()}
	}
	return l.Run(ctx, c)
}

// Poll asks until done says yes, less often as time passes.
func Poll(ctx context.Context, patience time.Duration, done func() bool) error {
	began := time.Now()
	for !done() {
		if time.Since(began) > patience {
			return fmt.Errorf("still waiting after %v", patience)
		}
		if err := wait.For(ctx, min(10*time.Millisecond+time.Since(began)/8, 500*time.Millisecond)); err != nil {
			return err
		}
	}
	return nil
}
