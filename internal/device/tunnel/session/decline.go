package session

import (
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/network/packet"
)

// The devices of a site that is cut off lapse hours apart. One that has lapsed may send nothing
// through the tunnel, so it tells the others in an envelope, and they fail their programs' connections.

const (
	// maxDeclined is the longest SYN that an envelope quotes.
	maxDeclined = 128
	// declinedFor is how long a Dial that fails is put down to the peer's last envelope.
	declinedFor = time.Second
)

func opensConnection(ip []byte) bool {
	body, ok := ippacket.Payload(ip, policy.TCP, header.TCPMinimumSize)
	return ok && len(ip) <= maxDeclined && header.TCP(body).Flags()&(header.TCPFlagSyn|header.TCPFlagAck) == header.TCPFlagSyn
}

// Decline takes a packet that arrived on s, and that the gate refused because this device has lapsed.
func (s *Session) Decline(refused []byte) {
	if p := s.peer; !p.phone && opensConnection(refused) {
		p.table.decline(p.key, refused)
	}
}

// decline tells a daemon that this one has lapsed, and so refuses a SYN, or with nil any session.
func (t *Table) decline(to wire.Key, syn []byte) {
	if t.cfg.View().Settled(t.cfg.Clock.Now()) && t.declines.Allow() {
		t.cfg.Mux.Send(to, packet.Handshakes, envelope.Declined{SYN: syn}.Encode())
	}
}

// readDeclined fails the connections that a peer has declined. It can fail none that go elsewhere.
func (t *Table) readDeclined(from wire.Key, quoted []byte) {
	p := t.peers.find(from)
	if p == nil {
		return
	}
	syns := [][]byte{quoted}
	if len(quoted) == 0 {
		p.discard(func(c Staged) bool {
			syns = append(syns, c.Packet)
			return opensConnection(c.Packet)
		})
	}
	p.declinedUntil.set(t.Uptime() + declinedFor)
	pass := t.cfg.Pass()
	for _, syn := range syns {
		if !opensConnection(syn) {
			continue
		}
		pass.Recall(syn)
		if verdict := pass.Check(syn, policy.Local); verdict.Refusal == "" && verdict.To != nil && verdict.To.Key == from {
			t.cfg.Reject(syn, policy.ErrLapsed)
		}
	}
}

// DeclinedBy reports whether the daemon that carries an address has just said that it has lapsed.
func (t *Table) DeclinedBy(address netip.Addr) bool {
	pass := t.cfg.Pass()
	carrier, ok := pass.Carrier(address)
	if !ok {
		return false
	}
	p := t.peers.find(carrier.Key)
	return p != nil && t.Uptime() < p.declinedUntil.get()
}
