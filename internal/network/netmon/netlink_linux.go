package netmon

import (
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	mdl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

const socketBuffer = 8 << 20

// A Listener reads the announcements of one netlink family.
type Listener struct {
	conn             *mdl.Conn
	skimming, closed atomic.Bool
}

// Listen passes on the kernel's announcements, or nil when some were lost.
func Listen(family int, groups uint32, heard func([]mdl.Message)) (*Listener, error) {
	c, err := mdl.Dial(family, &mdl.Config{Groups: groups})
	if err != nil {
		return nil, err
	}
	l := &Listener{conn: c}
	l.skim(false)
	go l.read(heard)
	return l, nil
}

// Close stops the listener, which may be passing on one last announcement.
func (l *Listener) Close() {
	l.closed.Store(true)
	l.conn.Close()
}

// skim has every announcement count as lost, so that the smallest buffer will do.
func (l *Listener) skim(on bool) {
	size := socketBuffer
	if l.skimming.Store(on); on {
		size = 0
	}
	_ = l.conn.SetReadBuffer(size) // another size only costs time
}

func (l *Listener) read(heard func([]mdl.Message)) {
	for {
		messages, err := l.conn.Receive()
		skimming := l.skimming.Load()
		if skimming || errors.Is(err, unix.ENOBUFS) {
			messages, err = nil, l.drain()
		}
		if l.closed.Load() {
			return
		}
		if heard(messages); skimming || err != nil {
			time.Sleep(settle)
		}
	}
}

// drain empties the socket. Once it has overflowed, the kernel drops every announcement until then, and does not say so again.
func (l *Listener) drain() error {
	raw, err := l.conn.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) {
		for err := error(nil); err == nil || errors.Is(err, unix.ENOBUFS); {
			_, _, err = unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_DONTWAIT)
		}
	})
}

// Whole repeats a listing that a change interrupted.
func Whole[T any](list func() (T, error)) (all T, err error) {
	for range 5 {
		if all, err = list(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return all, err
}

// Routes lists the IPv4 routes of every table.
func Routes() ([]netlink.Route, error) {
	return Whole(func() ([]netlink.Route, error) {
		return netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{}, netlink.RT_FILTER_TABLE)
	})
}

// PrefixOf reads an IPv4 network from the kernel, which leaves out 0.0.0.0/0.
func PrefixOf(n *net.IPNet) netip.Prefix {
	if n == nil {
		return netip.PrefixFrom(netip.IPv4Unspecified(), 0)
	}
	p, _ := netipx.FromStdIPNet(n) // the kernel's masks are contiguous
	return p
}
