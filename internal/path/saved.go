package path

import (
	"slices"
	"time"

	"qmesh/internal/wire"
)

// saved is the cache that survives a restart.
type saved struct {
	Version int      `cbor:"1,keyasint"`
	Seq     uint64   `cbor:"2,keyasint"`
	Records []record `cbor:"3,keyasint,omitempty"`
}

const (
	savedVersion = 1
	saveAtMost   = 30 * time.Second
	// maxSavedVouchers bounds what a device that is no voucher writes.
	maxSavedVouchers = 32
)

type saving struct {
	dirty, running bool
	pace           backoff
}

// restore loads the invitation's hints and the cache.
func (m *Mux) restore() {
	for _, h := range m.config.Hints {
		if p := m.peer(h.Key); p != nil && len(h.Addrs) > 0 && CheckAddrs(h.Addrs) == nil {
			p.hints, p.open = slices.Clone(h.Addrs), true
			m.self.hinted = appendNew(m.self.hinted, p)
		}
	}
	data := m.config.Saved
	if m.config.Saved = nil; len(data) == 0 {
		return
	}
	s, err := wire.Decode[saved](data)
	if err != nil || s.Version != savedVersion {
		m.config.Logger.Warn("the cache of peers' addresses is unreadable, so they will be looked up again", "version", s.Version, "error", err)
		return
	}
	m.self.seq = s.Seq
	for _, r := range s.Records {
		if p := m.peer(r.Key); p != nil {
			m.setRecord(p, &r)
		}
	}
}

// snapshot encodes the cache, or returns nil if there is nothing new to save. A
// voucher keeps all that it holds, since it is those devices' anchor.
func (m *Mux) snapshot() []byte {
	if !m.saving.dirty || m.config.Save == nil {
		return nil
	}
	m.saving.dirty = false
	s := saved{Version: savedVersion, Seq: m.self.seq}
	keep := func(p *peer) {
		if p != nil && p.record != nil && !m.view.IsBarred(p.key) {
			s.Records = append(s.Records, *p.record)
		}
	}
	if m.self.voucher || len(m.self.anchors) == 0 {
		for _, p := range m.peers {
			keep(p)
		}
		return wire.Encode(s)
	}
	for i, key := range m.self.anchors {
		if p := m.find(key); len(s.Records) < maxSavedVouchers && p != nil && (i < stocked || p.open) {
			keep(p)
		}
	}
	return wire.Encode(s)
}

func (m *Mux) save() {
	s := &m.saving
	if !s.dirty || s.running || !s.pace.take(m.now, time.Second, saveAtMost) {
		return
	}
	if data := m.snapshot(); data != nil {
		s.running = true
		m.spawn(func() {
			m.config.Save(data)
			m.mu.Lock()
			defer m.mu.Unlock()
			s.running = false
		})
	}
}

// Hints returns addresses for up to limit vouchers, this device included if it is one,
// for an invitation. Those that anyone can reach come first.
func (m *Mux) Hints(limit int) []Hint {
	m.lock()
	defer m.mu.Unlock()
	var open, closed []Hint
	for _, key := range append([]wire.Key{m.key}, m.view.Roster.Anchors(m.key)...) {
		var l location
		switch p := m.find(key); {
		case !m.view.IsVoucher(key):
		case key == m.key:
			l = location{Open: m.isOpen(), Advertised: m.config.Advertise, Addrs: m.localAddrs()}
		case p != nil && p.record != nil:
			l = p.record.location
		case p != nil:
			l = location{Open: true, Advertised: p.hints}
		}
		h := Hint{Key: key, Addrs: l.Advertised}
		if len(h.Addrs) == 0 {
			for _, addr := range l.Addrs[:min(len(l.Addrs), 2)] {
				h.Addrs = append(h.Addrs, addr.String())
			}
		}
		switch {
		case len(h.Addrs) == 0:
		case l.Open:
			open = append(open, h)
		default:
			closed = append(closed, h)
		}
	}
	all := append(open, closed...)
	return all[:min(len(all), limit)]
}
