package userspace

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"

	"qmesh/internal/device/userspace/proxy"
)

// OpenPorts starts what the configuration asks to listen on.
func (s *Stack) OpenPorts() error {
	for _, f := range s.cfg.Forwards {
		target := net.JoinHostPort(f.Device, fmt.Sprint(f.Port))
		dial := func(ctx context.Context) (net.Conn, error) { return s.Dial(ctx, f.Proto, target) }
		err := s.openLocal("--forward", f.Proto+"/"+f.Local, func() (net.Addr, error) {
			return s.serve(f.Proto, dial,
				func() (net.Listener, error) { return proxy.Listen(f.Local) },
				func() (net.PacketConn, error) { return net.ListenPacket("udp", f.Local) })
		})
		if err != nil {
			return err
		}
	}
	for _, e := range s.cfg.Exposes {
		if err := s.expose(e); err != nil {
			return fmt.Errorf("expose %s/%d: %w", e.Proto, e.Port, err)
		}
	}
	if s.cfg.Socks5 == "" {
		return nil
	}
	return s.openLocal("--socks5", s.cfg.Socks5, func() (net.Addr, error) {
		l, err := proxy.Listen(OnLoopback(s.cfg.Socks5))
		if err != nil {
			return nil, err
		}
		s.run(l, func() { proxy.Socks5(s.ctx, l, s.Dial, s.cfg.Logger) })
		return l.Addr(), nil
	})
}

// openLocal opens one of this machine's ports, now or once it can.
func (s *Stack) openLocal(option, value string, open func() (net.Addr, error)) error {
	name := option + " " + value
	return s.cfg.Side.Start(s.ctx, s.cfg.Running, name, func() error {
		local, err := open()
		if err == nil {
			s.cfg.Warn(name, warnIfPublic(option, local.String()))
		}
		return err
	})
}

// expose accepts a TCP connection only once the service has, so that a dead service looks dead to the caller and to the journal of visits.
func (s *Stack) expose(e Expose) error {
	dial := proxy.Outside(e.Proto, e.Target)
	if e.Proto == "udp" {
		_, err := s.serve(e.Proto, dial, nil, func() (net.PacketConn, error) { return s.ListenUDP(e.Port) })
		return err
	}
	return s.Offer(e.Port, proxy.Service(s.ctx, dial, s.cfg.Logger))
}

// serve returns the address that it listens on.
func (s *Stack) serve(proto string, dial proxy.Dialer, stream func() (net.Listener, error), datagrams func() (net.PacketConn, error)) (net.Addr, error) {
	if proto == "udp" {
		c, err := datagrams()
		if err != nil {
			return nil, err
		}
		s.run(c, func() { proxy.Datagrams(s.ctx, c, dial, s.cfg.Logger) })
		return c.LocalAddr(), nil
	}
	l, err := stream()
	if err != nil {
		return nil, err
	}
	s.run(l, func() { proxy.Streams(s.ctx, l, dial, s.cfg.Logger) })
	return l.Addr(), nil
}

// run serves a port until the tunnel closes.
func (s *Stack) run(port io.Closer, serve func()) {
	context.AfterFunc(s.ctx, func() { port.Close() })
	s.cfg.Running.Go(serve)
}

// OnLoopback makes loopback the meaning of an address with no host.
func OnLoopback(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && host == "" {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return address
}

func warnIfPublic(option, address string) []string {
	if a, err := netip.ParseAddrPort(address); err != nil || a.Addr().IsLoopback() {
		return nil
	}
	return []string{fmt.Sprintf("%s listens on %s: whoever can reach that address uses the mesh as this device", option, address)}
}
