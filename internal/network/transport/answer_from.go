package transport

import "net/netip"

// AnswerFrom treats a stock WireGuard phone as if it had just called this machine at an address, on a link.
func (m *Mux) AnswerFrom(source netip.Addr, link int, phone netip.AddrPort) {
	if s, ok := m.socket.(*systemSocket); ok {
		r := s.remotes.get(phone)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.at, r.routedBy = ingress{source, link}, nil
	}
}
