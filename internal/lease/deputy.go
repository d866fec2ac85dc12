package lease

import (
	"slices"
	"time"

	"qmesh/internal/wire"
)

// A lapsed device cannot tell a gateway that is cut off or overloaded from one
// that says "wait" falsely, and a whole site that looked for itself would swamp a
// mesh that is starting. So it also asks the site's deputy, which relays as the
// gateway should. That is whichever device has no neighbour with a lower key:
// each of the others refers a request downhill, so there is no election.

// deputyWait is how long a lapsed device leaves a renewal to its gateway alone.
const deputyWait = 2 * homeWait

// An appeal is a device's request to a deputy.
type appeal struct {
	to wire.Key
	// heard is true if to has taken the last request, and then it is left alone until quietTill.
	heard     bool
	quietTill time.Duration
	turn      int
}

// neighbour reports whether key is an unbarred device of this one's site, and no voucher.
func (k *Keeper) neighbour(key wire.Key) bool {
	return k.nearby(key) && !k.facts.Barred(key) && !k.facts.Roster.Authority().IsVoucher(key)
}

// downhill returns the linked neighbours with lower keys, lowest first.
func (k *Keeper) downhill() []wire.Key {
	lower := slices.DeleteFunc(k.cfg.Host.Links(), func(key wire.Key) bool { return key.Compare(k.self) >= 0 || !k.neighbour(key) })
	slices.SortFunc(lower, wire.Key.Compare)
	return lower
}

// appeal asks the deputy that answered last, or else starts from each neighbour in turn.
func (k *Keeper) appeal() {
	h, now := &k.holder, k.now.Boot
	a := &h.appeal
	if !h.lapsed() || h.bypass || now-h.began < deputyWait || now >= h.leftTill || now < a.quietTill || !k.neighbour(k.self) {
		return
	}
	if !a.heard {
		a.to = k.self
		if lower := k.downhill(); len(lower) > 0 {
			a.to = lower[a.turn%len(lower)]
			a.turn++
		}
	}
	k.askDeputy(a.to)
}

func (k *Keeper) askDeputy(deputy wire.Key) {
	h := &k.holder
	h.appeal.to, h.appeal.heard = deputy, false
	k.send(deputy, Message{Request: &Request{Nonce: k.mint.nonce(h.nonceAt), Fresh: true, Relay: true}})
}

// referred follows a referral only downhill, so that no chain of them is endless.
func (k *Keeper) referred(from, to wire.Key) {
	if h := &k.holder; h.asking && from == h.appeal.to && !h.appeal.heard && to.Compare(from) < 0 && k.neighbour(to) {
		k.askDeputy(to)
	}
}

// deputise answers an appeal.
func (k *Keeper) deputise(from wire.Key, r Request) {
	if !r.Relay || r.Purpose != Own || !k.neighbour(from) || !k.neighbour(k.self) {
		return
	}
	if lower := k.downhill(); len(lower) > 0 {
		k.send(from, Message{Refer: &lower[0]})
		return
	}
	k.relay.queue[from] = &request{Request: r, device: from}
	k.send(from, Message{Wait: &r.Nonce})
}

// lookouts returns whom a deputy asks until one of them grants: the vouchers off
// site that it is linked to, and its first M-1, of which one at least is honest if
// the gateway is not. They never change, so that a silence opens no new paths.
func (k *Keeper) lookouts(offSite []wire.Key) []wire.Key {
	first, links := max(k.facts.Roster.Authority().M()-1, 1), k.cfg.Host.Links()
	var lookouts []wire.Key
	for i, v := range offSite {
		if i < first || slices.Contains(links, v) {
			lookouts = append(lookouts, v)
		}
	}
	return lookouts
}
