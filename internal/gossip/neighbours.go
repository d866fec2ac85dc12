package gossip

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"qmesh/internal/path"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// A demand asks for links to the first count of its candidates that answer.
type demand struct {
	candidates []wire.Key
	count      int
}

// A standing says how dialling a peer is going.
type standing int

const (
	untried standing = iota // or being dialled, and not late yet
	linked
	failing
)

// maxFailing bounds how many silent candidates one demand keeps trying.
const maxFailing = 200

// wanted lists the candidates to dial or keep. It includes the failing ones
// that rank above the last one needed, so that links return to the best peers.
func (d demand) wanted(standingOf func(wire.Key) standing) (keys []wire.Key, short int) {
	short = d.count
	for i, key := range d.candidates {
		if short == 0 || i >= d.count+maxFailing {
			break
		}
		keys = append(keys, key)
		if standingOf(key) != failing {
			short--
		}
	}
	return keys, short
}

// surroundings is what the choice of neighbours depends on.
type surroundings struct {
	view     *view.View
	nearby   []wire.Key // heard on this LAN
	contacts []wire.Key // the invitation's vouchers
	// doors lists those nearby that a waiting device can fetch the membership from, to spare the uplink.
	doors   func() []wire.Key
	reaches map[wire.Key]path.Reach
	// starting is set until the LAN has had time to show itself.
	starting bool
	// ownWayOut is set if this machine does not use its site's uplink, so the site's links say nothing of its reach.
	ownWayOut bool
	// siteAdrift is set while the gateway or the scouts say that they have lost every other site.
	siteAdrift bool
	standingOf func(wire.Key) standing
}

// demands says whom this device dials. The first demand is its way out: the one
// to retry fastest when it is unmet.
func (s surroundings) demands() []demand {
	v := s.view
	var all []demand
	switch _, member := v.Member(v.Self); {
	case !member:
		all = []demand{{s.shuffled(v.Self, slices.Concat(s.contacts, v.Roster.Anchors(v.Self))), 2}, {s.shuffled(v.Self, s.doors()), 1}}
	case v.IsVoucher(v.Self):
		all = s.voucherDemands()
	default:
		all = s.deviceDemands()
	}
	// With too few vouchers in reach, a device turns to whoever it can find. They
	// keep removals moving, and may hold the entries that introduce new vouchers.
	if _, short := all[0].wanted(s.standingOf); short > 0 {
		all = append(all, demand{s.others(), 3})
	}
	return all
}

// voucherDemands joins the vouchers in a ring, which keeps them connected, with
// two random chords each, which keep paths short. If only some are reachable, those
// form the ring, and the others hang from it.
func (s surroundings) voucherDemands() []demand {
	v := s.view
	vouchers := v.Roster.Authority().Vouchers
	i, _ := v.Roster.Authority().VoucherIndex(v.Self)
	ring := s.usable(slices.Concat(vouchers[i:], vouchers[:i]))
	order := s.shuffled(v.Self, ring)
	best := s.reachableFirst(order)
	if s.reaches[v.Self] != path.BehindNAT || len(best) == 0 || s.reaches[best[0]] != path.Reachable {
		return []demand{{best, 2}, {s.reachableFirst(ring), 1}}
	}
	var scouted, spare, rest []wire.Key
	for scout := range min(s.width(), len(order)) {
		scouted = append(scouted, s.share(order, scout)[0])
	}
	for _, key := range best {
		if s.reaches[key] == path.Reachable && !slices.Contains(scouted, key) {
			spare = append(spare, key)
		} else {
			rest = append(rest, key)
		}
	}
	// Its scouts already join it to M vouchers, so one more that is not theirs will do.
	count := min(s.width(), len(best))
	if _, short := (demand{spare, 1}).wanted(s.standingOf); short == 0 && len(s.linkedNeighbours()) >= s.width() {
		count = 1
	}
	return []demand{{append(spare, rest...), count}}
}

// width is how many scouts a site has.
func (s surroundings) width() int { return max(s.view.Roster.Authority().M(), 3) }

// share returns the vouchers that one scout chooses from. Scouts take every width-th of
// an order that the log alone fixes, so no lie about who is reachable can lead two to one.
func (s surroundings) share(order []wire.Key, scout int) (keys []wire.Key) {
	for i := scout; i < len(order); i += s.width() {
		keys = append(keys, order[i])
	}
	return s.reachableFirst(keys)
}

// reachableFirst prefers the vouchers to which a link needs no relay and no punched hole.
// Such a link also keeps the NAT open, so that the voucher can relay for this device.
func (s surroundings) reachableFirst(keys []wire.Key) []wire.Key {
	keys = slices.Clone(keys)
	slices.SortStableFunc(keys, func(a, b wire.Key) int { return cmp.Compare(s.reaches[a], s.reaches[b]) })
	return keys
}

