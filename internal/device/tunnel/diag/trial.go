package diag

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"

	"qmesh/internal/base/errno"
	"qmesh/internal/base/wait"
	"qmesh/internal/device/tunnel/ippacket"
)

// A Trial is what came of trying a flow from this machine, as one of its programs would.
type Trial uint8

const (
	// Silence: the packets entered the tunnel, and nothing came back.
	Silence Trial = iota
	// Answered: the other end accepted the connection, or answered the echo.
	Answered
	// Refused: the other end answered that the port is closed.
	Refused
	// Rejected: an error came back, as from a firewall, or from a gateway that cannot find the host.
	Rejected
	// Diverted: this machine's routes lead elsewhere than into the tunnel.
	Diverted
	// Stopped: this machine lost the packets before the tunnel, or the answer after it.
	Stopped
	// Unproven: the tunnel carries an echo, but the daemon may not send one through this machine's firewall.
	Unproven
)

// TryConnect opens a TCP connection, and closes it with nothing sent.
func (p *Prober) TryConnect(ctx context.Context, to netip.AddrPort) Trial {
	if p.cfg.Userspace != nil {
		return connect(func() (net.Conn, error) { return p.cfg.Userspace.DialTCP(ctx, to) })
	}
	if trial, ok := p.checkRoute(to.Addr()); !ok {
		return trial
	}
	for {
		// The gate knows a connection by its port, which the kernel reveals only if it succeeds.
		from := netip.AddrPortFrom(p.cfg.Self(), uint16(49152+mathrand.N(16384)))
		var err error
		trial := connect(func() (c net.Conn, _ error) {
			c, err = (&net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(from)}).DialContext(ctx, "tcp4", to.String())
			return c, err
		})
		if errno.Is(err, syscall.EADDRINUSE) && ctx.Err() == nil {
			continue
		}
		switch sent, answered := p.cfg.Gate.Progress(from, to); {
		case trial == Answered && !answered:
			return Diverted // as by a NAT rule
		case !sent, trial == Silence && answered:
			return Stopped
		}
		return trial
	}
}

// connect waits a round trip more for a reset, since an exposed port accepts a connection before it has tried its service.
func connect(dial func() (net.Conn, error)) Trial {
	const spare, longest = 50 * time.Millisecond, time.Second
	began := time.Now()
	c, err := dial()
	switch {
	case err == nil:
		defer c.Close()
		_ = c.SetReadDeadline(time.Now().Add(min(2*time.Since(began)+spare, longest))) // Read meets the same failure
		if _, err := c.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) || os.IsTimeout(err) {
			return Answered
		}
		return Refused
	case errno.Is(err, syscall.ECONNREFUSED, syscall.ECONNRESET):
		return Refused
	case errors.Is(err, context.Canceled), os.IsTimeout(err):
		return Silence
	}
	return Rejected
}

// Diverts reports whether this machine sends its programs' packets for an address elsewhere than into the tunnel.
func (p *Prober) Diverts(to netip.Addr) bool {
	trial, tunnelled := p.checkRoute(to)
	return p.cfg.Userspace == nil && trial == Diverted && !tunnelled
}

// checkRoute asks the kernel which of its addresses it would send from. That sends nothing.
func (p *Prober) checkRoute(to netip.Addr) (trial Trial, ok bool) {
	c, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, 9)))
	if err != nil {
		return Stopped, false
	}
	defer c.Close()
	return Diverted, c.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap() == p.cfg.Self()
}

// TryEcho sends an echo from the daemon and, on TUN, another through the kernel.
func (p *Prober) TryEcho(ctx context.Context, to netip.Addr) Trial {
	if p.cfg.Userspace == nil {
		if trial, ok := p.checkRoute(to); !ok {
			return trial
		}
	}
	if repeat(ctx, func(ctx context.Context) error { _, err := p.Ping(ctx, to); return err }) != nil {
		return Silence
	}
	if p.cfg.Userspace != nil {
		return Answered
	}
	c, target, err := ippacket.ListenICMP(p.cfg.Self(), to)
	if err != nil {
		return Unproven
	}
	defer c.Close()
	token := []byte(rand.Text())
	request, _ := (&icmp.Message{Type: ipv4.ICMPTypeEcho, Body: &icmp.Echo{Data: token}}).Marshal(nil) // an echo always encodes
	if repeat(ctx, func(context.Context) error {
		_, _ = c.WriteTo(request, target) // a firewall's refusal shows as no reply
		for reply := make([]byte, 128); ; {
			n, _, err := c.ReadFrom(reply)
			if err != nil || n > 0 && reply[0] == byte(ipv4.ICMPTypeEchoReply) && bytes.HasSuffix(reply[:n], token) {
				return err
			}
		}
	}) != nil {
		return Stopped
	}
	return Answered
}

// repeat starts try again every so often, beside the earlier tries, until one succeeds or ctx ends.
func repeat(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	succeeded := make(chan struct{}, 1)
	for {
		go func() {
			if try(ctx) == nil {
				wait.Signal(succeeded)
			}
		}()
		select {
		case <-succeeded:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(inquireEvery):
		}
	}
}
