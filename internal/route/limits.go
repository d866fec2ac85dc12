package route

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// Searches share budgets, counted in probes. An answer refunds what its search spent, as an acknowledgement
// opens TCP's window. So a thousand live peers are found in seconds, and a thousand dead ones cannot fill
// a clinic's uplink. Housekeeping for peers that are down has a far slower budget of its own: it fails for
// days on end in a clinic that is cut off, on every device at once.
const (
	fastPerSecond, slowPerSecond, budgetBurst = 20, 1, 100
	// reserve is kept from searches that have long been failing, for those that are new.
	reserve = 30
)

// limits bounds the work that searches and strangers cause.
type limits struct {
	fast, slow, newcomers *rate.Limiter
	seed                  uint64
	// sources is shared by hosts that hash alike, so that forging them costs no memory.
	sources [256]*rate.Limiter
	// asked is when a source, hashed likewise, was last asked who it is.
	asked [256]time.Duration
}

func newLimits(seed uint64) limits {
	l := limits{seed: seed, newcomers: rate.NewLimiter(1000, 2000)}
	l.refill()
	return l
}

func (l *limits) refill() {
	l.fast, l.slow = rate.NewLimiter(fastPerSecond, budgetBurst), rate.NewLimiter(slowPerSecond, budgetBurst/2)
}

func (n *Node) clock() time.Time { return time.Unix(0, int64(n.now)) }

// budgetFor returns the budget that pays for reaching p. All of a voucher's work is pressing.
func (n *Node) budgetFor(p *peer) *rate.Limiter {
	failing := p.State == timing.Down || n.uplink.down
	if failing && !n.needOf(p).pressing && !n.view.IsVoucher(n.cfg.Key) {
		return n.limits.slow
	}
	return n.limits.fast
}

// affords reports whether p's search may take a round, and otherwise arranges to wake when it could.
// Links never wait, since orders travel on them, and nor does a first round that is a probe or two.
func (n *Node) affords(p *peer) bool {
	s, b := p.search, n.budgetFor(p)
	cheap := n.likely(p) || n.site.Near(p.key) || n.dir.Open(p.key) || !n.dir.Located(p.key)
	lack := 1 - b.TokensAt(n.clock())
	if s.rounds >= earlyRounds {
		lack += float64(b.Burst()) * reserve / budgetBurst
	}
	if lack <= 0 || n.standing(p) || cheap && s.rounds == 0 && p.State != timing.Down {
		return true
	}
	n.wake(n.now + min(max(time.Duration(lack/float64(b.Limit())*float64(time.Second)), timing.Who), time.Second))
	return false
}

// charge has p's budget pay for the probes that f sends. It can fall a little into debt.
func (n *Node) charge(p *peer, f func()) {
	b, before := n.budgetFor(p), n.stats.Probes
	f()
	cost := min(int(n.stats.Probes-before), int(b.TokensAt(n.clock()))+reserve, reserve)
	if cost > 0 && !n.site.Near(p.key) {
		b.ReserveN(n.clock(), cost)
		p.spent += cost
	}
}

// refund repays what it has cost to reach p.
func (n *Node) refund(p *peer) {
	if p.spent > 0 {
		n.budgetFor(p).AllowN(n.clock(), -min(p.spent, reserve))
		p.spent = 0
		if len(n.busy) > 1 {
			n.wake(n.now + timing.Grain)
		}
	}
}

// allow takes a token, or counts a drop.
func (n *Node) allow(l *rate.Limiter) bool {
	ok := l.AllowN(n.clock(), 1)
	if !ok {
		n.drop(wire.ErrRateLimited)
	}
	return ok
}

// slot hashes a path and a number.
func (l *limits) slot(r path, number uint64) uint8 {
	ip := r.Addr.Addr().As16()
	if r.relay != nil {
		ip = [16]byte(r.relay.key[:])
	}
	hash := rand.NewPCG(l.seed, binary.BigEndian.Uint64(ip[:])^number).Uint64()
	return uint8(rand.NewPCG(hash, binary.BigEndian.Uint64(ip[8:])).Uint64())
}

// allowSource charges a packet that proves nothing about its sender to where it came from.
// One host's ports count together, except on loopback, where each is a device.
func (n *Node) allowSource(r path) bool {
	var port uint64
	if r.Addr.Addr().IsLoopback() {
		port = uint64(r.Addr.Port())
	}
	slot := &n.limits.sources[n.limits.slot(r, port)]
	if *slot == nil {
		*slot = rate.NewLimiter(200, 500)
	}
	return n.allow(*slot)
}

// Admit reports whether there is time for costly work on behalf of a hop that has proved nothing:
// a TLS handshake, or with newcomer the key exchange with a stranger.
func (n *Node) Admit(now time.Duration, from Hop, newcomer bool) bool {
	n.begin(now)
	return n.allowSource(path{Hop: from}) && (!newcomer || n.allow(n.limits.newcomers))
}

// mayAskWho keeps a stream from an unknown source from drawing a question for each packet.
func (n *Node) mayAskWho(from origin) bool {
	slot := &n.limits.asked[n.limits.slot(from.path, uint64(from.path.Addr.Port())^uint64(packet.IDOf(from.claimed)))]
	if n.now-*slot < timing.Who {
		return false
	}
	*slot = n.now
	return true
}

// admit reports whether to take a packet from p. A device that is waiting or far
// behind knows nobody, so the strangers that it turned to are not limited.
func (n *Node) admit(p *peer) bool {
	switch {
	case n.view.Known(p.key):
		return true
	case n.view.IsBarred(p.key):
		n.drop(wire.ErrBarred)
		return false
	case p.invited || !n.view.Known(n.cfg.Key):
		return true
	case p.allowance == nil:
		p.allowance = rate.NewLimiter(200, 2000)
	}
	return n.allow(p.allowance)
}
