package tunnel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"syscall"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/proxy"
)

// ErrNotUserspace is what Dial and Listen return on TUN, where ordinary sockets serve.
var ErrNotUserspace = errors.New("the tunnel is not in userspace mode")

// self returns this device's address, which is zero before admission.
func (t *Tunnel) self() netip.Addr {
	v := t.cfg.View()
	if m, ok := v.Roster.Member(v.Self); ok {
		return m.Addr
	}
	return netip.Addr{}
}

// Dial connects over "tcp" or "udp" to HOST:PORT in the mesh, where HOST is a
// member's or a routed machine's name, or an address. It never leaves the mesh and never asks DNS.
func (t *Tunnel) Dial(ctx context.Context, proto, address string) (net.Conn, error) {
	if t.user == nil {
		return nil, ErrNotUserspace
	}
	host, port, ok := splitHost(address)
	if !ok {
		return nil, fmt.Errorf("dial %.80q: not HOST:PORT", address)
	}
	target, err := t.resolve(host)
	if err != nil {
		return nil, fmt.Errorf("dial %.80q: %w", address, err)
	}
	c, err := t.user.Dial(ctx, proto, netip.AddrPortFrom(target, port))
	if errors.Is(err, syscall.ECONNREFUSED) {
		pass := t.pass()
		if refusal := pass.Opens(t.self(), target, policy.Service{Proto: policy.TCP, Port: port}); refusal != "" {
			return nil, fmt.Errorf("dial %.80q: %w: %w; see 'qmesh why'", address, proxy.ErrForbidden, refusal)
		}
		if t.declinedBy(target) {
			return nil, fmt.Errorf("dial %.80q: %w: the other end has no lease: %w", address, syscall.ECONNREFUSED, policy.ErrLapsed)
		}
	}
	return c, err
}

// pass judges by the view in force now.
func (t *Tunnel) pass() policy.Pass { return t.policy.Begin(t.cfg.View(), t.cfg.Clock.Now()) }

func (t *Tunnel) resolve(host string) (netip.Addr, error) {
	v := t.cfg.View()
	self, ok := v.Member(v.Self)
	if !ok {
		return netip.Addr{}, policy.ErrNotAdmitted
	}
	target, _ := netip.ParseAddr(host)
	if routed, ok := policy.FindHost(v.Roster, host); ok {
		target = routed.Unique()
	} else if m, ok := policy.Find(v.Roster, host); ok {
		target = m.Addr
	}
	layout, pass := t.policy.Layout(v), t.pass()
	end, _, ok := layout.Locate(target)
	switch why := layout.Ambiguity(target); {
	case why != "":
		t.counts.drop(policy.ErrAmbiguous, 1)
		return target, fmt.Errorf("%w: %s", proxy.ErrForbidden, why)
	case !ok && pass.Holder(target) == policy.ErrNoRule:
		return target, fmt.Errorf("%w: %w; see 'qmesh why'", proxy.ErrForbidden, policy.ErrNoRule)
	case !ok || v.IsBarred(end.Member.Key):
		return target, policy.ErrNotMember
	case end.Member == self:
		return target, errors.New("that is this device, or a subnet behind it")
	}
	return target, nil
}

// Listen accepts TCP connections on this device's address, now or once it has one.
func (t *Tunnel) Listen(port uint16) (net.Listener, error) {
	if t.user == nil {
		return nil, ErrNotUserspace
	}
	return t.user.Listen(port)
}

// ListenUDP is Listen for UDP. Its addresses are *net.UDPAddr.
func (t *Tunnel) ListenUDP(port uint16) (net.PacketConn, error) {
	if t.user == nil {
		return nil, ErrNotUserspace
	}
	return t.user.ListenUDP(port)
}

// relayToSubnet carries a flow that the gate has passed to a host behind this device.
func (t *Tunnel) relayToSubnet(proto string, target netip.AddrPort, accept func() (net.Conn, error)) {
	way, err := t.ways.To(target.Addr())
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	defer context.AfterFunc(way.Deleted, cancel)()
	t.relay.Carry(ctx, proto, accept, proxy.OutsideBy(way.Link, proto, target.String()))
}

// openPorts starts what the configuration asks to listen on.
func (t *Tunnel) openPorts() error {
	var public []string
	t.served = map[uint16]*moment{}
	for _, f := range t.cfg.Forwards {
		target := net.JoinHostPort(f.Device, fmt.Sprint(f.Port))
		dial := func(ctx context.Context) (net.Conn, error) { return t.Dial(ctx, f.Proto, target) }
		local, err := t.serve(f.Proto, dial,
			func() (net.Listener, error) { return proxy.Listen(f.Local) },
			func() (net.PacketConn, error) { return net.ListenPacket("udp", f.Local) })
		if err != nil {
			return fmt.Errorf("forward to %s: %w", target, err)
		}
		public = appendIfPublic(public, "--forward", local.String())
	}
	for _, e := range t.cfg.Exposes {
		_, err := t.serve(e.Proto, t.dialService(e),
			func() (net.Listener, error) { return t.Listen(e.Port) },
			func() (net.PacketConn, error) { return t.ListenUDP(e.Port) })
		if err != nil {
			return fmt.Errorf("expose %s/%d: %w", e.Proto, e.Port, err)
		}
	}
	if t.cfg.Socks5 != "" {
		l, err := proxy.Listen(onLoopback(t.cfg.Socks5))
		if err != nil {
			return fmt.Errorf("socks5: %w", err)
		}
		t.run(l, func() { proxy.Socks5(t.ctx, l, t.Dial, t.cfg.Logger) })
		public = appendIfPublic(public, "--socks5", l.Addr().String())
	}
	if t.cfg.DNS != "" {
		if err := t.openResolver(onLoopback(t.cfg.DNS)); err != nil {
			return fmt.Errorf("dns: %w", err)
		}
	}
	t.warn("ports", public)
	return nil
}

func (t *Tunnel) dialService(e Expose) proxy.Dialer {
	dial, served := proxy.Outside(e.Proto, e.Target), new(moment)
	if e.Proto == "tcp" {
		t.served[e.Port] = served
	}
	return func(ctx context.Context) (net.Conn, error) {
		c, err := dial(ctx)
		if served.set(0); err == nil {
			served.set(t.uptime() + lately)
		}
		return c, err
	}
}

// serve returns the address that it listens on.
func (t *Tunnel) serve(proto string, dial proxy.Dialer, stream func() (net.Listener, error), datagrams func() (net.PacketConn, error)) (net.Addr, error) {
	if proto == "udp" {
		c, err := datagrams()
		if err != nil {
			return nil, err
		}
		t.run(c, func() { proxy.Datagrams(t.ctx, c, dial, t.cfg.Logger) })
		return c.LocalAddr(), nil
	}
	l, err := stream()
	if err != nil {
		return nil, err
	}
	t.run(l, func() { proxy.Streams(t.ctx, l, dial, t.cfg.Logger) })
	return l.Addr(), nil
}

// run serves a port until the tunnel closes.
func (t *Tunnel) run(port io.Closer, serve func()) {
	context.AfterFunc(t.ctx, func() { port.Close() })
	t.running.Go(serve)
}

// onLoopback makes loopback the meaning of an address with no host.
func onLoopback(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && host == "" {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return address
}

func appendIfPublic(warnings []string, option, address string) []string {
	if a, err := netip.ParseAddrPort(address); err != nil || a.Addr().IsLoopback() {
		return warnings
	}
	return append(warnings, fmt.Sprintf("%s listens on %s: whoever can reach that address uses the mesh as this device", option, address))
}
