package tunnel

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/policy"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

const (
	queuedControl = 1024
	// idleAfter is long enough for both ends' sessions to have expired.
	idleAfter = device.RejectAfterTime + 20*time.Second
	// giveUpAfter is how long a packet waits for a session, and so how long a peer
	// that never answers outlasts the last packet for it.
	giveUpAfter = 30 * time.Second
	// maxUnanswered bounds the peers that WireGuard holds, at 25 KiB each, before they
	// have answered. Any others are asked to start the handshake themselves.
	maxUnanswered = 16
	// maxInvited is the higher bound for peers that have asked, and so are up. Past it they
	// ask again later, so that a starved CPU finishes handshakes rather than restart them.
	maxInvited = 128
	sweepEvery = 5 * time.Second
	// tidyAfter keeps housekeeping off the CPU while a removal order spreads.
	tidyAfter = 100 * time.Millisecond
)

// control is the only goroutine that configures WireGuard.
func (t *Tunnel) control() {
	var layout *policy.Layout
	var sweep, tidy <-chan time.Time
	for {
		select {
		case <-t.ctx.Done():
			for _, p := range t.peers.all() {
				p.stopAsking()
			}
			return
		case l := <-t.replies:
			t.read(l)
		case l := <-t.initiations:
			t.read(l)
		case l := <-t.checks:
			t.read(l)
		case p := <-t.wanted:
			t.connect(p)
		case p := <-t.keepalives:
			p.wg.SendKeepalive()
		case <-t.changed:
			t.term.follow(t.cfg.View(), t.cfg.Clock.Now())
			if next := t.policy.Layout(t.cfg.View()); next != layout {
				layout = next
				t.rearrange(layout)
			}
			if tidy == nil && t.busy() {
				tidy = time.After(tidyAfter)
			}
		case <-tidy:
			tidy = nil
			t.tidy()
		case <-sweep:
			sweep = nil
			t.sweep()
		}
		for range len(t.replies) {
			t.read(<-t.replies)
		}
		if sweep == nil && t.busy() {
			sweep = time.After(sweepEvery)
		}
	}
}

func (t *Tunnel) busy() bool {
	t.peers.mu.RLock()
	defer t.peers.mu.RUnlock()
	return len(t.peers.byKey) > 0
}

// rearrange follows a new roster. A gateway's phones are configured ahead of
// need, because a stock handshake does not say who sent it.
func (t *Tunnel) rearrange(l *policy.Layout) {
	var phones []*peer
	for _, m := range l.Phones(l.Self) {
		if p := t.open(m); p != nil {
			phones = append(phones, p)
		}
	}
	t.bind.setPhones(phones)
	for key := range l.Carriers() { // no other peer's addresses can change
		if p := t.peers.find(key); p != nil && p.wg != nil {
			t.configure(p)
		}
	}
	t.warn("layout", l.Warnings)
	t.stack.Refresh()
	t.endConnections()
}

// tidy follows a new view. It visits only the peers that are barred or have packets
// waiting. One that left the roster with no order in the view is left to the next sweep.
func (t *Tunnel) tidy() {
	for key := range t.cfg.View().Barred {
		if p := t.peers.find(key); p != nil {
			t.drop(p)
		}
	}
	t.expire()
}

// sweep drops the peers that are idle or no longer members, and retries those with packets waiting.
func (t *Tunnel) sweep() {
	now, v, clock := t.uptime(), t.cfg.View(), t.cfg.Clock.Now()
	for _, p := range t.peers.all() {
		if p.idle(now) || v != t.swept && final(policy.Tunnel(v, clock, p.key)) {
			t.drop(p)
		}
	}
	t.swept = v
	t.expire()
	for _, p := range t.peers.holding() {
		t.connect(p)
	}
}

func (p *peer) idle(now time.Duration) bool {
	unused := now - p.used.get()
	return !p.phone && (unused > idleAfter || unused > giveUpAfter && p.current.Load() == nil && !p.awaited(now))
}

// final reports whether a refusal is worth ending a session for. A lapse, a quarantine
// or an expiry is not: the gate already holds the packets back, and its end may be near.
func final(refusal wire.Refusal) bool {
	return refusal != "" && refusal != policy.ErrLapsed && refusal != policy.ErrQuarantined && refusal != policy.ErrExpired
}

