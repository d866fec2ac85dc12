// Package roam lets one configuration of the stock WireGuard app work on a clinic's Wi-Fi and anywhere else.
//
// The app never moves a peer that it was given an endpoint for. So the gateway's peer has none, and beside it are
// rendezvous peers, which do: the gateway on its LAN, and two hubs. Their keepalives show where the phone is.
// The gateway then calls the phone, and the app answers to wherever the call came from.
//
//	phone -- keepalives --> hub -- sightings --> gateway
//	phone <-- ciphertext --> hub <-- frames --> gateway
//
// Nothing here permits a packet. A hub that lies can only lose packets, or prompt a call.
package roam

import (
	"context"
	"crypto/ecdh"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"golang.zx2c4.com/wireguard/ratelimiter"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// Keepalive is how often a phone sends to each rendezvous peer.
const Keepalive = 15 * time.Second

// A Side is one of a device's two rendezvous peers.
type Side int

// Inside is on a gateway's LAN, and Outside at an address that anyone can reach.
const (
	Inside Side = iota
	Outside
)

// Key returns the public key of that peer of a device.
func (s Side) Key(device wire.TunnelKey) wire.TunnelKey { return wg.Aliases(device)[s] }

// A Sighting tells a gateway of one way to a phone.
type Sighting struct {
	// By is the device whose Outside peer has heard the phone, or zero for the gateway's Inside peer.
	By wire.Key
	// At is where to send. Through a hub, it holds the hub's key and the phone's mesh address.
	At packet.Remote
	// Source changes with the phone's own address or port.
	Source uint32
}

// Config is what New needs. No function may block.
type Config struct {
	*filter.Filter
	Send func(to packet.Remote, tos packet.TOS, packets ...[]byte)
	// Keys returns those that phones may know this device by. The list only grows.
	Keys      func() []*ecdh.PrivateKey
	HasPhones func() bool
	Stamps    *wg.Stamps
	// Leads is false while this device's phones are its partner's to carry.
	Leads func() bool
	// InTunnel reports whether an index is that of a tunnel's session.
	InTunnel func(index uint32) bool
	// Sighted reports whether the phone is on the LAN, so that the hub's word is not needed.
	Sighted func(phone *roster.Member, s Sighting) (home bool)
	// Query is lent an IP packet that a phone has sent to an Outside peer.
	Query func(phone wire.Key, packet []byte)
}

// A Server is a device's rendezvous peers, and its end of the relay between hubs and gateways.
type Server struct {
	cfg        Config
	start      time.Time
	handshakes chan func()
	// lookups limits the unknown indexes that are compared with every phone's, and shares the handshakes of one address under load.
	lookups   *rate.Limiter
	shares    ratelimiter.Ratelimiter
	misses    misses
	phonebook phonebook

	mu      sync.Mutex
	peers   []*peer
	visits  map[visitor]*visit
	byIndex map[uint32]*visit
	// byAddr and outside hold the visits of other gateways' phones, whose packets are relayed.
	byAddr  map[netip.AddrPort]*visit
	outside map[wire.Key]*visit
}

// New returns a Server that makes no session before Run.
func New(cfg Config) *Server {
	return &Server{
		cfg: cfg, start: time.Now(), handshakes: make(chan func(), maxHandshakes), lookups: rate.NewLimiter(maxLookups, maxLookups),
		visits: map[visitor]*visit{}, byIndex: map[uint32]*visit{}, byAddr: map[netip.AddrPort]*visit{}, outside: map[wire.Key]*visit{},
	}
}

// Run works on handshakes until ctx ends. It sleeps while no phone visits.
func (s *Server) Run(ctx context.Context) {
	s.shares.Init()
	defer s.shares.Close()
	for sweep := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case step := <-s.handshakes:
			if step(); sweep == nil {
				sweep = time.After(wg.RejectAfterTime)
			}
		case <-sweep:
			if sweep = nil; s.sweep() {
				sweep = time.After(wg.RejectAfterTime)
			}
		}
	}
}

func (s *Server) now() time.Duration { return time.Since(s.start) }

// Before returns a handler for the Mux that takes out what is for this package, and gives the rest to a tunnel's.
func (s *Server) Before(tunnel func(...packet.Run) (rest func())) func(...packet.Run) (rest func()) {
	return func(runs ...packet.Run) func() {
		if !slices.ContainsFunc(runs, s.concerns) {
			return tunnel(runs...)
		}
		var others []packet.Run
		for _, run := range runs {
			others = s.sift(others, run)
		}
		return tunnel(others...)
	}
}

// sift appends what is for the tunnel to others.
func (s *Server) sift(others []packet.Run, run packet.Run) []packet.Run {
	if !s.concerns(run) {
		return append(others, run)
	}
	for body := range run.Bodies() {
		one := packet.Run{Data: body, From: run.From, TOS: run.TOS}
		if isFrame(body) {
			one = s.takeFrame(one)
		} else if run.From.Addr.IsValid() && s.takeBare(one) {
			continue
		}
		if one.Segment = len(one.Data); one.Segment == 0 {
			continue
		}
		others = append(others, one)
	}
	return others
}

// concerns is all that a tunnel's data meets here.
func (s *Server) concerns(run packet.Run) bool {
	bare := run.From.Addr.IsValid()
	if v := s.cfg.View; bare && !s.cfg.HasPhones() && !v().IsVoucher(v().Self) {
		return false
	}
	for body := range run.Bodies() {
		if isFrame(body) || bare && (len(body) == wg.Overhead || wg.KindOf(body) != wg.Transport) {
			return true
		}
	}
	return bare && s.relayedFrom(run.From.Addr) != nil
}

// welcome finds a phone that may visit: at a gateway its own, and at a voucher any.
// own is true if this device carries the phone now. A voucher that stands aside relays its pair's phones as it does others.
func (s *Server) welcome(v *view.View, key wire.Key) (m *roster.Member, own, ok bool) {
	self, admitted := v.Member(v.Self)
	m, known := v.Member(key)
	if !admitted || !known || !m.Phone() || policy.Standing(v, s.cfg.Clock.Now(), m) != "" {
		return nil, false, false
	}
	own = m.Via == v.Roster.Principal(self).Key
	if v.IsVoucher(v.Self) {
		return m, own && s.cfg.Leads(), true
	}
	return m, own, own
}
