package roam

import (
	"net/netip"
	"sync"

	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/wg"
)

// A phone would not notice for two minutes that a restart or a failover has lost its session. Its keepalives show only
// the index that this end chose. So that index names the phone, in a cipher, and a keepalive draws a call.

// phonebook finds phones by how their keys begin. Its zero value is ready.
type phonebook struct {
	mu sync.Mutex
	// phones is that of one roster.
	of     *roster.Roster
	phones map[wg.Prefix][]*roster.Member
}

func (b *phonebook) find(r *roster.Roster, prefix wg.Prefix) []*roster.Member {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.of != r {
		b.of, b.phones = r, map[wg.Prefix][]*roster.Member{}
		for _, m := range r.AllPhones() {
			b.phones[wg.Prefix(m.Tunnel[:])] = append(b.phones[wg.Prefix(m.Tunnel[:])], m)
		}
	}
	return b.phones[prefix]
}

// takeLost takes a keepalive on a session that this device lacks. An index that names no phone costs the same however many there are.
func (s *Server) takeLost(index uint32, from netip.AddrPort) {
	r, named := s.cfg.View().Roster, false
	for _, p := range s.allPeers() {
		for _, m := range s.phonebook.find(r, p.indexes.Prefix(index)) {
			named = true
			s.enqueue(func() { s.call(p, m, from) })
		}
	}
	if !named && s.lookups.Allow() {
		s.enqueue(func() { s.callByFormerIndex(index, from) })
	}
}

// callByFormerIndex is for the sessions of release 66a9f5b0, whose indexes must be compared with every phone's.
func (s *Server) callByFormerIndex(index uint32, from netip.AddrPort) {
	if !s.misses.allow(s.now(), from.Addr()) {
		return
	}
	phones, peers := s.cfg.View().Roster.AllPhones(), s.allPeers()
	for _, m := range phones {
		for _, p := range peers {
			if p.formerIndex(m.Tunnel, byte(index)) == index && s.call(p, m, from) {
				return
			}
		}
	}
	s.misses.charge(s.now(), from.Addr(), len(phones))
}

// call sends a phone an initiation, and reports whether the phone is welcome.
// An index can be replayed from any address, so each phone draws at most one in WireGuard's time for a retry.
func (s *Server) call(p *peer, m *roster.Member, at netip.AddrPort) (welcome bool) {
	if _, _, welcome = s.welcome(s.cfg.View(), m.Key); welcome {
		s.reply(at, s.initiate(p, m, at))
	}
	return welcome
}

func (s *Server) initiate(p *peer, m *roster.Member, at netip.AddrPort) (initiation []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.visits[visitor{p, m.Key}]; v != nil && s.now()-v.sessions[0].made < wg.RekeyTimeout {
		return nil
	}
	v := s.begin(p, m)
	v.calledAt = at
	v.calling, initiation = p.Initiate(m.Tunnel, v.sessions[0].index, s.cfg.Stamps.Next(), false)
	return v.jar.Sign(initiation)
}
