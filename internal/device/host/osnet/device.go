package osnet

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"sync/atomic"
)

// A device is the TUN interface, through each time that it is deleted and made again.
type device struct {
	name    string
	mtu     int
	current atomic.Pointer[incarnation]
	// off drops every packet.
	off    atomic.Bool
	closed chan struct{}
	linkState
}

type incarnation struct {
	reader
	generation int
	failed     atomic.Bool
	replaced   chan struct{}
}

func openDevice(name string, mtu int) (*device, error) {
	t, name, err := createTUN(name, mtu)
	if err != nil {
		return nil, err
	}
	d := &device{name: name, mtu: mtu, closed: make(chan struct{})}
	d.off.Store(runtime.GOOS != "linux") // until the routes are in force
	d.current.Store(&incarnation{reader: t, replaced: make(chan struct{})})
	return d, nil
}

// These implement guard.Device.
func (d *device) Name() string    { return d.name }
func (d *device) MTU() int        { return d.mtu }
func (d *device) Generation() int { return d.current.Load().generation }
func (d *device) Failed() bool    { return d.current.Load().failed.Load() }

// remake replaces the interface with a new one of the same name.
func (d *device) remake() error {
	old := d.current.Load()
	old.failed.Store(true)
	_ = old.Close() // it may be closed already
	t, _, err := createTUN(d.name, d.mtu)
	if err != nil {
		return err
	}
	d.current.Store(&incarnation{reader: t, generation: old.generation + 1, replaced: make(chan struct{})})
	close(old.replaced)
	return nil
}

// Read is tun.Device's, except that it returns no packets after Wake, and fails only once closed.
func (d *device) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	c := d.current.Load()
	n, err := c.Read(bufs, sizes, offset)
	if _, broken := errors.AsType[*fs.PathError](err); broken || errors.Is(err, os.ErrClosed) {
		c.failed.Store(true)
		select {
		case <-c.replaced:
		case <-d.closed:
			return 0, os.ErrClosed
		}
	}
	if d.off.Load() {
		return 0, nil
	}
	return n, nil // any other error concerns one packet
}

func (d *device) Write(bufs [][]byte, offset int) (int, error) {
	if d.off.Load() {
		return len(bufs), nil
	}
	return d.current.Load().Write(bufs, offset)
}

// Wake makes Read return.
func (d *device) Wake() { d.current.Load().Wake() }

// BatchSize is tun.Device's.
func (d *device) BatchSize() int { return d.current.Load().BatchSize() }

// Close implements guard.Device.
func (d *device) Close() error {
	close(d.closed)
	if err := d.current.Load().Close(); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}
