package lease

import (
	"time"

	"qmesh/internal/wire"
)

// A flight costs the uplink the same for one nonce as for a whole site's. So when a voucher
// renews, it calls its site's devices to renew with it. They keep timers of their own, which run
// a little longer than its does, so a call that never comes changes nothing.

// renewalGap returns the time from one renewal to the next, unless a call comes first.
func (k *Keeper) renewalGap() time.Duration {
	p := k.facts.period()
	switch home, ok := k.home(); {
	case ok && home == k.self:
		return p*9/10 + k.upTo(p/5)
	case k.now.Boot-k.holder.calledAt < 2*p:
		return p*23/20 + k.upTo(p/20)
	}
	return k.jittered(p)
}

// callSite starts a voucher's routine renewal. After a start or a lapse nothing may wait for a call.
func (k *Keeper) callSite() {
	if h := &k.holder; h.lapsed() || h.settling || !k.facts.counts(k.self) || k.toFetch() == 0 {
		return
	}
	for _, key := range k.cfg.Host.Links() {
		if k.neighbour(key) {
			k.send(key, Message{Call: true})
		}
	}
	if k.relay.flight == nil {
		k.relay.left = k.now.Boot // the next flight waits for their nonces
	}
}

// called heeds the site's voucher, but not so often that it could wear the device out.
func (k *Keeper) called(from wire.Key) {
	h, now := &k.holder, k.now.Boot
	if home, ok := k.home(); ok && home == from && now-h.calledAt > k.facts.period()/2 {
		h.calledAt, h.due = now, min(h.due, now)
	}
}
