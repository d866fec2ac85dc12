package lease

import (
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

// At a large site each device is the relay for those that follow it in the tier below, so that nonces
// reach the gateway as a few roots. Each device still checks in with the gateway itself, at a pace
// that the whole site shares. That leaves a nonce there for a renewal by file, and brings a Reading.

const (
	// mostTiers hold 10,920 devices, and each adds about tierDepth to a path.
	mostTiers, tierDepth = 6, 4
	// tierLinger is how much longer a relay waits for nonces than one in the tier below.
	tierLinger = 15 * time.Millisecond
	// tierPatience is the least that a flight up the tiers waits for its first choice, which has further to go than a hub.
	tierPatience = patience
	// checkInGap is the time between two check-ins of a whole site.
	checkInGap = 150 * time.Millisecond
)

// linger lets the flights of the tiers below catch this relay's. If they just missed it, each tier would double the wait.
func (k *Keeper) linger() time.Duration {
	below := mostTiers
	if !k.facts.counts(k.self) {
		below = max(mostTiers-1-k.cfg.Host.Surroundings().Tier, 0)
	}
	return tierLinger * time.Duration(below)
}

// upTheTiers returns whom a flight is put to, given where it would go at a small site. Tier 0 turns to the borders if its gateway fails.
func (k *Keeper) upTheTiers(around *Surroundings, usual []wire.Key) []wire.Key {
	if around.Tier > 0 || len(k.uplinks(around)) > 0 {
		return union(around.Above, usual)
	}
	return union(around.Above, keep(k.siteRelays(), func(key wire.Key) bool { return key.Compare(k.self) < 0 }), usual)
}

// gathers reports whether the device's own nonce goes up with those that it has just called for.
func (k *Keeper) gathers() bool {
	c := &k.clientele
	called := len(c.awaited)+len(c.toCall) > 0 && c.calledAt >= k.holder.since
	return called && len(k.cfg.Host.Surroundings().Above) > 0
}

type checkIns struct {
	// woke is the start or wake that the last check-in followed, and gateway is whom it went to.
	woke        time.Duration
	gateway     wire.Key
	sentAt, due time.Duration
}

// stepCheckIn checks in if that is due, and returns when it next is. If the tiers have failed to
// renew the lease, the device also asks the site's relays itself, so it depends on nobody above it.
func (k *Keeper) stepCheckIn() time.Duration {
	c, now, around := &k.checkIns, k.now.Boot, k.cfg.Host.Surroundings()
	if around.Tier+len(around.Above) == 0 || k.facts.Stuck {
		return pace.Never
	}
	gateway, gap := c.gateway, max(lapsedRetry, checkInGap*time.Duration(len(around.Nearby)))
	gateways := keep(around.Sources, func(v wire.Key) bool { return k.facts.counts(v) && around.isNearby(v) })
	if len(gateways) > 0 {
		gateway = gateways[0]
	}
	switch failing := k.holder.failures() > 1; {
	case c.woke != k.holder.woke() || c.gateway != gateway:
		c.woke, c.gateway, c.due = k.holder.woke(), gateway, now+lapsedRetry+k.upTo(gap)
	case now < c.due:
		return c.due
	case failing:
		c.due = now + gap
		if request := k.ownRequest(); around.Tier > 0 {
			for _, relay := range k.siteRelays() {
				k.send(relay, Message{Request: &request})
			}
			return c.due
		}
	default:
		if c.due = now + gap; now-c.sentAt < k.facts.period() {
			return c.due
		}
	}
	if c.sentAt = now; len(gateways) > 0 {
		k.send(gateway, Message{Request: &Request{Nonce: k.mint.nonce(now), Purpose: CheckIn}})
	}
	return c.due
}

func (k *Keeper) checkedIn(from wire.Key, nonce Nonce) { k.clientele.nonces[from] = nonce }
