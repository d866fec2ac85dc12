package lease

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

const (
	// relayGap is the least time between flights. Requests that arrive meanwhile share one.
	relayGap = 200 * time.Millisecond
	// relayPatience is the least that a flight waits for its first choice.
	relayPatience = 500 * time.Millisecond
	// A flight goes beyond its list from try widenFrom if it has reason, and on each widenEvery-th if not.
	widenFrom, widenEvery = 4, 16
	// mostOvertaken is how many earlier flights may still be out.
	mostOvertaken = 6
)

// A relay fetches grants for those who ask it, one batch of their nonces at a time, by its
// Merkle root. A site's relay asks a hub, which is a relay in turn, and a hub asks the panel.
type relay struct {
	queue  map[asker]*request
	flight *flight
	// overtaken holds the earlier flights whose requests are all in that one, and that may land sooner.
	overtaken []*flight
	canvass   canvass
	notBefore time.Duration
	// hubTill is until when others are known to take this voucher for a hub.
	hubTill time.Duration
	// hurryTill is until when flights up the tiers do not wait for their first choice, since it has just failed one.
	hurryTill time.Duration
	// turn is how far down the vouchers a search beyond the list has got.
	turn int
	// engaged holds when each voucher last showed that it has a flight's request.
	engaged latest
	// flown holds the roots of the last few flights, newest first.
	flown [4]Nonce
}

type flight struct {
	batch   []*request
	request Request
	paths   []Path
	left    time.Duration
	// own is set while it carries a request of this device's, and downhill while it has no hub to go to.
	own, downhill bool
	// relayed is set while it is put to other relays, and not to the panel.
	relayed bool
	// served lists the vouchers whose grants will do, and passed those whose grants have gone on.
	served, passed []wire.Key
	// early holds grants that name what this device does not hold yet.
	early map[wire.Key]*Reply
}

// favour reports whether a flight goes downhill for others alone. That has a single try, since they try again
// themselves. If each relay did too, a request would multiply at every hop and outlive its need.
func (f *flight) favour() bool { return f.downhill && !f.own }

func (k *Keeper) enqueue(r *request) {
	rl := &k.relay
	if r.device != k.self {
		k.clientele.asked(r)
	}
	if r.Purpose == ForSite && k.facts.counts(k.self) {
		rl.hubTill = r.arrived + k.facts.onFile()
	}
	if rl.flight != nil && rl.canvass.tries != 1 {
		k.send(r.device, Message{Wait: &r.Nonce})
	}
	if rl.flight != nil {
		same := func(flying *request) bool { return flying.asker == r.asker && flying.Request == r.Request }
		if i := slices.IndexFunc(rl.flight.batch, same); i >= 0 {
			rl.flight.batch[i].arrived = r.arrived
			return
		}
	}
	rl.queue[r.asker] = r
}

// withdraw drops this device's own request, which has been served some other way.
func (rl *relay) withdraw(self wire.Key) {
	delete(rl.queue, asker{self, Own})
	if rl.flight != nil {
		rl.flight.own = false
	}
}

func (k *Keeper) stepRelay() {
	rl, now := &k.relay, k.now.Boot
	if f := rl.flight; f != nil && (k.landed(f) || f.favour() && now >= rl.canvass.due) {
		rl.flight, rl.overtaken, rl.canvass.open, rl.turn = nil, nil, false, 0
		if rl.canvass.tries > 1 && f.request.Fresh {
			rl.hurryTill = now + lapsedRetry
		}
		if slices.ContainsFunc(f.batch, func(r *request) bool { return r.Purpose == ForTiers }) {
			rl.notBefore = max(rl.notBefore, now+k.linger())
		}
	} else if f != nil && now >= rl.canvass.next() && now-f.left > k.facts.nonceLife() {
		k.recall(f)
		rl.overtaken = nil
	} else if f != nil && now >= max(rl.canvass.due, k.takeOffAt()) && rl.isHeldUpBy(f) {
		k.recall(f)
		rl.overtaken = append(rl.overtaken, f)
	}
	if rl.flight == nil && len(rl.queue) > 0 && now >= k.takeOffAt() {
		k.takeOff()
	}
	if rl.flight != nil && now >= rl.canvass.next() {
		k.fetch(rl.flight)
	}
}

// isHeldUpBy reports whether a device with no lease is waiting behind a flight that has brought nothing. A new flight then takes both.
// Otherwise each relay on the way from the panel would need a confirmation for its first flight, and then another for its second.
// One to the panel is left alone, since a voucher starts afresh on a new request.
func (rl *relay) isHeldUpBy(f *flight) bool {
	if !f.relayed || len(f.passed) > 0 || len(rl.overtaken) == mostOvertaken {
		return false
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(rl.queue)), func(r *request) bool { return r.Fresh })
}

// flights lists those that are out, the newest last.
func (rl *relay) flights() []*flight {
	if rl.flight == nil {
		return rl.overtaken
	}
	return append(slices.Clip(rl.overtaken), rl.flight)
}

