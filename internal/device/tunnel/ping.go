package tunnel

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
)

// An echo is known by its target and by random bytes that fill its id, sequence number and data.
type echo struct {
	target netip.Addr
	token  [20]byte
}

type pingTable struct {
	count   atomic.Int32
	waiting sync.Map // echo to chan struct{}
	// relayed counts the echoes that wait for a machine in a subnet.
	relayed atomic.Int32
}

// Ping sends one ICMP echo through the gate and times the reply, a handshake included.
func (t *Tunnel) Ping(ctx context.Context, target netip.Addr) (time.Duration, error) {
	self := t.self()
	switch {
	case !self.IsValid():
		return 0, policy.ErrNotAdmitted
	case target == self:
		return 0, nil
	case !target.Is4():
		return 0, fmt.Errorf("%w: %s", policy.ErrNotMember, target)
	}
	e := echo{target: target}
	rand.Read(e.token[:])
	buf, body := newPacket(tcpip.AddrFrom4(self.As4()), tcpip.AddrFrom4(target.As4()), policy.ICMP, 4+len(e.token))
	header.ICMPv4(body).SetType(header.ICMPv4Echo)
	copy(body[4:], e.token[:])
	header.ICMPv4(body).SetChecksum(^checksum.Checksum(body, 0))
	pass := t.policy.Begin(t.cfg.View(), t.cfg.Clock.Now())
	if refusal := pass.Check(buf[headroom:], policy.Local).Refusal; refusal != "" {
		return 0, fmt.Errorf("ping %s: %w", target, refusal)
	}

	replied := make(chan struct{}, 1)
	t.pings.waiting.Store(e, replied)
	t.pings.count.Add(1)
	defer t.pings.count.Add(-1)
	defer t.pings.waiting.Delete(e)
	began := time.Now()
	t.gate.resubmit(newParcel(&pass, buf[headroom:]))
	select {
	case <-replied:
		return time.Since(began), nil
	case <-ctx.Done():
		return 0, fmt.Errorf("no reply from %s: %w", target, ctx.Err())
	}
}

// answer reports whether a packet is the reply to a Ping.
func (t *pingTable) answer(packet []byte) bool {
	if t.count.Load() == 0 {
		return false
	}
	var e echo
	body, ok := payload(packet, policy.ICMP, 4+len(e.token))
	if !ok || header.ICMPv4(body).Type() != header.ICMPv4EchoReply {
		return false
	}
	e.target = ip(header.IPv4(packet).SourceAddress())
	copy(e.token[:], body[4:])
	replied, ok := t.waiting.Load(e)
	if ok {
		signal(replied.(chan struct{}))
	}
	return ok
}
