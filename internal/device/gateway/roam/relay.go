package roam

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A frame passes between a hub and a gateway. It begins as WireGuard's transport message does, so every queue on
// the way treats it as a tunnel's. Then come frameMark, a kind, a zero, the phone's mesh address, and a body.
const frameMark, frameHeader = 'P', 8

type frameKind byte

const (
	// A messageFrame holds a WireGuard message to or from the phone.
	messageFrame frameKind = iota
	// A sightingFrame holds Sighting.Source.
	sightingFrame
	// A homeFrame asks for no more sightings, until the phone moves or renews its session with the hub.
	homeFrame
)

func isFrame(b []byte) bool { return len(b) >= frameHeader && b[1] == frameMark }

func frame(kind frameKind, phone netip.Addr, body []byte) []byte {
	return slices.Concat([]byte{byte(wg.Transport), frameMark, byte(kind), 0}, phone.AsSlice(), body)
}

func sourceOf(at netip.AddrPort) uint32 { return crc32.ChecksumIEEE(at.AppendTo(nil)) }

// Relayed reports whether a Remote is a phone behind a hub.
func Relayed(r packet.Remote) bool { return r.Addr.IsValid() && r.Key != wire.Key{} }

// SendTunnel is the Mux's, and also takes a phone that is Relayed.
func (s *Server) SendTunnel(to packet.Remote, tos packet.TOS, messages ...[]byte) {
	if Relayed(to) {
		messages = slices.Clone(messages)
		for i, message := range messages {
			messages[i] = frame(messageFrame, to.Addr.Addr(), message)
		}
		to.Addr = netip.AddrPort{}
	}
	s.cfg.Send(to, tos, messages...)
}

// carriers returns a phone's gateway and its standby, if they are other members.
func carriers(v *view.View, phone *roster.Member) []wire.Key {
	keys := []wire.Key{phone.Via}
	if standby, ok := v.Roster.Standby(phone.Via); ok {
		keys = append(keys, standby.Key)
	}
	return lists.Filter(keys, func(key wire.Key) bool { return v.Known(key) && key != v.Self })
}

func (s *Server) relayedFrom(at netip.AddrPort) *visit {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.present(s.byAddr[at])
}

func (s *Server) report(phone *roster.Member, source uint32) {
	for _, key := range carriers(s.cfg.View(), phone) {
		s.cfg.Send(packet.Remote{Key: key}, 0, frame(sightingFrame, phone.Addr, binary.BigEndian.AppendUint32(nil, source)))
	}
}

// relayUp passes a message to the gateway of the phone that has proved its source, and reports whether there is one.
// Of a pair, data goes to the member that last sent to the phone. A handshake goes to both, and the leader answers.
func (s *Server) relayUp(one packet.Run) bool {
	visit, v := s.relayedFrom(one.From.Addr), s.cfg.View()
	if visit == nil {
		return false
	}
	phone, own, ok := s.welcome(v, visit.phone)
	if !ok || own {
		return false
	}
	to := carriers(v, phone)
	s.mu.Lock()
	if wg.KindOf(one.Data) == wg.Transport && slices.Contains(to, visit.carrier) {
		to = append(to[:0], visit.carrier)
	}
	s.mu.Unlock()
	for _, key := range to {
		s.cfg.Send(packet.Remote{Key: key}, one.TOS, frame(messageFrame, phone.Addr, one.Data))
	}
	return true
}

// takeFrame returns the message in it that is for this device's tunnel, if any.
func (s *Server) takeFrame(one packet.Run) (inner packet.Run) {
	v, from, kind, body := s.cfg.View(), one.From.Key, frameKind(one.Data[2]), one.Data[frameHeader:]
	named, ok := v.Roster.ByAddr(netip.AddrFrom4([4]byte(one.Data[4:])))
	if !ok {
		return inner
	}
	phone, own, ok := s.welcome(v, named.Key)
	at := packet.Remote{Key: from, Addr: netip.AddrPortFrom(named.Addr, 0)}
	switch {
	case !ok:
	case !own && slices.Contains(carriers(v, phone), from):
		s.relayDown(phone, kind, one)
	case !own || !v.IsVoucher(from) || !s.cfg.Leads():
	case kind == messageFrame:
		return packet.Run{Data: body, From: at, TOS: one.TOS}
	case kind == sightingFrame && len(body) == 4:
		if s.cfg.Sighted(phone, Sighting{By: from, At: at, Source: binary.BigEndian.Uint32(body)}) {
			s.cfg.Send(packet.Remote{Key: from}, 0, frame(homeFrame, phone.Addr, nil))
		}
	}
	return inner
}

// relayDown takes a frame from one of a phone's carriers.
func (s *Server) relayDown(phone *roster.Member, kind frameKind, one packet.Run) {
	var at netip.AddrPort
	message := one.Data[frameHeader:]
	s.mu.Lock()
	if v := s.present(s.outside[phone.Key]); v != nil {
		at, v.carrier, v.home = v.at, one.From.Key, kind == homeFrame
	}
	s.mu.Unlock()
	if at.IsValid() && kind == messageFrame && wg.KindOf(message) != wg.Malformed {
		s.cfg.Send(packet.Remote{Addr: at}, one.TOS, message)
	}
}