// flying returns the flight with a root, or nil. If two carry the same nonces it is the newer, or that one would never land.
func (rl *relay) flying(root Nonce) *flight {
	for _, f := range slices.Backward(rl.flights()) {
		if f.request.Nonce == root {
			return f
		}
	}
	return nil
}

// nextFlight returns when stepRelay has work.
func (k *Keeper) nextFlight() time.Duration {
	switch rl := &k.relay; {
	case rl.flight != nil && k.landed(rl.flight):
		return 0
	case rl.flight != nil:
		return rl.canvass.next()
	case len(rl.queue) > 0:
		return k.takeOffAt()
	}
	return pace.Never
}

// takeOffAt is the earliest that the next flight may leave. It waits a little for the nonces of those that were called.
func (k *Keeper) takeOffAt() time.Duration {
	if c := &k.clientele; len(c.awaited) > 0 {
		return max(k.relay.notBefore, c.calledAt+relayGap+k.linger())
	}
	return k.relay.notBefore
}

// landed reports whether a flight has M grants. Unless another is waiting to leave, it also
// stays out for as many others' grants as a device needs to settle.
func (k *Keeper) landed(f *flight) bool {
	others := keep(f.served, func(v wire.Key) bool { return v != k.self })
	witnessed := len(others) >= k.witnessesNeeded()
	return len(f.served) >= k.facts.Roster.Authority().M() && (witnessed || len(k.relay.queue) > 0)
}

// recall gives up an old flight, so that the next can take the newer nonces.
func (k *Keeper) recall(f *flight) {
	rl := &k.relay
	for _, r := range f.batch {
		if rl.queue[r.asker] == nil && len(f.served) < k.facts.Roster.Authority().M() {
			rl.queue[r.asker] = r
		}
	}
	maps.DeleteFunc(rl.queue, func(_ asker, r *request) bool { return k.now.Boot-r.arrived > k.facts.onFile() })
	rl.flight, rl.canvass.open = nil, len(rl.queue) > 0
	clear(rl.canvass.quiet)
}

func (k *Keeper) takeOff() {
	rl, now := &k.relay, k.now.Boot
	f := &flight{batch: slices.SortedFunc(maps.Values(rl.queue), byAsker), left: now, early: map[wire.Key]*Reply{}}
	var nonces []Nonce
	for _, r := range f.batch {
		nonces, f.request.Fresh = append(nonces, r.Nonce), f.request.Fresh || r.Fresh
		f.own = f.own || r.device == k.self
	}
	if len(nonces) == 1 {
		nonces = append(nonces, k.mint.nonce(now)) // or a reply to the flight would look like one to its asker
	}
	root, paths := merkle(nonces)
	f.request.Nonce, f.request.Purpose, f.paths = Nonce(root), ForSite, paths
	rl.flight, rl.notBefore = f, now+relayGap
	rl.flown = [4]Nonce(append([]Nonce{f.request.Nonce}, rl.flown[:]...))
	if clear(rl.queue); !rl.canvass.open {
		rl.canvass.start(now)
	}
}

// central reports whether this device asks the panel itself. A member of it that is behind NAT first tries its hubs.
func (k *Keeper) central(around *Surroundings, panel []wire.Key) bool {
	hub := around.isHub(k.self) || k.now.Boot < k.relay.hubTill || len(around.Hubs) == 0
	unaided := len(k.uplinks(around)) == 0 || k.relay.canvass.failing(k.now.Boot)
	return k.facts.counts(k.self) && (hub || unaided && slices.Contains(panel, k.self))
}

