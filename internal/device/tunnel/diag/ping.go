package diag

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

	"qmesh/internal/base/wait"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/ippacket"
)

// An echo is known by its target and by random bytes that fill its id, sequence number and data.
type echo struct {
	target netip.Addr
	token  [20]byte
}

type pingTable struct {
	count   atomic.Int32
	waiting sync.Map // echo to chan struct{}
}

// Ping sends one ICMP echo through the gate and times the reply, a handshake included.
func (p *Prober) Ping(ctx context.Context, target netip.Addr) (time.Duration, error) {
	self := p.cfg.Self()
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
	buf, body := ippacket.New(tcpip.AddrFrom4(self.As4()), tcpip.AddrFrom4(target.As4()), policy.ICMP, 4+len(e.token))
	header.ICMPv4(body).SetType(header.ICMPv4Echo)
	copy(body[4:], e.token[:])
	header.ICMPv4(body).SetChecksum(^checksum.Checksum(body, 0))

	replied := make(chan struct{}, 1)
	p.pings.waiting.Store(e, replied)
	p.pings.count.Add(1)
	defer p.pings.count.Add(-1)
	defer p.pings.waiting.Delete(e)
	began := time.Now()
	if refusal := p.cfg.Inject(buf[ippacket.Headroom:]); refusal != "" {
		return 0, fmt.Errorf("ping %s: %w", target, refusal)
	}
	select {
	case <-replied:
		return time.Since(began), nil
	case <-ctx.Done():
		return 0, fmt.Errorf("no reply from %s: %w", target, ctx.Err())
	}
}

// TakeReply reports whether a packet that the gate has passed is the reply to a Ping, and so is not for the stack.
func (p *Prober) TakeReply(packet []byte) bool {
	if p.pings.count.Load() == 0 {
		return false
	}
	var e echo
	body, ok := ippacket.Payload(packet, policy.ICMP, 4+len(e.token))
	if !ok || header.ICMPv4(body).Type() != header.ICMPv4EchoReply {
		return false
	}
	e.target = ippacket.Addr(header.IPv4(packet).SourceAddress())
	copy(e.token[:], body[4:])
	replied, ok := p.pings.waiting.Load(e)
	if ok {
		wait.Signal(replied.(chan struct{}))
	}
	return ok
}