// neighbours lists the members on this LAN that are not vouchers.
func (s surroundings) neighbours() []wire.Key {
	return slices.DeleteFunc(s.usable(s.nearby), func(key wire.Key) bool {
		_, member := s.view.Member(key)
		return !member || s.view.IsVoucher(key)
	})
}

func (s surroundings) linkedNeighbours() []wire.Key {
	return slices.DeleteFunc(s.neighbours(), func(key wire.Key) bool { return s.standingOf(key) != linked })
}

// lanDemand asks for neighbours with lower keys. A device that is short of them is a scout.
func (s surroundings) lanDemand() (lan demand, short int) {
	self := s.view.Self
	lower := slices.DeleteFunc(s.neighbours(), func(key wire.Key) bool { return key.Compare(self) > 0 })
	lan = demand{s.shuffled(self, lower), s.width()}
	_, short = lan.wanted(s.standingOf)
	return lan, short
}

// deviceDemands gives a device routes to M vouchers that no one voucher controls.
//
// On a LAN, it links to its gateway and to a few neighbours with lower keys. The
// devices that find too few of those are the site's scouts, and link off site.
// When a scout goes, the next lowest key finds itself short and takes over, so
// there is no election. A device with few neighbours links off site by itself.
func (s surroundings) deviceDemands() []demand {
	v := s.view
	m, width := v.Roster.Authority().M(), s.width()

	var gateways, remote []wire.Key
	for _, key := range s.usable(v.Roster.Anchors(v.Self)) {
		if slices.Contains(s.nearby, key) {
			gateways = append(gateways, key)
		} else {
			remote = append(remote, key)
		}
	}
	lan, short := s.lanDemand()
	anchors := slices.Concat(gateways, s.reachableFirst(remote))
	switch {
	case s.ownWayOut:
		return []demand{{gateways, 1}, lan, {s.reachableFirst(remote), max(m, 2)}}
	case short == 0 && len(gateways) > 0 && s.siteAdrift:
		return []demand{{gateways, 1}, lan, {s.reachableFirst(remote[:min(width, len(remote))]), 1}}
	case short == 0 && len(gateways) > 0:
		return []demand{{gateways, 1}, lan}
	case s.starting: // or after a power cut every device would dial off site, for a moment
		return []demand{{slices.Concat(gateways, remote), 1}, lan}
	case short == 0:
		return []demand{{anchors, 1}, lan}
	case len(s.linkedNeighbours()) < width-1 || len(gateways) == 0:
		return []demand{{anchors, max(m, 2)}, lan}
	}
	mine := s.share(s.shuffled(gateways[0], remote), (short-1)%max(len(remote), 1))
	return []demand{{mine, min(1, len(mine))}, {gateways, 1}, lan}
}

// others lists the devices to fall back on, the likeliest to answer first.
func (s surroundings) others() []wire.Key {
	v := s.view
	var fellows []wire.Key
	if self, ok := v.Member(v.Self); ok {
		for m := range v.Roster.Members() {
			if !m.Phone() && m.Shares(self) {
				fellows = append(fellows, m.Key)
			}
		}
	}
	var keys []wire.Key
	for _, group := range [][]wire.Key{slices.Collect(maps.Keys(v.Guests)), s.nearby, s.contacts, fellows} {
		keys = append(keys, slices.DeleteFunc(s.shuffled(v.Self, group), func(key wire.Key) bool {
			return v.IsVoucher(key) || slices.Contains(keys, key)
		})...)
	}
	return keys
}

// usable drops this device and barred keys.
func (s surroundings) usable(keys []wire.Key) []wire.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool { return key == s.view.Self || s.view.IsBarred(key) })
}

// shuffled orders the usable keys by a score that seed gives each, so that adding or dropping
// one key leaves the order of the others, and every key is as likely to come first.
func (s surroundings) shuffled(seed wire.Key, keys []wire.Key) []wire.Key {
	mask := wire.Digest("neighbours/1", seed)
	score := func(key wire.Key) uint64 {
		var mixer rand.PCG
		// The first bytes are left out because they order the LAN and the ring.
		mixer.Seed(binary.BigEndian.Uint64(mask[:]), binary.BigEndian.Uint64(key[len(key)/2:]))
		return mixer.Uint64()
	}
	keys = s.usable(keys)
	slices.SortFunc(keys, func(a, b wire.Key) int { return cmp.Or(cmp.Compare(score(a), score(b)), a.Compare(b)) })
	return slices.Compact(keys)
}
