package roam

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

const (
	// With loadedAt handshakes waiting, a sender must show that it receives at its address.
	maxHandshakes, loadedAt = 256, 32
	maxLookups              = 50
	// keptSessions has room for the one in use, the one before, and one that the phone has yet to use.
	keptSessions = 3
	indexPurpose = "qmesh/rendezvous-index/1"
)

// A peer is a rendezvous peer of this device.
type peer struct {
	*wg.Identity
	side Side
}

func (p *peer) index(phone wire.TunnelKey, salt byte) uint32 {
	return p.PhoneIndex(indexPurpose+string(rune(p.side)), phone, salt)
}

type visitor struct {
	*peer
	phone wire.Key
}

// A visit is what passes between one phone and one rendezvous peer. The phone renews the sessions, so it needs no timer.
type visit struct {
	visitor
	jar wg.Jar
	// sessions is newest first. The first has no keys while calling awaits its response.
	sessions []session
	calling  *wg.Initiator
	theirs   wg.Stamp
	// current is the session on which the phone was last heard, at an address.
	current session
	at      netip.AddrPort
	heard   time.Duration
	// carrier is the gateway or standby that last sent to the phone. home is set once that has asked for no more sightings.
	carrier wire.Key
	home    bool
}

type session struct {
	*wg.Session
	index uint32
	made  time.Duration
}

// A handshake is a message that awaits the worker. It has no peer if it is a keepalive on an unknown session.
type handshake struct {
	*peer
	message []byte
	from    netip.AddrPort
}

func (s *Server) allPeers() []*peer {
	keys := s.cfg.Keys()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys[min(len(keys), len(s.peers)/2):] {
		for _, side := range []Side{Inside, Outside} {
			s.peers = append(s.peers, &peer{wg.NewAlias(key, side.Key(wire.TunnelKeyOf(key))), side})
		}
	}
	return s.peers
}

// takeBare reports whether a message that came from no daemon was for a rendezvous peer, or for another gateway.
func (s *Server) takeBare(one packet.Run) bool {
	message, from := one.Data, one.From.Addr
	switch wg.KindOf(message) {
	case wg.Malformed:
		return false
	case wg.Initiation, wg.Response:
		for _, p := range s.allPeers() {
			if p.Addressed(message) {
				s.enqueue(p, message, from)
				return true
			}
		}
	case wg.Transport:
		if s.hear(message, from) {
			return true
		}
		if len(message) == wg.Overhead && !s.cfg.InTunnel(wg.Receiver(message)) && s.relayedFrom(from) == nil && s.lookups.Allow() {
			s.enqueue(nil, message, from)
		}
	case wg.CookieReply:
	}
	return s.relayUp(one)
}

func (s *Server) enqueue(p *peer, message []byte, from netip.AddrPort) {
	select {
	case s.handshakes <- handshake{p, bytes.Clone(message), from}:
	default: // the phone tries again
	}
}

func (s *Server) shake(h handshake) {
	var reply []byte
	loaded := h.peer != nil && len(s.handshakes) >= loadedAt
	if loaded {
		source, _ := h.from.MarshalBinary() // never fails
		reply = h.Challenge(h.message, source)
	}
	switch {
	case reply != nil, loaded && !s.shares.Allow(h.from.Addr()):
	case h.peer == nil:
		reply = s.callLost(wg.Receiver(h.message), h.from.Addr())
	case wg.KindOf(h.message) == wg.Initiation:
		reply = s.respond(h)
	default:
		reply = s.finish(h)
	}
	if reply != nil {
		s.cfg.Send(packet.Remote{Addr: h.from}, 0, reply)
	}
}

// begin gives a phone's visit a new session that has no keys yet. It needs mu.
func (s *Server) begin(p *peer, m *roster.Member) *visit {
	v := s.visits[visitor{p, m.Key}]
	if v == nil {
		v = &visit{visitor: visitor{p, m.Key}}
		v.jar.Init(m.Tunnel)
		s.visits[v.visitor] = v
	}
	if len(v.sessions) == keptSessions {
		delete(s.byIndex, v.sessions[keptSessions-1].index)
		v.sessions = v.sessions[:keptSessions-1]
	}
	next := session{made: s.now()}
	for next.index == 0 || s.byIndex[next.index] != nil {
		next.index = p.index(m.Tunnel, byte(rand.Uint32()))
	}
	s.byIndex[next.index], v.sessions, v.calling = v, slices.Insert(v.sessions, 0, next), nil
	return v
}

