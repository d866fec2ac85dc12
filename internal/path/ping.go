package path

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/wire"
)

// A Target is a voucher beyond the LAN, and a UDP address at which it should answer anyone.
type Target struct {
	Key  wire.Key
	Addr netip.AddrPort
	_    struct{} `cbor:",toarray"`
}

// Targets returns up to n reachable vouchers, in this device's order of anchors. It leaves out
// those that have answered only over TCP or through a relay, whose silence to a Ping would mean nothing.
func (m *Mux) Targets(n int) (targets []Target) {
	m.lock()
	defer m.mu.Unlock()
	if m.blocked() {
		return nil
	}
	for _, p := range m.openVouchers() {
		if addr := m.plainAddr(p); addr.IsValid() && !m.onLink(addr) && len(targets) < n {
			targets = append(targets, Target{Key: p.key, Addr: addr})
		}
	}
	return targets
}

// plainAddr returns p's likeliest UDP address, or none if it has answered only in other ways.
func (m *Mux) plainAddr(p *peer) netip.AddrPort {
	if p.confirmed != 0 && p.answeredUDP == 0 {
		return netip.AddrPort{}
	}
	for _, r := range slices.Backward(append(slices.Clone(p.proven), p.route)) {
		if r.addr.IsValid() {
			return r.addr
		}
	}
	return append(m.candidates(p), netip.AddrPort{})[0]
}

// Ping sends a voucher one challenge, and starts no search. The target may be hearsay.
func (m *Mux) Ping(t Target) {
	m.lock()
	defer m.mu.Unlock()
	if _, near := m.lan.addr(t.Key); near || !m.view.IsVoucher(t.Key) || !m.worthTrying(t.Addr) || m.onLink(t.Addr) {
		return
	}
	if p := m.peer(t.Key); p != nil {
		m.ping(p, route{addr: t.Addr}, probe{})
	}
}

// Answered reports whether a peer has answered a challenge so recently, directly and over UDP.
func (m *Mux) Answered(peer wire.Key, within time.Duration) bool {
	m.lock()
	defer m.mu.Unlock()
	p := m.find(peer)
	return p != nil && m.now-p.answeredUDP <= within
}
