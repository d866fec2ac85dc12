package tunnel

import (
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
)

// The devices of a site that is cut off lapse hours apart. One that has lapsed may send nothing
// through the tunnel, so it tells the others in a note, and they fail their programs' connections.

const (
	// maxDeclined is the longest SYN that a note quotes.
	maxDeclined = 128
	// declinedFor is how long a Dial that fails is put down to the peer's last note.
	declinedFor = time.Second
)

func opensConnection(ip []byte) bool {
	body, ok := payload(ip, policy.TCP, header.TCPMinimumSize)
	return ok && len(ip) <= maxDeclined && header.TCP(body).Flags()&(header.TCPFlagSyn|header.TCPFlagAck) == header.TCPFlagSyn
}

// decline tells a daemon that this one has lapsed, and so refuses a SYN, or with nil any session.
func (t *Tunnel) decline(v *view.View, to wire.Key, syn []byte) {
	if v.Settled(t.cfg.Clock.Now()) && t.declines.Allow() {
		t.cfg.Mux.Send(to, packet.Handshakes, wire.Encode(note{Version: noteVersion, Kind: declined, Packet: syn}))
	}
}

// readDeclined fails the connections that a peer has declined. It can fail none that go elsewhere.
func (t *Tunnel) readDeclined(l *receivedNote) {
	p := t.peers.find(l.from)
	if p == nil {
		return
	}
	syns := [][]byte{l.Packet}
	if len(l.Packet) == 0 {
		t.discard(p, func(c parcel) bool {
			syns = append(syns, c.packet)
			return opensConnection(c.packet)
		})
	}
	p.declinedUntil.set(t.uptime() + declinedFor)
	v, pass := t.cfg.View(), t.pass()
	for _, syn := range syns {
		if !opensConnection(syn) {
			continue
		}
		pass.Recall(syn)
		if verdict := pass.Check(syn, policy.Local); verdict.Refusal == "" && verdict.To != nil && verdict.To.Key == l.from {
			t.refuseLocal(v, syn, policy.ErrLapsed)
		}
	}
}

// declinedBy reports whether the daemon that carries an address has just said that it has lapsed.
func (t *Tunnel) declinedBy(address netip.Addr) bool {
	end, _, ok := t.policy.Layout(t.cfg.View()).Locate(address)
	if !ok {
		return false
	}
	key := end.Member.Key
	if end.Member.Phone() {
		key = end.Member.Via
	}
	p := t.peers.find(key)
	return p != nil && t.uptime() < p.declinedUntil.get()
}
