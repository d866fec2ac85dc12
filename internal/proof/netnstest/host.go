//go:build linux

// Package netnstest runs programs on hosts made of Linux namespaces, joined by
// virtual cables and to nothing else. Its tests skip without root.
package netnstest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const commandTimeout = 90 * time.Second

// Need skips the test unless it runs as root and has some programs.
func Need(tb testing.TB, programs ...string) {
	tb.Helper()
	if os.Geteuid() != 0 {
		tb.Skip("needs root")
	}
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			tb.Skipf("needs %s", program)
		}
	}
}

// A Host has a network, a /run and an /etc/resolv.conf of its own. It goes with the test, even one that crashes.
type Host struct {
	Name string
	// Dir is the working directory of its programs.
	Dir string

	tb    testing.TB
	pid   string
	ports int
}

// NewHost makes a host with only a loopback interface.
func NewHost(tb testing.TB, name string) *Host {
	tb.Helper()
	Need(tb, "ip", "nsenter", "mount")
	dir, err := os.MkdirTemp("", "netns") // short enough for a socket's name
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { os.RemoveAll(dir) })
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNET | unix.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := holder.Start(); err != nil {
		tb.Skipf("needs namespaces: %v", err)
	}
	tb.Cleanup(func() {
		_ = holder.Process.Kill()
		_ = holder.Wait()
	})
	h := &Host{Name: name, Dir: dir, tb: tb, pid: strconv.Itoa(holder.Process.Pid)}
	h.Write("resolv.conf", "nameserver 127.0.0.1\n")
	h.Shell(`ip link set lo up; mount -t tmpfs none /run
		file=$(readlink -m /etc/resolv.conf); mkdir -p "$(dirname "$file")"; [ -e "$file" ] || touch "$file"
		mount --bind resolv.conf "$file"`)
	return h
}

// NewSwitch makes a host that bridges whatever is plugged into it.
func NewSwitch(tb testing.TB) *Host {
	h := NewHost(tb, "switch")
	h.Shell("ip link add bridge0 type bridge; ip link set bridge0 up")
	return h
}

// Plug joins h to a switch by a new interface, eth0 first, with an address such as 10.0.0.2/24.
func (h *Host) Plug(into *Host, address string) *Host {
	h.tb.Helper()
	near, far := fmt.Sprint("eth", h.ports), fmt.Sprint("port", into.ports)
	h.ports++
	into.ports++
	h.Shell(fmt.Sprintf("ip link add %s type veth peer name %s netns %s; ip addr add %s dev %[1]s; ip link set %[1]s up", near, far, into.pid, address))
	into.Shell(fmt.Sprintf("ip link set %s master bridge0 up", far))
	return h
}

// Write puts a file in Dir, in place, and returns its path.
func (h *Host) Write(name, text string) string {
	h.tb.Helper()
	name = filepath.Join(h.Dir, name)
	if err := os.WriteFile(name, []byte(text), 0o644); err != nil {
		h.tb.Fatal(err)
	}
	return name
}

func (h *Host) command(ctx context.Context, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "nsenter", append([]string{"--target", h.pid, "--net", "--mount", "env", "--chdir", h.Dir}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.WaitDelay = time.Second
	return cmd
}

// Try runs a program, after any NAME=VALUE settings, and returns its trimmed standard output.
func (h *Host) Try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	var stderr bytes.Buffer
	cmd := h.command(ctx, args)
	cmd.Stderr = &stderr
	cmd.WaitDelay = commandTimeout // a process that a parallel test is starting holds a copy of the pipes until it executes
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %.200q: %w\n%s%s", h.Name, args, err, out, &stderr)
	}
	return strings.TrimSpace(string(out)), err
}

// Run is Try for a program that must succeed.
func (h *Host) Run(args ...string) string {
	h.tb.Helper()
	out, err := h.Try(args...)
	if err != nil {
		h.tb.Fatal(err)
	}
	return out
}

