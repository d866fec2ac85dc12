//go:build linux

package netnstest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/device/api"
)

// Build compiles a main package, and returns the program's path.
// Unlike `go build`, `go run` keeps the linked program in Go's cache, so that hundreds of tests need not each link it.
func Build(tb testing.TB, pkg string) string {
	tb.Helper()
	program := filepath.Join(tb.TempDir(), filepath.Base(pkg))
	if out, err := exec.Command("go", "run", "-exec", "cp", pkg, program).CombinedOutput(); err != nil {
		tb.Fatalf("build %s: %v\n%s", pkg, err, out)
	}
	return program
}

// A Mesh is an organisation on one switch, 10.0.0.0/24, made with the plain qmesh program as a user would.
type Mesh struct {
	Switch *Host
	// Gateway is the first voucher, in the network "clinic". The admins sign there.
	Gateway *Device
	Devices []*Device
	// Admins holds the key files of just enough admins for a quorum.
	Admins []string

	tb      testing.TB
	program string
	hosts   int
}

// A Device is a host with a state directory.
type Device struct {
	*Host
	// Addr is its mesh address, once admitted.
	Addr string
	// Daemon is the last that Up started.
	Daemon *Process
	// Env holds NAME=VALUE settings for qmesh.
	Env []string

	program string
}

// NewMesh starts a log and its gateway, on TUN. Options go to `qmesh init`.
func NewMesh(tb testing.TB, admins int, options ...string) *Mesh {
	tb.Helper()
	Need(tb)
	return NewMeshOf(tb, Build(tb, "qmesh/cmd/qmesh"), admins, options...)
}

// NewMeshOf is NewMesh for a program that is built already.
func NewMeshOf(tb testing.TB, program string, admins int, options ...string) *Mesh {
	tb.Helper()
	m := &Mesh{tb: tb, Switch: NewSwitch(tb), program: program}
	m.Gateway = m.NewDevice("gateway")
	for i := range admins {
		name := fmt.Sprint("admin", i+1)
		key := filepath.Join(m.Gateway.Dir, name)
		m.Gateway.Qmesh("keygen", key, "--name", name, "--no-passphrase")
		options = append(options, "--admin", key+".pub")
		if i <= admins/2 {
			m.Admins = append(m.Admins, key)
		}
	}
	m.Gateway.Qmesh(append([]string{"init", "--name", "gateway", "--network", "clinic", "--endpoint", "10.0.0.1:41820"}, options...)...)
	m.Gateway.Up()
	m.Settle()
	return m
}

// NewHost plugs a host into the switch, at the next address.
func (m *Mesh) NewHost(name string) *Host {
	m.hosts++
	return NewHost(m.tb, name).Plug(m.Switch, fmt.Sprintf("10.0.0.%d/24", m.hosts))
}

// NewDevice is NewHost for one that Settle waits for.
func (m *Mesh) NewDevice(name string) *Device {
	d := &Device{Host: m.NewHost(name), program: m.program}
	m.Devices = append(m.Devices, d)
	return d
}

// Join starts a new device, with options for `qmesh up`, and has it admitted to a network.
func (m *Mesh) Join(name, network string, options ...string) *Device {
	m.tb.Helper()
	d := m.NewDevice(name)
	request := d.Qmesh("join", m.Gateway.Qmesh("invite"), "--name", name)
	d.Up(options...)
	m.Change("add", request, "--network", network)
	return d
}

// Change has a quorum sign a change, and waits until every device has accepted it.
func (m *Mesh) Change(args ...string) {
	m.tb.Helper()
	before := m.Gateway.Status().Position
	id := m.Sign(0, args...)
	for i := 1; i < len(m.Admins); i++ {
		m.Sign(i, "approve", id)
	}
	m.Gateway.Await("the change to be accepted", func(s api.Status) bool { return s.Position > before })
	m.Settle()
}

// Prompt is Change for a quorum of one, and returns what that admin is shown.
func (m *Mesh) Prompt(args ...string) string {
	m.tb.Helper()
	before := m.Gateway.Status().Position
	command := m.Gateway.qmesh(append(args, "--yes", "--key", m.Admins[0]))
	prompt := m.Gateway.Run(append([]string{"sh", "-c", `env "$@" 2>&1`, "sh"}, command...)...)
	m.Gateway.Await("the change to be accepted", func(s api.Status) bool { return s.Position > before })
	m.Settle()
	return prompt
}

// Sign runs a command as one admin.
func (m *Mesh) Sign(admin int, args ...string) string {
	m.tb.Helper()
	return m.Gateway.Qmesh(append(args, "--yes", "--key", m.Admins[admin])...)
}

// Forget stops Settle from waiting for a device.
func (m *Mesh) Forget(d *Device) {
	m.Devices = slices.DeleteFunc(m.Devices, func(other *Device) bool { return other == d })
}

// Settle waits until every device has a lease and the gateway's head.
func (m *Mesh) Settle() {
	m.tb.Helper()
	head := m.Gateway.Status().Head
	for _, d := range m.Devices {
		d.Await("a lease at the head", func(s api.Status) bool { return s.Head == head && s.Lease == "valid" })
		d.Addr = d.Status().Address.String()
	}
}

func (d *Device) qmesh(args []string) []string {
	return slices.Concat(d.Env, []string{"QMESH_STATE=state", d.program}, args)
}

// Qmesh runs a command that must succeed.
func (d *Device) Qmesh(args ...string) string {
	d.tb.Helper()
	return d.Run(d.qmesh(args)...)
}

// TryQmesh runs a command that may fail.
func (d *Device) TryQmesh(args ...string) (string, error) { return d.Try(d.qmesh(args)...) }

// Up starts the daemon, and waits until it answers.
func (d *Device) Up(options ...string) {
	d.tb.Helper()
	d.Daemon = d.Start(d.qmesh(append([]string{"up"}, options...))...)
	Eventually(d.tb, d.Name+" to start", func() error {
		client, err := api.Dial(filepath.Join(d.Dir, "state"))
		if err != nil {
			return err
		}
		return client.Close()
	})
}

// Upgrade restarts the daemon as another program.
func (d *Device) Upgrade(program string) {
	d.tb.Helper()
	d.Daemon.Stop(os.Interrupt)
	d.program = program
	d.Up()
}

// Status runs `qmesh status`.
func (d *Device) Status() (s api.Status) {
	d.tb.Helper()
	if err := json.NewDecoder(strings.NewReader(d.Qmesh("status", "--json"))).Decode(&s); err != nil {
		d.tb.Fatal(err)
	}
	return s
}

// Await waits for a status.
func (d *Device) Await(what string, ok func(api.Status) bool) {
	d.tb.Helper()
	Eventually(d.tb, d.Name+" waiting for "+what, func() error {
		if s := d.Status(); !ok(s) {
			return fmt.Errorf("status is %+v", s)
		}
		return nil
	})
}