// fetch makes one try.
func (k *Keeper) fetch(f *flight) {
	c, now, m := &k.relay.canvass, k.now.Boot, k.facts.Roster.Authority().M()
	around, before := k.cfg.Host.Surroundings(), c.tries
	panel := k.panel(&around)
	unserved := func(v wire.Key) bool { return !slices.Contains(f.served, v) }
	request, patience := f.request, relayPatience
	var list, beyond []wire.Key
	var first int
	var reason bool
	further := 2 * m
	central := k.central(&around, panel)
	if f.relayed = !central; central {
		list, first = keep(panel, unserved), max(m, leastWitnesses+1)-len(f.served)
		if f.request.Fresh {
			// Somebody is waiting, so liars must cost no time. But if a hub is to spare, the vouchers behind NAT are left for the second try.
			hubs := len(keep(list, around.isHub))
			if hubs <= first {
				hubs = len(list)
			}
			first = min(first+m-1, hubs)
		}
		// Each voucher that is asked polls a quorum through the hubs. So no more are asked than it takes for M to be honest, however slow they are.
		enlisted := keep(slices.SortedFunc(maps.Keys(k.relay.engaged), wire.Key.Compare), func(v wire.Key) bool {
			return v != k.self && k.isEngaged(v) && k.facts.counts(v) && !slices.Contains(panel, v)
		})
		list = append(list, keep(enlisted, unserved)...)
		lacking := 2*m - 1 - len(keep(panel, k.isEngaged)) - len(enlisted)
		reason, further = lacking > 0, max(lacking, 1)
	} else {
		list, beyond, first, request.Relay = k.uplinks(&around), panel, 1, true
		reason = len(f.served) > 0 // leases can be had, and its hubs may not relay
		f.downhill = len(list) == 0 && k.plain(k.self)
		if f.downhill {
			list, reason = union(k.lenders(&around), k.downhill(&around)), true // they may be too old to read the log
		}
		reason = reason && len(c.working) < min(m, len(list))
		if len(around.Above) > 0 {
			list, patience, f.downhill = k.upTheTiers(&around, list), tierPatience, false
			reason = reason && (around.Tier == 0 || len(c.working) == 0)
			if now < k.relay.hurryTill {
				first = len(list)
			}
		}
	}
	limit := lapsedRetry
	if k.atEase() {
		limit = max(limit, k.facts.easyPace()/2)
	}
	if f.favour() || k.atEase() {
		patience = lapsedRetry
	}
	for _, v := range c.ask(now, list, max(first, 0), patience, limit) {
		request := request
		if slices.Contains(around.Above, v) {
			request.Purpose = ForTiers
		}
		k.send(v, Message{Request: &request})
	}
	widen := c.tries >= widenFrom && reason || c.tries%widenEvery == 0 && around.Tier == 0
	if !widen || c.tries == before || len(list) == 0 {
		return
	}
	if central {
		beyond = k.offPanel(&around, panel)
	}
	beyond = keep(beyond, unserved)
	for range min(further, len(beyond)) {
		k.send(beyond[k.relay.turn%len(beyond)], Message{Request: &f.request})
		k.relay.turn++
	}
}

// engage notes that a voucher has answered a nonce in any way, if that is a flight's.
func (k *Keeper) engage(voucher wire.Key, nonce Nonce) {
	if k.facts.counts(voucher) && slices.Contains(k.relay.flown[:], nonce) {
		k.relay.engaged[voucher] = k.now.Boot
	}
}

func (k *Keeper) isEngaged(voucher wire.Key) bool {
	return voucher == k.self || k.relay.engaged.at(voucher) >= max(k.relay.canvass.began, k.now.Boot-k.facts.onFile())
}

func (k *Keeper) relayReplied(f *flight, from wire.Key, r *Reply) error {
	voucher := r.Grant.Voucher
	if !k.facts.counts(voucher) || slices.Contains(f.served, voucher) || len(r.Path) > k.pathRoom() {
		return nil
	}
	if err := r.verify(k.cfg.Scope); err != nil {
		return err
	}
	if from != k.self && r.Grant.Age <= k.facts.usualAge() {
		k.relay.canvass.granted(k.now.Boot, from)
		k.lent(from)
	}
	if k.facts.holds(r.Grant.Frontier) {
		k.passOn(f, r)
		return nil
	}
	if k.cfg.Host.Fetch(from); f.early[voucher] == nil {
		f.early[voucher] = r
	}
	return nil
}

// pathRoom is the longest path that this relay takes. A grant that the next device would refuse must not count here.
func (k *Keeper) pathRoom() int {
	switch around := k.cfg.Host.Surroundings(); {
	case k.now.Boot < k.relay.hubTill:
		return maxDepth
	case len(around.Above) > 0:
		return maxPath - tierDepth*max(mostTiers-around.Tier, 1)
	}
	return maxPath - maxDepth
}

// releaseEarly passes on the grants whose frontier the device has come to hold.
func (k *Keeper) releaseEarly() {
	for _, f := range k.relay.flights() {
		f.served = keep(f.served, k.facts.counts)
		for _, voucher := range slices.SortedFunc(maps.Keys(f.early), wire.Key.Compare) {
			if r := f.early[voucher]; k.facts.counts(voucher) && k.facts.holds(r.Grant.Frontier) {
				k.passOn(f, r)
			}
		}
	}
}

// passOn hands a grant to each asker. An old one may still prolong a lease, so it goes on too, once.
func (k *Keeper) passOn(f *flight, r *Reply) {
	voucher := r.Grant.Voucher
	delete(f.early, voucher)
	young := r.Grant.Age == 0 || !f.request.Fresh && r.Grant.Age <= k.facts.usualAge()
	if young && !k.facts.outdated(r.Grant.Frontier) {
		f.served = append(f.served, voucher)
	} else if slices.Contains(f.passed, voucher) {
		return
	}
	f.passed = append(f.passed, voucher)
	for i, request := range f.batch {
		k.send(request.device, Message{Reply: &Reply{Nonce: request.Nonce, Path: slices.Concat(f.paths[i], r.Path), Grant: r.Grant}})
	}
}
