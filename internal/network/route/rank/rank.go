// Package rank says which of two paths to a peer is the better. That goes by their kinds, and by what has been held against them.
package rank

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

// The costs of paths. Each further relay adds one.
const (
	LAN = iota
	// IPv6 has both ends of a pair that could use either family choose the same one. It is only for an address that the peer has signed.
	IPv6
	Direct
	TCP
	Relay
	// A path is Beaten if a survey found it clearly worse, and Avoided or Shunned if it withheld data.
	Beaten  = 9
	Avoided = 10
	Shunned = 20
	none    = 100
)

// MaxAvoided covers M-1 lying hubs at the default M, and one more.
const MaxAvoided = 3

// A Ranking holds what is known against each peer's paths.
type Ranking struct {
	ev    *event.Context
	peers *peers.Table

	faults *column.Column[faults]
	priors *column.Column[prior]
}

type faults struct {
	// avoid names the relayed paths that passed probes and withheld the rest, the latest last.
	avoid  []packet.ID
	beaten []peers.Path
	// shun makes UDP straight to the peer the last resort, until its At. Each lasts twice
	// as long as the one before, since to try again may cost the tunnel its packets.
	shun timing.Backoff
	// shunned is what the peer last said of its own. Its packets may be those that are lost.
	shunned bool
}

// A prior was the path until another answered a challenge that was made at some time.
type prior struct {
	peers.Path
	at time.Duration
}

// New returns a Ranking that holds nothing against any path.
func New(ev *event.Context, table *peers.Table) *Ranking {
	return &Ranking{ev: ev, peers: table, faults: column.New(&table.Slots, faults{}), priors: column.New(&table.Slots, prior{})}
}

// Cost ranks a path to a peer.
func (k *Ranking) Cost(p *peers.Peer, r peers.Path) int {
	switch {
	case r.UDP() && k.Shuns(p):
		return Shunned
	case k.IsBeaten(p, r):
		return max(Beaten, k.UsualCost(p, r))
	}
	return k.UsualCost(p, r)
}

// UsualCost leaves out that it is beaten or shunned.
func (k *Ranking) UsualCost(p *peers.Peer, r peers.Path) int {
	switch {
	case k.peers.OnLAN(r):
		return LAN
	case r.UDP() && k.isSignedIPv6(p, r.Addr):
		return IPv6
	case r.UDP():
		return Direct
	case r.Direct():
		return TCP
	case r.None():
		return none
	}
	if i := slices.Index(k.Avoided(p), r.Name()); i >= 0 {
		return Avoided + i // so that if all have been blamed, they take turns
	}
	return TCP + len(r.Through())
}

func (k *Ranking) isSignedIPv6(p *peers.Peer, addr netip.AddrPort) bool {
	l := k.ev.Dir.Location(p.Key)
	return addr.Addr().Is6() && l != nil && slices.Contains(l.Addrs, addr)
}

// Wins reports whether an answer by r, to a challenge made at some time, makes r the path or confirms it. The newest answer wins, and of those to
// one round the cheapest. But whoever carries challenges faster than the network does holds the path only until the old one answers.
func (k *Ranking) Wins(p *peers.Peer, r peers.Path, at time.Duration) bool {
	last, another := k.priors.Read(p.Slot), r != p.Path
	gain, contested := k.Cost(p, p.Path)-k.Cost(p, r), !last.None() && k.ev.Within(timing.MaxTimeout, last.at)
	switch reclaims := contested && r == last.Path && at >= last.at; {
	case gain == 0 && another && k.lags(p, r, at):
		return false
	case reclaims && gain >= 0:
		k.Settle(p)
	case at < p.Confirmed, at == p.Confirmed && another && gain <= 0:
		return false
	case !another, contested:
	case p.Path.None():
		k.Settle(p)
	default:
		*k.priors.Edit(p.Slot) = prior{p.Path, at}
	}
	return true
}

// Settle keeps a peer's last path from winning its place back.
func (k *Ranking) Settle(p *peers.Peer) { k.priors.Reset(p.Slot) }

// lags reports whether an answer by other relays, to a challenge made at some time, was much slower than one that the peer's own have just given.
func (k *Ranking) lags(p *peers.Peer, r peers.Path, at time.Duration) bool {
	took := k.ev.Now - at
	return r.Relayed() && p.Path.Relayed() && took > max(at-p.Confirmed, timing.RTT(p.Took).Timeout())
}

// Avoided names the relayed paths that have withheld a peer's data.
func (k *Ranking) Avoided(p *peers.Peer) []packet.ID { return k.faults.Read(p.Slot).avoid }

// Avoid adds the path in use to those.
func (k *Ranking) Avoid(p *peers.Peer) {
	f := k.faults.Edit(p.Slot)
	others := slices.DeleteFunc(slices.Clone(f.avoid), func(name packet.ID) bool { return name == p.Path.Name() })
	f.avoid = append(others[max(0, len(others)-MaxAvoided+1):], p.Path.Name())
}

// TakeAvoided takes the peer's own list, if it gives one.
func (k *Ranking) TakeAvoided(p *peers.Peer, names []packet.ID) {
	if len(names) > 0 && len(names) <= MaxAvoided {
		k.faults.Edit(p.Slot).avoid = names
	}
}

// Shuns reports whether either end has found that UDP straight to the other withholds data.
func (k *Ranking) Shuns(p *peers.Peer) bool { return k.faults.Read(p.Slot).shunned || k.ShunsHere(p) }

// ShunsHere reports whether this end has.
func (k *Ranking) ShunsHere(p *peers.Peer) bool { return k.ev.Now < k.faults.Read(p.Slot).shun.At }

// Shun says that it has.
func (k *Ranking) Shun(p *peers.Peer) {
	k.faults.Edit(p.Slot).shun.Take(k.ev.Now, timing.Linger, timing.MemberIdle)
}

// Acquit ends that.
func (k *Ranking) Acquit(p *peers.Peer) { k.faults.Edit(p.Slot).shun.At = k.ev.Now }

// TakeShun notes whether the other end has.
func (k *Ranking) TakeShun(p *peers.Peer, shunned bool) {
	if shunned != k.faults.Read(p.Slot).shunned {
		k.faults.Edit(p.Slot).shunned = shunned
	}
}

// Beaten lists the paths that a survey found clearly worse.
func (k *Ranking) Beaten(p *peers.Peer) []peers.Path { return k.faults.Read(p.Slot).beaten }

// IsBeaten reports whether a path is one of them.
func (k *Ranking) IsBeaten(p *peers.Peer, r peers.Path) bool { return slices.Contains(k.Beaten(p), r) }

// SetBeaten replaces the list.
func (k *Ranking) SetBeaten(p *peers.Peer, paths []peers.Path) { k.faults.Edit(p.Slot).beaten = paths }

// Moved forgets what this device found of a peer's paths from its last address. The firewall may have been left behind.
func (k *Ranking) Moved(p *peers.Peer) {
	if f := k.faults.Find(p.Slot); f != nil {
		f.shun, f.beaten = timing.Backoff{}, nil
	}
}
