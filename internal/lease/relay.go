package lease

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/wire"
)

// relayGap is the least time between flights. Requests that arrive meanwhile share one.
const relayGap = 200 * time.Millisecond

// A relay is a voucher's fetching of the other M-1 grants for its site's devices,
// so that they need no paths of their own beyond the site. It asks for a batch
// of their nonces at a time, by its Merkle root. A deputy fetches all M.
type relay struct {
	queue  map[wire.Key]*request
	flight *flight
	left   time.Duration // when the last flight did
	// good lists the vouchers that served the last flight.
	good []wire.Key
}

type flight struct {
	batch   []*request
	request Request
	paths   []Path
	served  []wire.Key
	retry   pace.Retry
}

// enqueue relays a request once.
func (k *Keeper) enqueue(r *request) {
	if r.Relay = false; r.Purpose == Own && k.facts.Roster.Authority().M() > 1 && k.nearby(r.device) {
		k.relay.queue[r.device], r.relaying = r, true
	}
}

func (k *Keeper) stepRelay() time.Duration {
	rl, now := &k.relay, k.now.Boot
	if f := rl.flight; f != nil && (now-rl.left > k.facts.nonceLife() || len(f.served) >= k.toFetch()) {
		for _, r := range f.batch {
			r.relaying = false
		}
		rl.good, rl.flight = f.served, nil
	}
	if rl.flight == nil {
		if len(rl.queue) == 0 {
			return pace.Never
		}
		if now < rl.left+relayGap {
			return rl.left + relayGap
		}
		rl.flight, rl.left = newFlight(rl.queue, k.self), now
		clear(rl.queue)
	}
	f := rl.flight
	if f.retry.Try(now, lapsedRetry) {
		for _, v := range k.relayTo(f) {
			if !slices.Contains(f.served, v) {
				k.send(v, Message{Request: new(f.request)})
			}
		}
	}
	return f.retry.Next(lapsedRetry)
}

func newFlight(queue map[wire.Key]*request, self wire.Key) *flight {
	f := &flight{request: Request{Purpose: ForSite}}
	var nonces []Nonce
	for _, device := range slices.SortedFunc(maps.Keys(queue), wire.Key.Compare) {
		r := queue[device]
		f.batch, nonces = append(f.batch, r), append(nonces, r.Nonce)
		f.request.Fresh = f.request.Fresh || r.Fresh
	}
	if queue[self] != nil && len(queue) == 1 {
		nonces = append(nonces, Nonce{}) // or the root would be the device's own nonce
	}
	root, paths := merkle(nonces)
	f.request.Nonce, f.paths = Nonce(root), paths
	return f
}

// toFetch is how many grants a flight needs.
func (k *Keeper) toFetch() int {
	if k.facts.counts(k.self) {
		return k.facts.Roster.Authority().M() - 1
	}
	return k.facts.Roster.Authority().M()
}

// relayTo returns as many vouchers as a flight needs, those that served last time
// first, and from the third try some spares, which change every other try.
func (k *Keeper) relayTo(f *flight) []wire.Key {
	home, _ := k.home()
	good := slices.DeleteFunc(slices.Clone(k.relay.good), func(v wire.Key) bool { return !k.facts.counts(v) })
	rest := slices.DeleteFunc(k.vouchers(), func(v wire.Key) bool { return v == home || slices.Contains(good, v) })
	if home != k.self && len(f.served) == 0 && (len(good) == 0 || f.retry.Tries() > 1) {
		return k.lookouts(slices.Concat(good, rest))
	}
	m, try, count := k.facts.Roster.Authority().M(), f.retry.Tries(), 0
	if try >= 3 {
		count = max(spares, m/2)
	}
	return pick(slices.Concat(good, rest), k.toFetch(), (try-3)/2*count, count)
}

func (k *Keeper) relayReplied(from wire.Key, r *Reply) error {
	f := k.relay.flight
	if from != r.Grant.Voucher || from == k.self || !k.facts.counts(from) || slices.Contains(f.served, from) {
		return nil
	}
	if err := r.verify(k.cfg.Scope); err != nil {
		return err
	}
	if !k.facts.holds(r.Grant.Standing) {
		k.cfg.Host.Fetch(from) // the next try asks again
		return nil
	}
	if r.Grant.Age > k.facts.usualAge() || r.Grant.Age > 0 && f.request.Fresh || len(r.Path) > maxPath/2 {
		return nil
	}
	if f.served = append(f.served, from); len(f.served) == 1 && !k.facts.counts(k.self) {
		f.retry.Reset() // leases can be had, so a deputy asks the rest at once
	}
	for i, request := range f.batch {
		reply := &Reply{Nonce: request.Nonce, Path: slices.Concat(f.paths[i], r.Path), Grant: r.Grant}
		k.send(request.device, Message{Reply: reply})
	}
	return nil
}
