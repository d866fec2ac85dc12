package path

import (
	"slices"

	"qmesh/internal/wire"
)

// A Reach says whether a voucher can be reached from anywhere. Its own word is taken for it.
type Reach int8

// The reaches, in order of preference.
const (
	Reachable Reach = iota - 1
	UnknownReach
	BehindNAT
)

// Reaches returns what is known of the vouchers and of this device. It returns nil until another
// voucher has turned out to be behind NAT: until then there is no reason to prefer those heard of first.
func (m *Mux) Reaches() map[wire.Key]Reach {
	m.lock()
	defer m.mu.Unlock()
	if !m.directory.mixed {
		return nil
	}
	all := map[wire.Key]Reach{}
	if !m.self.open {
		all[m.key] = BehindNAT
	}
	for _, key := range m.view.Roster.Authority().Vouchers {
		switch p := m.find(key); {
		case p == nil:
		case p.open:
			all[key] = Reachable
		case p.record != nil:
			all[key] = BehindNAT
		}
	}
	return all
}

// setRecord stores p's record, and notes what it shows of a voucher's reach.
func (m *Mux) setRecord(p *peer, r *record) {
	p.record, p.open = r, r.Open
	if !r.Open && !m.directory.mixed && m.view.IsVoucher(p.key) {
		m.directory.mixed = true
		m.notify()
	}
}

// reviewReach follows a change of vouchers.
func (m *Mux) reviewReach() {
	m.directory.mixed = slices.ContainsFunc(m.self.anchors, func(key wire.Key) bool {
		p := m.find(key)
		return p != nil && p.record != nil && !p.record.Open
	})
}