// Shell runs a script, every command of which must succeed.
func (h *Host) Shell(script string) string {
	h.tb.Helper()
	return h.Run("sh", "-ec", script)
}

// A Process is a program running in the background.
type Process struct {
	PID  int
	log  string
	stop func(os.Signal)
}

// Start runs a program until Stop or the end of the test, whose failure prints its last output.
func (h *Host) Start(args ...string) *Process {
	h.tb.Helper()
	log, err := os.CreateTemp(h.Dir, "log")
	if err != nil {
		h.tb.Fatal(err)
	}
	defer log.Close()
	cmd := h.command(context.Background(), args)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		h.tb.Fatal(err)
	}
	wait := sync.OnceValue(cmd.Wait)
	p := &Process{PID: cmd.Process.Pid, log: log.Name(), stop: func(s os.Signal) {
		_ = cmd.Process.Signal(s) // it may have ended
		_ = wait()
	}}
	h.tb.Cleanup(func() {
		if out := p.Stop(os.Kill); h.tb.Failed() {
			h.tb.Logf("%s: %.100q:\n%s", h.Name, args, out[max(0, len(out)-2000):])
		}
	})
	return p
}

// Output returns what the process has printed so far.
func (p *Process) Output() string {
	out, _ := os.ReadFile(p.log)
	return string(out)
}

// Stop signals the process, waits for it, and returns its output.
func (p *Process) Stop(s os.Signal) string {
	p.stop(s)
	return p.Output()
}

// Inside runs f in h's network, where the sockets that it opens stay. It waits for an address that is in use,
// since a process that another test is starting holds every socket, closed ones too, until it executes.
func Inside[T any](h *Host, f func() (T, error)) (none T, _ error) {
	runtime.LockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return none, err
	}
	defer home.Close()
	there, err := os.Open("/proc/" + h.pid + "/ns/net")
	if err != nil {
		return none, err
	}
	defer there.Close()
	if err := unix.Setns(int(there.Fd()), unix.CLONE_NEWNET); err != nil {
		return none, err
	}
	defer func() {
		if unix.Setns(int(home.Fd()), unix.CLONE_NEWNET) == nil { // otherwise the thread ends with the goroutine
			runtime.UnlockOSThread()
		}
	}()
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if made, err := f(); !errors.Is(err, unix.EADDRINUSE) || time.Now().After(deadline) {
			return made, err
		}
	}
}

// Dial connects from h to a literal address.
func (h *Host) Dial(network, address string, timeout time.Duration) (net.Conn, error) {
	return Inside(h, func() (net.Conn, error) { return net.DialTimeout(network, address, timeout) })
}

// Echo returns whatever reaches a port of h, by TCP or UDP, until the test ends.
func (h *Host) Echo(address string) {
	h.tb.Helper()
	streams, err := Inside(h, func() (net.Listener, error) { return net.Listen("tcp4", address) })
	if err != nil {
		h.tb.Fatal(err)
	}
	h.tb.Cleanup(func() { streams.Close() })
	datagrams, err := Inside(h, func() (net.PacketConn, error) { return net.ListenPacket("udp4", address) })
	if err != nil {
		h.tb.Fatal(err)
	}
	h.tb.Cleanup(func() { datagrams.Close() })
	go func() {
		for c, err := streams.Accept(); err == nil; c, err = streams.Accept() {
			context.AfterFunc(h.tb.Context(), func() { c.Close() })
			go func() {
				defer c.Close()
				_, _ = io.Copy(c, c)
			}()
		}
	}()
	go func() {
		buf := make([]byte, 1<<16)
		for n, from, err := datagrams.ReadFrom(buf); err == nil; n, from, err = datagrams.ReadFrom(buf) {
			_, _ = datagrams.WriteTo(buf[:n], from)
		}
	}()
}

// Eventually fails the test unless check succeeds within 30 s, the time that a removal is promised.
func Eventually(tb testing.TB, what string, check func() error) {
	tb.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			tb.Fatalf("%s: %v", what, err)
		}
	}
}