// drop returns once WireGuard has delivered the last of p's packets.
func (t *Tunnel) drop(p *peer) {
	if p.gone {
		return
	}
	p.current.Store(nil)
	if p.wg != nil {
		t.wg.RemovePeer(device.NoisePublicKey(p.tunnel))
	}
	p.stopAsking()
	t.counts.drop(ErrNoSession, t.peers.forget(p))
}

// configure tells WireGuard about p and the addresses that it now holds, or
// drops p. It takes no address away, since the gate refuses those that are out
// of date, so removing a phone disturbs no tunnel to its gateway.
func (t *Tunnel) configure(p *peer) bool {
	v := t.cfg.View()
	m, ok := v.Member(p.key)
	if p.gone || !ok || final(policy.Tunnel(v, t.cfg.Clock.Now(), p.key)) {
		t.drop(p)
		return false
	}
	fresh := slices.DeleteFunc(t.policy.Layout(v).Sources(m), func(prefix netip.Prefix) bool { return t.peers.claimant(m, prefix) != nil })
	if len(fresh) == 0 {
		return true
	}
	var settings strings.Builder
	for _, prefix := range fresh {
		for _, rival := range t.peers.rivals(p, prefix) {
			t.drop(rival)
		}
		fmt.Fprintf(&settings, "allowed_ip=%s\n", prefix)
	}
	if !t.introduce(p) || !t.set(p, settings.String()) {
		t.drop(p)
		return false
	}
	t.peers.claim(p, fresh)
	return true
}

// introduce sets p.wg. It comes before p has an address, since from then on a
// packet that the gate passed earlier can start a handshake.
func (t *Tunnel) introduce(p *peer) bool {
	if p.wg != nil {
		return true
	}
	var endpoint string
	if !p.phone {
		endpoint = fmt.Sprintf("endpoint=%s\n", p.key)
	}
	ok := t.set(p, endpoint)
	p.wg = t.wg.LookupPeer(device.NoisePublicKey(p.tunnel))
	return ok && p.wg != nil
}

func (t *Tunnel) set(p *peer, settings string) bool {
	return t.wg.IpcSet(fmt.Sprintf("public_key=%x\n%s", p.tunnel[:], settings)) == nil
}

// open returns m's peer, configured, or nil.
func (t *Tunnel) open(m *roster.Member) *peer {
	if p := t.peers.ensure(m, t.uptime()); t.configure(p) {
		return p
	}
	return nil
}

// connect sends p's held packets on, or starts the handshake that they wait for.
func (t *Tunnel) connect(p *peer) {
	switch {
	case p.wg == nil && !p.phone && t.unanswered() >= maxUnanswered:
		if t.refuses(p.key) == "" {
			t.invite(p)
		}
	case !t.configure(p):
	case p.usable(t.uptime()):
		t.gate.resubmit(t.peers.release(p)...)
	case p.awaited(t.uptime()):
		t.remind(p)
	default:
		t.initiate(p, maxUnanswered)
	}
}

// invite asks p to start a handshake, or to use the one that it has made.
func (t *Tunnel) invite(p *peer) {
	if now := t.uptime(); now >= p.nextInvite.get() {
		p.nextInvite.set(now + t.spacing())
		t.post(p, note{Kind: check})
	}
}

// initiate starts a handshake, which counts as unanswered unless limit others do.
func (t *Tunnel) initiate(p *peer, limit int) {
	if !p.phone && t.unanswered() < limit && !slices.Contains(t.tried, p) {
		t.tried = append(t.tried, p)
	}
	p.initiating.Store(true)
	defer p.initiating.Store(false)
	_ = p.wg.SendHandshakeInitiation(false) // WireGuard logs a failure, and retries
}

// unanswered counts the daemons that WireGuard is trying to reach.
func (t *Tunnel) unanswered() int {
	now := t.uptime()
	t.tried = slices.DeleteFunc(t.tried, func(p *peer) bool { return p.gone || p.usable(now) })
	return len(t.tried)
}

func (t *peerTable) rivals(p *peer, prefix netip.Prefix) (rivals []*peer) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, other := range t.claims.Supernets(prefix) {
		rivals = append(rivals, other)
	}
	for _, other := range t.claims.Subnets(prefix) {
		rivals = append(rivals, other)
	}
	return slices.DeleteFunc(rivals, func(other *peer) bool { return other == p })
}

func (t *peerTable) claim(p *peer, prefixes []netip.Prefix) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.claims = append(p.claims, prefixes...)
	for _, prefix := range prefixes {
		t.claims.Insert(prefix, p)
	}
}
