package session

import (
	"slices"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/gateway/roam"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A phone that roams knows no endpoint for its gateway until it is called. The gateway sends each call by every
// way that it knows. The app takes the first copy, and answers to where that came from. So the fastest way that works wins.

const (
	// maxWays has room for the LAN, two hubs, and those of an earlier code.
	maxWays = 5
	// headStart is the LAN's over the other ways.
	headStart = 100 * time.Millisecond
	// callGap is the least time between two calls that sightings prompt.
	callGap = time.Second
	// overdue is when a way has missed a keepalive.
	overdue = roam.Keepalive + wg.RekeyTimeout
	// relayPatience replaces silentAfter for a phone behind a hub, since another hub may work.
	relayPatience = 3 * time.Second
	// settleFor is how long after a call packets may still come by the way that lost.
	settleFor = 2 * time.Second
)

// roaming is a phone's part in that.
type roaming struct {
	// ways is guarded by the peer's lock, and has the last sighted first.
	ways     []way
	nextCall time.Duration
	// callOwed is set while a timer waits for nextCall.
	callOwed bool
	// settledAt is when the peer may follow the source of its packets again.
	settledAt moment
}

type way struct {
	roam.Sighting
	sighted time.Duration
	// home is set once the phone has been heard on the LAN between two of these sightings. Their source is then the clinic's own.
	home bool
}

func (w way) onLAN() bool { return w.By == wire.Key{} }

// Sighted takes a way to one of this gateway's phones, and calls the phone if that may help. It reports whether the phone is carried on the LAN.
func (t *Table) Sighted(m *roster.Member, s roam.Sighting) (home bool) {
	p := t.Peer(m)
	p.act(func(now time.Duration) {
		last := p.noteWay(way{Sighting: s, sighted: now})
		p.remote.CompareAndSwap(nil, &s.At)
		moved := last.Sighting != s || !last.home && now-last.sighted >= overdue
		inUse := slices.IndexFunc(p.ways, func(w way) bool { return w.At == *p.remote.Load() && now-w.sighted < overdue })
		if moved || inUse < 0 || !p.usable(now+overdue) { // so an idle phone never starts a handshake that crosses a call
			p.callSoon(now)
		} else if used := p.ways[inUse]; used.onLAN() && inUse > 0 {
			home = last.home || used.sighted > last.sighted
			p.ways[0].home = home
		}
	})
	return home
}

// noteWay returns the one that w replaces, or none.
func (p *Peer) noteWay(w way) (last way) {
	if i := slices.IndexFunc(p.ways, func(old way) bool { return old.By == w.By }); i >= 0 {
		last = p.ways[i]
		p.ways = slices.Delete(p.ways, i, i+1)
	}
	p.ways = slices.Insert(p.ways[:min(len(p.ways), maxWays-1)], 0, w)
	return last
}

func (p *Peer) callSoon(now time.Duration) {
	switch {
	case p.callOwed:
	case now < p.nextCall:
		p.callOwed = true
		p.after(p.nextCall-now, func(now time.Duration) {
			p.callOwed = false
			p.callSoon(now)
		})
	default:
		p.nextCall = now + callGap
		p.used.set(now)
		p.stopInitiating()
		p.initiate(now, maxUnanswered)
	}
}

func (p *Peer) after(delay time.Duration, change func(now time.Duration)) {
	time.AfterFunc(delay, func() { p.act(change) })
}

// call sends the initiation that p.initiating has begun with. A hub cannot tell which of this
// gateway's keys a phone knows, so one that roams also gets an initiation under each of the others.
func (p *Peer) call(initiation []byte) {
	if len(p.ways) == 0 {
		p.transmit(initiation)
		return
	}
	a, messages := p.initiating, [][]byte{initiation}
	a.others = map[*wg.Identity]*wg.Initiator{}
	for _, id := range p.table.identities() {
		if id != p.identity {
			a.others[id], initiation = id.Initiate(p.tunnel, a.index, p.stamp, false)
			messages = append(messages, p.jar.Sign(initiation))
		}
	}
	send := func(to packet.Remote) {
		p.outbox = append(p.outbox, func() { p.table.cfg.Mux.SendTunnel(to, 0, messages...) })
	}
	rest, delay := []packet.Remote{*p.remote.Load()}, wait.Soon
	for _, w := range p.ways {
		if rest = slices.DeleteFunc(rest, func(to packet.Remote) bool { return to == w.At }); w.onLAN() {
			send(w.At)
			delay = headStart
		} else {
			rest = append(rest, w.At)
		}
	}
	p.after(delay, func(time.Duration) {
		for _, to := range rest {
			if p.initiating == a {
				send(to)
			}
		}
	})
}

// settle follows an answered call. A late packet by another way would draw either end back there, so
// this end follows none for a while, and then has the last word.
func (p *Peer) settle(now time.Duration) {
	if len(p.ways) > 1 {
		p.settledAt.set(now + settleFor)
		p.after(settleFor, p.keepalive)
	}
}

// takeSecondAnswer calls a phone again if it has answered two copies of one call, as the app may when they
// come at the same moment. It keeps the keys of only one answer, and nothing shows which.
func (p *Peer) takeSecondAnswer(response []byte, now time.Duration) {
	s := p.Current(now)
	if s == nil || !s.ours || now-s.made >= wg.RekeyTimeout {
		return
	}
	if wg.Receiver(response) == s.Local && wg.Sender(response) != s.Remote {
		p.after(headStart, p.callSoon) // the app ignores a call that follows another too closely
	}
}

// answerWithin is how long a packet may go unanswered before p is asked for a new session.
func (p *Peer) answerWithin() time.Duration {
	if p.phone && roam.Relayed(*p.remote.Load()) {
		return relayPatience
	}
	return silentAfter
}
