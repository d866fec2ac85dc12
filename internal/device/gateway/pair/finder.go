package pair

import (
	"cmp"
	"context"
	"sync"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/filter"
)

const (
	// doubtAfter is how long packets go unanswered before a pair is asked who leads, and doubtFor how long after the last it still is.
	doubtAfter, doubtFor = 500 * time.Millisecond, 4 * time.Second
	// refreshEvery is how often a pair in use is asked anyway, which keeps a route open to the member that does not lead.
	refreshEvery = 10 * time.Second
)

// A Finder tells the gate who leads each pair that this device exchanges packets with. It sends nothing for the others.
type Finder struct {
	filter   *filter.Filter
	send     Send
	nonce    nonce
	doubting chan struct{}

	mu    sync.Mutex
	pairs map[wire.Key]*followed // by gateway
}

// followed is what a Finder knows of one pair. Its times are readings of clock.Time.Boot, or 0 for never.
type followed struct {
	leader           wire.Key
	gateway, standby word
	// heard is when the leader's last packet came, and unanswered when the first since then was sent.
	heard, unanswered, used, asked time.Duration
}

// NewFinder returns a Finder that asks nothing before Run.
func NewFinder(f *filter.Filter, send Send) *Finder {
	return &Finder{filter: f, send: send, nonce: newNonce(), doubting: make(chan struct{}, 1), pairs: map[wire.Key]*followed{}}
}

func (f *Finder) use(gateway wire.Key, now time.Duration) *followed {
	p := f.pairs[gateway]
	if p == nil {
		p = &followed{leader: gateway}
		f.pairs[gateway] = p
	}
	if !p.inUse(now) {
		wait.Signal(f.doubting)
	}
	p.used = now
	return p
}

func (p *followed) inUse(now time.Duration) bool { return p.used != 0 && now-p.used < doubtFor }

// Sending notes packets for an end behind a gateway's pair.
func (f *Finder) Sending(gateway wire.Key, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.use(gateway, now)
	p.unanswered = cmp.Or(p.unanswered, now)
}

// Received notes packets from such an end, which came through one of the pair. Only one
// that thinks it leads sends any, so if the other is quiet the answers go back the same way.
func (f *Finder) Received(gateway, from wire.Key, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.use(gateway, now)
	if from != p.leader && now-p.heard >= silentAfter {
		f.follow(gateway, p, from)
		p.asked = 0
	}
	if from == p.leader {
		p.heard, p.unanswered = now, 0
	}
}

func (f *Finder) follow(gateway wire.Key, p *followed, leader wire.Key) {
	if p.leader != leader {
		p.leader = leader
		f.filter.Gate.SetLeader(gateway, leader)
	}
}

// Reply takes a member's answer to a query.
func (f *Finder) Reply(from wire.Key, reply envelope.LeadReply) {
	r, now := f.filter.View().Roster, f.filter.Clock.Now().Boot
	sender, ok := r.Member(from)
	if !ok {
		return
	}
	gateway := r.Principal(sender).Key
	standby, paired := r.Standby(gateway)
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.pairs[gateway]
	if p == nil || !paired {
		return
	}
	said, leader := &p.gateway, gateway
	if from != gateway {
		said = &p.standby
	}
	if !said.take(reply, f.nonce, now) {
		return
	}
	if standbyWins(p.gateway.claim(now), p.standby.claim(now)) {
		leader = standby.Key
	}
	lost := p.unanswered != 0 && now-p.unanswered >= doubtFor
	if from == p.leader || said.Leads || lost { // while the leader answers, that the other does not lead is no news
		f.follow(gateway, p, leader)
	}
	if from == p.leader && said.Leads {
		p.heard, p.unanswered = now, 0
	}
}

// Run asks until ctx ends. It sleeps while no pair is in use.
func (f *Finder) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.doubting:
		}
		for f.tick() {
			if wait.For(ctx, tickEvery) != nil {
				return
			}
		}
	}
}

// tick asks the pairs that are due, and reports whether any is in use.
func (f *Finder) tick() (inUse bool) {
	v, now := f.filter.View(), f.filter.Clock.Now().Boot
	var due []wire.Key
	f.mu.Lock()
	for gateway, p := range f.pairs {
		standby, paired := v.Roster.Standby(gateway)
		if !paired || !p.inUse(now) {
			continue
		}
		if inUse = true; p.due(now) {
			p.asked, due = now, append(due, gateway, standby.Key)
		}
	}
	f.mu.Unlock()
	for _, key := range due {
		if !v.IsBarred(key) {
			f.send(key, f.nonce.query(now))
		}
	}
	return inUse
}

func (p *followed) due(now time.Duration) bool {
	if p.unanswered != 0 && now-p.unanswered >= doubtAfter {
		return now-p.asked >= askEvery
	}
	return p.asked == 0 || now-p.asked >= refreshEvery
}
