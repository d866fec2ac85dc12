package session

import (
	"time"

	"qmesh/internal/device/gateway/roam"
	"qmesh/internal/network/packet"
)

// After its gateway is restarted or replaced, an idle phone sends keepalives on the lost session for up to 205 s.
// They show only the index that the gateway chose. So a phone's index is made by PhoneIndex.
// Any gateway with the same private key can tell whose it is, and call that phone.

// tag makes an index for p from random bits. It is for use inside act.
func (p *Peer) tag(random uint32) uint32 {
	if !p.phone {
		return random
	}
	return p.identity.PhoneIndex(indexPurpose, p.tunnel, byte(random))
}

const indexPurpose = "qmesh/phone-index/1"

// callLostPhone takes the index of a message that belongs to no session.
func (t *Table) callLostPhone(index uint32, from packet.Remote) {
	l := t.cfg.Layout()
	_, paired := l.Roster.Standby(l.Principal)
	for _, m := range l.Phones(l.Principal) {
		if p := t.peers.find(m.Key); p != nil && p.met.Load() && !paired {
			continue
		}
		for i, id := range t.identities() {
			if id.PhoneIndex(indexPurpose, m.Tunnel, byte(index)) == index && t.cfg.Refuses(m.Key) == "" {
				t.Peer(m).callAt(from, i)
			}
		}
	}
}

// callAt starts a handshake at an address that nothing proves, since an index can be replayed. So it moves no phone that has been heard.
func (p *Peer) callAt(at packet.Remote, identity int) {
	l := p.table.cfg.Layout()
	gateway, ok := l.Roster.Member(l.Principal)
	p.act(func(now time.Duration) {
		if ok && len(gateway.Shared) > 0 && at.Addr.Addr().IsPrivate() && !roam.Relayed(at) {
			defer p.hurry(now)
		}
		if s := p.Current(now); s != nil && now-s.made >= recallAfter { // it has made a newer one with this device's partner
			p.renew(now)
		}
		if p.met.Load() || p.unproven.Load() != nil {
			return
		}
		p.identity = p.table.identities()[identity]
		p.remote.Store(&at)
		p.used.set(now)
		p.initiate(now, maxUnanswered)
	})
}

// recallAfter is how long a phone on the LAN has to answer a call. While a shared address moves, its answer may go to the other machine.
const recallAfter = 500 * time.Millisecond

func (p *Peer) hurry(now time.Duration) {
	if a := p.initiating; a != nil {
		a.ends = min(a.ends, max(now, a.began+recallAfter))
	}
}
