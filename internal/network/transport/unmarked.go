package transport

import (
	"net/netip"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

// A network that drops marked packets drops them both ways. So a device with NoDSCP asks those whom it sends to for none either.

// It repeats that with its messages, at most once in askUnmarked. A request stands for unmarkedFor, which outlasts a tunnel's next handshake.
const askUnmarked, unmarkedFor = time.Second, 10 * time.Minute

// withRequests puts the requests that are due ahead of some sends.
func (m *Mux) withRequests(sends []route.Send) []route.Send {
	socket, marks := m.socket.(*systemSocket)
	if !marks || !m.config.NoDSCP {
		return sends
	}
	var requests []route.Send
	for _, s := range sends {
		straight := s.Packet.Type == packet.Message && len(s.Packet.Relays) == 0 && s.Hop.Stream == 0
		if straight && socket.mayAskUnmarked(s.Hop.Addr) {
			s.Packet = packet.Packet{Type: packet.Message, Channel: packet.Unmarked, From: m.key, To: s.Packet.To}
			requests = append(requests, s)
		}
	}
	return append(requests, sends...)
}

// takeUnmarked takes such a request.
func (m *Mux) takeUnmarked(pkt *packet.Packet, from route.Hop) {
	socket, marks := m.socket.(*systemSocket)
	if !marks || len(pkt.Relays) > 0 {
		return
	}
	r := socket.remotes.get(from.Addr)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unmarkedUntil = time.Now().Add(unmarkedFor)
}

func (s *systemSocket) mayAskUnmarked(to netip.AddrPort) bool {
	r := s.remotes.get(to)
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.askedUnmarked) < askUnmarked {
		return false
	}
	r.askedUnmarked = time.Now()
	return true
}
