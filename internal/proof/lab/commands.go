package lab

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
)

// maxRecorded bounds how much of a command's output is recorded.
const maxRecorded = 4 << 10

// A Command is one run of the qmesh command line at a device.
type Command struct {
	Device string
	// Admin, if set, adds that admin's --key, and --yes.
	Admin string
	Args  []string
	Stdin string
	// Stdout, if not nil, gets the output as it comes.
	Stdout io.Writer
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
	if c.Stdout != nil {
		cmd.Stdout = io.MultiWriter(&stdout, c.Stdout)
	}
	proc.Detach(cmd)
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

// describe says for the record who runs a command, and what it names.
func (l *Lab) describe(c Command) *record.Command {
	l.mu.Lock()
	defer l.mu.Unlock()
	ran := &record.Command{Admin: c.Admin}
	for i, arg := range c.Args {
		switch before := c.Args[max(i-1, 0)]; {
		case before == "--key":
			ran.Admin = filepath.Base(arg)
		case before == "--csv" && c.Args[0] == "add", c.Args[0] == "rules" && i == 3 && c.Args[1] == "set":
			text, _ := os.ReadFile(arg) // if that fails, so does the command
			if arg == "-" {
				text = []byte(c.Stdin)
			}
			ran.Files = map[string]string{arg: l.nameRequests(string(text), ran)}
		case c.Args[0] == "admin" && strings.HasSuffix(arg, ".pub"):
			arg = l.nameAdmin(arg)
		case l.Plan.Device(arg) != nil:
			ran.Devices = append(ran.Devices, arg)
		default:
			arg = l.nameRequests(arg, ran)
		}
		ran.Args = append(ran.Args, arg)
	}
	if c.Args[0] == "remove" {
		l.removing = append(l.removing, ran.Devices...)
	}
	ran.Began = record.Now()
	return ran
}

// nameRequests puts each joining device's name in place of its request, and among the command's devices.
func (l *Lab) nameRequests(text string, ran *record.Command) string {
	for name, request := range l.requests {
		if request != "" && strings.Contains(text, request) {
			text, ran.Devices = strings.ReplaceAll(text, request, name), append(ran.Devices, name)
		}
	}
	return text
}

// nameAdmin returns whose public file it is. A key that the lab doesn't keep is in a test's hands.
func (l *Lab) nameAdmin(file string) string {
	public, err := adminkey.ReadPublic(file)
	if err != nil {
		return file
	}
	if file != l.KeyFile(public.Name)+".pub" {
		l.LendKey(public.Name)
	}
	return public.Name
}

// Request returns the line that a joining device printed.
func (l *Lab) Request(name string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.requests[name]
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