func (s *Server) respond(h handshake) (response []byte) {
	r, ok := h.Read(h.message)
	if !ok {
		return nil
	}
	view := s.cfg.View()
	m, ok := view.Roster.ByTunnel(r.Peer)
	if ok {
		_, _, ok = s.welcome(view, m.Key)
	}
	if !ok {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.visits[visitor{h.peer, m.Key}]; v != nil && !r.Stamp.After(v.theirs) {
		return nil
	}
	v := s.begin(h.peer, m)
	v.theirs = r.Stamp
	v.sessions[0].Session, response = r.Respond(v.sessions[0].index, [32]byte{}, false)
	return v.jar.Sign(response)
}

// callLost returns an initiation for the phone whose session a restart or a failover has lost, which it would not notice for two minutes.
// An index can be replayed from any address, so each phone draws at most one in WireGuard's time for a retry.
func (s *Server) callLost(index uint32, from netip.Addr) []byte {
	if !s.misses.allow(s.now(), from) {
		return nil
	}
	view, peers := s.cfg.View(), s.allPeers()
	for _, m := range view.Roster.AllPhones() {
		for _, p := range peers {
			if p.index(m.Tunnel, byte(index)) != index {
				continue
			}
			if _, _, ok := s.welcome(view, m.Key); ok {
				return s.call(p, m)
			}
		}
	}
	s.misses.charge(s.now(), from, len(view.Roster.AllPhones()))
	return nil
}

func (s *Server) call(p *peer, m *roster.Member) (initiation []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.visits[visitor{p, m.Key}]; v != nil && s.now()-v.sessions[0].made < wg.RekeyTimeout {
		return nil
	}
	v := s.begin(p, m)
	v.calling, initiation = p.Initiate(m.Tunnel, v.sessions[0].index, s.cfg.Stamps.Next(), false)
	return v.jar.Sign(initiation)
}

// finish returns the keepalive that lets the phone use the session.
func (s *Server) finish(h handshake) []byte {
	s.mu.Lock()
	v, made, ok := s.byIndex[wg.Receiver(h.message)], session{}, false
	if v != nil && v.calling != nil {
		if v.sessions[0].Session, ok = v.calling.Finish(h.message, [32]byte{}); ok {
			v.calling, made = nil, v.sessions[0]
		}
	}
	s.mu.Unlock()
	if !ok {
		return nil
	}
	s.sight(v, made, h.from)
	return made.seal(nil)
}

func (s session) seal(ip []byte) []byte {
	message := [][]byte{append(make([]byte, wg.HeaderSize, wg.Room(len(ip), MTU)), ip...)}
	s.Seal(message, MTU)
	return message[0]
}

// MTU is that of a phone's tunnel.
const MTU = 1280

// hear reports whether a transport message was on a rendezvous peer's session.
func (s *Server) hear(message []byte, from netip.AddrPort) bool {
	s.mu.Lock()
	v, on := s.byIndex[wg.Receiver(message)], session{}
	if v != nil {
		on = v.sessions[slices.IndexFunc(v.sessions, func(s session) bool { return s.index == wg.Receiver(message) })]
	}
	s.mu.Unlock()
	if on.Session == nil || s.now()-on.made >= wg.RejectAfterTime {
		return false
	}
	opened, ok := on.Open(make([]byte, len(message)), message)
	if ok && len(on.Fresh([][]byte{opened})) > 0 && s.sight(v, on, from) && len(opened) > wg.HeaderSize {
		s.cfg.Query(v.phone, opened[wg.HeaderSize:])
	}
	return ok
}

// sight follows a message that only the phone can have made, and that is no replay. It reports whether the phone is welcome.
func (s *Server) sight(v *visit, on session, at netip.AddrPort) bool {
	m, own, ok := s.welcome(s.cfg.View(), v.phone)
	if !ok || !own && v.side == Inside {
		return false
	}
	_, paired := s.cfg.View().Roster.Standby(m.Via)
	s.mu.Lock()
	if s.byAddr[v.at] == v {
		delete(s.byAddr, v.at)
	}
	home := v.home && v.at == at && v.current == on
	v.home, v.at, v.current, v.heard = home, at, on, s.now()
	if !own || paired && v.side == Outside { // the lead may move before the next keepalive
		s.byAddr[at], s.outside[v.phone] = v, v
	}
	s.mu.Unlock()
	switch sighting := (Sighting{At: packet.Remote{Addr: at}, Source: sourceOf(at)}); {
	case !own && !home:
		s.report(m, sighting.Source)
	case own && s.cfg.Leads():
		if v.side == Outside {
			sighting.By = s.cfg.View().Self
		}
		s.cfg.Sighted(m, sighting)
	}
	return true
}

// Answer sends an IP packet to another gateway's phone, from this device's Outside peer.
func (s *Server) Answer(phone wire.Key, ip []byte) {
	if _, _, ok := s.welcome(s.cfg.View(), phone); !ok {
		return
	}
	s.mu.Lock()
	var on session
	var at netip.AddrPort
	if v := s.present(s.outside[phone]); v != nil {
		on, at = v.current, v.at
	}
	s.mu.Unlock()
	if at.IsValid() {
		s.cfg.Send(packet.Remote{Addr: at}, 0, on.seal(ip))
	}
}

// present returns a visit, which may be nil, unless its phone has missed three keepalives. It needs mu.
func (s *Server) present(v *visit) *visit {
	if v == nil || s.now()-v.heard > 4*Keepalive {
		return nil
	}
	return v
}

// sweep forgets the visits whose sessions have all run out, and reports whether any is left.
func (s *Server) sweep() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	over := func(v *visit) bool { return now-v.sessions[0].made >= wg.RejectAfterTime }
	deleteValues(s.visits, over)
	deleteValues(s.byIndex, over)
	deleteValues(s.byAddr, over)
	deleteValues(s.outside, over)
	return len(s.visits) > 0
}

func deleteValues[K comparable](m map[K]*visit, over func(*visit) bool) {
	maps.DeleteFunc(m, func(_ K, v *visit) bool { return over(v) })
}
