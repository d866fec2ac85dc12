package userspace

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/userspace/proxy"
)

// Dial connects over "tcp" or "udp" to HOST:PORT in the mesh, where HOST is a
// member's or a routed machine's name, or an address. It never leaves the mesh and never asks DNS.
func (s *Stack) Dial(ctx context.Context, proto, address string) (net.Conn, error) {
	host, port, ok := splitHost(address)
	if !ok {
		return nil, fmt.Errorf("dial %.80q: not HOST:PORT", address)
	}
	target, err := s.resolve(host)
	if err != nil {
		return nil, fmt.Errorf("dial %.80q: %w", address, err)
	}
	c, err := s.Stack.Dial(ctx, proto, netip.AddrPortFrom(target, port))
	if errors.Is(err, syscall.ECONNREFUSED) {
		pass := s.cfg.Pass()
		if refusal := pass.Opens(s.cfg.Self(), target, policy.Service{Proto: policy.TCP, Port: port}); refusal != "" {
			return nil, fmt.Errorf("dial %.80q: %w", address, forbidden(refusal))
		}
		if s.cfg.DeclinedBy(target) {
			return nil, fmt.Errorf("dial %.80q: %w: the other end has no lease: %w", address, syscall.ECONNREFUSED, policy.ErrLapsed)
		}
	}
	return c, err
}

func forbidden(refusal wire.Refusal) error {
	return fmt.Errorf("%w: %w; see 'qmesh why'", proxy.ErrForbidden, refusal)
}

func (s *Stack) resolve(host string) (netip.Addr, error) {
	v := s.cfg.View()
	self, ok := v.Member(v.Self)
	if !ok {
		return netip.Addr{}, forbidden(policy.ErrNotAdmitted)
	}
	target, _ := netip.ParseAddr(host)
	if routed, ok := policy.FindHost(v.Roster, host); ok {
		target = routed.Unique()
	} else if m, ok := policy.Find(v.Roster, host); ok {
		target = m.Addr
	}
	layout, pass := s.cfg.Gate.Layout(v), s.cfg.Pass()
	end, _, ok := layout.Locate(target)
	switch why := layout.Ambiguity(target); {
	case why != "":
		s.cfg.Dropped(policy.ErrAmbiguous, 1)
		return target, fmt.Errorf("%w: %s", proxy.ErrForbidden, why)
	case !ok && pass.Holder(target) == policy.ErrNotMember:
		return target, policy.ErrNotMember
	case !ok || v.IsBarred(end.Member.Key):
		return target, forbidden(pass.Holder(target))
	case end.Member == self:
		return target, errors.New("that is this device, or a subnet behind it")
	}
	return target, nil
}

// DialTCP is Dial with no look-up and no explanation of a failure.
func (s *Stack) DialTCP(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	return s.Stack.Dial(ctx, "tcp", to)
}
