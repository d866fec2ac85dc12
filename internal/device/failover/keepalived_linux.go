package failover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/time/rate"

	"qmesh/internal/base/quiet"
	"qmesh/internal/base/store"
	"qmesh/internal/device/api"
)

// Run obeys the daemon of a state directory until ctx ends. It waits for one that is not running. keepalived writes to log, and never waits for it.
func Run(ctx context.Context, state string, log io.Writer) error {
	program, err := exec.LookPath("keepalived")
	if err != nil {
		return fmt.Errorf("failover needs keepalived, as from 'sudo apt install keepalived': %w", err)
	}
	only, err := runAlone(state)
	if err != nil {
		return err
	}
	defer only.Close()
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // the log's reader may exit
	spool := quiet.NewSpool(log, func(int) { _, _ = fmt.Fprintln(log, "the log was not being read, and has lost lines") })
	defer spool.Flush(time.Second)
	ask := api.At(state).Failover
	runtime.LockOSThread() // keepalived is told to end when the thread that started it does
	defer runtime.UnlockOSThread()
	return supervise(ctx, ask, func(addresses []api.SharedAddress) (vrrp, error) { return start(program, addresses, spool) })
}

// runAlone locks the device's identity, which no other user can open, and which needs no right to write.
func runAlone(state string) (io.Closer, error) {
	f, err := os.Open(filepath.Join(state, store.IdentityFile))
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("'qmesh failover' is running on this machine already")
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

type keepalived struct {
	dir        string
	addresses  []api.SharedAddress
	priority   int
	announcing rate.Sometimes
	end        context.CancelFunc
	ears       map[string]*ear // by link
	// failure is set before ended is closed.
	ended   chan struct{}
	failure error
}

func start(program string, addresses []api.SharedAddress, log io.Writer) (vrrp, error) {
	dir, err := os.MkdirTemp("", "qmesh-failover")
	if err != nil {
		return nil, err
	}
	ctx, end := context.WithCancel(context.Background())
	k := &keepalived{dir: dir, addresses: addresses, announcing: rate.Sometimes{Interval: 500 * time.Millisecond}, ears: map[string]*ear{}, end: end, ended: make(chan struct{})}
	cmd := exec.CommandContext(ctx, program, "--dont-fork", "--dont-respawn", "--vrrp", "--log-console", "--no-syslog",
		"--use-file", k.file("conf"), "--pid", k.file("pid"), "--vrrp_pid", k.file("vrrp-pid"))
	// From 2.3.2 it ends unless it can write BFD's file in /run. A build without BFD refuses the flag.
	if exec.CommandContext(ctx, program, "--no_bfd", "--version").Run() == nil {
		cmd.Args = append(cmd.Args, "--no_bfd")
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setpgid: true}
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, 3*time.Second
	err = errors.Join(k.write("priority", tracked(0)), k.write("conf", []byte(configuration(addresses, k.file("priority")))))
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		end()
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	go func() {
		defer close(k.ended)
		_ = cmd.Wait() // its state says the same
		k.failure = fmt.Errorf("keepalived has ended, with %v", cmd.ProcessState)
	}()
	return k, nil
}

func (k *keepalived) file(name string) string { return filepath.Join(k.dir, name) }

// write replaces a file at one stroke, and waits for no disk.
func (k *keepalived) write(name string, data []byte) error {
	if err := os.WriteFile(k.file("next"), data, 0o600); err != nil {
		return err
	}
	return os.Rename(k.file("next"), k.file(name))
}

func (k *keepalived) prioritise(priority int) error {
	select {
	case <-k.ended:
		return k.failure
	default:
	}
	if priority == k.priority {
		return nil
	}
	k.priority = priority
	return k.write("priority", tracked(priority))
}

// announce is not left to keepalived's garp_master_refresh, since that would go on in a machine which can send but not hear.
func (k *keepalived) announce(phones map[netip.Addr][]netip.Addr) {
	k.announcing.Do(func() {
		for _, a := range k.addresses {
			_ = askARP(a.Link, a.Address, append([]netip.Addr{a.Address}, phones[a.Address]...)...) // as good as lost on the way
		}
	})
}

func (k *keepalived) deaf(listen bool) (deaf bool) {
	if !listen {
		clear(k.ears)
		return false
	}
	for _, a := range k.addresses {
		if k.ears[a.Link] == nil {
			k.ears[a.Link] = &ear{SharedAddress: a}
		}
		deaf = k.ears[a.Link].deaf() || deaf
	}
	return deaf
}

func (k *keepalived) stop() {
	k.end()
	<-k.ended
	for _, a := range k.addresses { // a keepalived that was killed has left them behind
		if link, err := netlink.LinkByName(a.Link); err == nil {
			_ = netlink.AddrDel(link, &netlink.Addr{IPNet: netlink.NewIPNet(a.Address.AsSlice())})
		}
	}
	_ = os.RemoveAll(k.dir) // it is a temporary one
}
