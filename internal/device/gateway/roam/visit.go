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
	maxHandshakes, loadedAt = 1024, 32
	maxLookups              = 50
	// keptSessions has room for the one in use, the one before, and one that the phone has yet to use.
	keptSessions = 3
	indexPurpose = "qmesh/rendezvous-index/1"
)

// A peer is a rendezvous peer of this device.
type peer struct {
	*wg.Identity
	side    Side
	indexes wg.IndexCipher
}

func (p *peer) formerIndex(phone wire.TunnelKey, salt byte) uint32 {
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
	calledAt netip.AddrPort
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

// A handshake is a message that awaits the worker.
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
			id := wg.NewAlias(key, side.Key(wire.TunnelKeyOf(key)))
			s.peers = append(s.peers, &peer{id, side, id.IndexCipher()})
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
				h := handshake{p, bytes.Clone(message), from}
				s.enqueue(func() { s.shake(h) })
				return true
			}
		}
	case wg.Transport:
		if s.hear(message, from) {
			return true
		}
		if len(message) == wg.Overhead && !s.cfg.InTunnel(wg.Receiver(message)) && s.relayedFrom(from) == nil {
			s.takeLost(wg.Receiver(message), from)
		}
	case wg.CookieReply:
	}
	return s.relayUp(one)
}

// enqueue has the worker do a step of a handshake.
func (s *Server) enqueue(step func()) {
	select {
	case s.handshakes <- step:
	default: // the phone tries again
	}
}

func (s *Server) shake(h handshake) {
	switch {
	case wg.KindOf(h.message) == wg.Response && s.calledAt(h): // the app would not repeat it for a cookie
		s.reply(h.from, s.finish(h))
	case len(s.handshakes) >= loadedAt && !s.provesAddress(h):
	case wg.KindOf(h.message) == wg.Initiation:
		s.reply(h.from, s.respond(h))
	default:
		s.reply(h.from, s.finish(h))
	}
}

// calledAt reports whether a response is the first to come from where its call went. That shows as much as a cookie.
func (s *Server) calledAt(h handshake) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := s.byIndex[wg.Receiver(h.message)]
	if v == nil || v.calledAt != h.from {
		return false
	}
	v.calledAt = netip.AddrPort{}
	return true
}

// provesAddress sends a cookie to a sender that lacks one. With one, each address gets a share of the handshakes.
func (s *Server) provesAddress(h handshake) bool {
	source, _ := h.from.MarshalBinary() // never fails
	cookie := h.Challenge(h.message, source)
	s.reply(h.from, cookie)
	return cookie == nil && s.shares.Allow(h.from.Addr())
}

// reply sends a message, if there is one.
func (s *Server) reply(to netip.AddrPort, message []byte) {
	if message != nil {
		s.cfg.Send(packet.Remote{Addr: to}, 0, message)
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
		next.index = p.indexes.Index(m.Tunnel, byte(rand.Uint32()))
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
