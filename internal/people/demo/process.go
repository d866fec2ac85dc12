package demo

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/device/api"
)

// A device is one daemon process, and what the demo has seen of it.
type device struct {
	name    string
	network string
	dir     string
	request string
	flags   []string
	// held reserves the ports in flags until the daemon starts.
	held    []*net.UDPConn
	process *exec.Cmd
	service *api.Client

	received, barred, suspended moment // the first such events since the theft
}

func (c *coop) command(ctx context.Context, d *device, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.Binary, args...)
	cmd.Dir = c.dir
	// With a thread for each core in each process, 1,000 would run out of ids.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "QMESH_STATE="+d.dir)
	cmd.SysProcAttr = childAttributes()
	return cmd
}

// qmesh runs a command at a device, and returns its result.
func (c *coop) qmesh(ctx context.Context, d *device, args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := c.command(ctx, d, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("'qmesh %s' at %s: %w: %s", args[0], d.name, err, lastLine(stderr.Bytes()))
	}
	return strings.TrimSpace(string(out)), nil
}

func lastLine(text []byte) string {
	text = bytes.TrimSpace(text)
	return string(text[bytes.LastIndexByte(text, '\n')+1:])
}

func (d *device) logFile() string { return d.dir + ".log" }

// start runs d's daemon.
func (c *coop) start(d *device) error {
	log, err := os.Create(d.logFile())
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := c.command(context.Background(), d, append([]string{"up", "--userspace"}, d.flags...)...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", d.name, err)
	}
	d.process = cmd
	return nil
}

func (d *device) release() {
	for _, conn := range d.held {
		_ = conn.Close()
	}
	d.held = nil
}

// await polls d until its status is as wanted.
func (d *device) await(ctx context.Context, what string, want func(api.Status) bool) error {
	err := until(ctx, func() bool {
		if d.service == nil {
			client, err := api.Dial(d.dir)
			if err != nil {
				return false
			}
			d.service = client
		}
		s, err := d.service.Status(ctx)
		return err == nil && want(s)
	})
	if err != nil {
		return d.failure(what, err)
	}
	return nil
}

func (d *device) failure(what string, err error) error {
	log, _ := os.ReadFile(d.logFile()) // only for the message
	return fmt.Errorf("waiting for %s to %s: %w (its log ends: %s)", d.name, what, err, lastLine(log))
}

// patience is twice what the promise of a cut-off allows.
const patience = time.Minute

func until(ctx context.Context, done func() bool) error {
	for deadline := time.Now().Add(patience); !done(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("still not after %s", patience)
		}
		if err := wait.For(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// reserve holds a loopback port for d's daemon. It comes from below the range
// that systems hand out, so nothing takes it by chance before the daemon does.
func (d *device) reserve() (addr netip.AddrPort, err error) {
	for range 100 {
		addr = netip.AddrPortFrom(loopback, 10_000+rand.N[uint16](22_000))
		var conn *net.UDPConn
		if conn, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(addr)); err == nil {
			d.held = append(d.held, conn)
			return addr, nil
		}
	}
	return addr, fmt.Errorf("finding a free port: %w", err)
}

// end kills the daemons of some devices.
func end(devices ...*device) {
	for _, d := range devices {
		if d.release(); d.process != nil {
			_ = d.process.Process.Kill() // it may have ended already
		}
	}
	for _, d := range devices {
		if d.process != nil {
			_ = d.process.Wait() // which reports the kill
			d.process = nil
		}
	}
}

// cleanUp ends every daemon and deletes every file.
func (c *coop) cleanUp() error {
	end(append(c.devices, c.spare)...)
	c.traffic.close()
	c.background.Wait()
	return os.RemoveAll(c.dir)
}

func (c *coop) path(name string) string { return filepath.Join(c.dir, name) }
