package gossip

import (
	"maps"
	"slices"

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
	view       *view.View
	nearby     []wire.Key // heard on this LAN
	contacts   []wire.Key // the invitation's vouchers
	standingOf func(wire.Key) standing
}

// demands says whom this device dials. The first demand is its way out: the one
// to retry fastest when it is unmet.
func (s surroundings) demands() []demand {
	v := s.view
	var all []demand
	switch _, member := v.Member(v.Self); {
	case !member:
		all = []demand{{s.shuffled(v.Self, slices.Concat(s.contacts, v.Roster.Anchors(v.Self))), 2}}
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
// two random chords each, which keep paths short.
func (s surroundings) voucherDemands() []demand {
	v := s.view
	vouchers := v.Roster.Authority().Vouchers
	i, _ := v.Roster.Authority().VoucherIndex(v.Self)
	ring := s.usable(slices.Concat(vouchers[i:], vouchers[:i]))
	return []demand{{s.shuffled(v.Self, ring), 2}, {ring, 1}}
}

// deviceDemands gives a device routes to M vouchers that no one voucher controls.
//
// On a LAN, it links to its gateway and to a few neighbours with lower keys. The
// devices that find too few of those are the site's scouts, and link off site.
// When a scout goes, the next lowest key finds itself short and takes over, so
// there is no election. A device with few neighbours links off site by itself.
func (s surroundings) deviceDemands() []demand {
	v := s.view
	m := v.Roster.Authority().M()
	width := max(m, 3)

	var gateways, remote, lower []wire.Key
	for _, key := range s.usable(v.Roster.Anchors(v.Self)) {
		if slices.Contains(s.nearby, key) {
			gateways = append(gateways, key)
		} else {
			remote = append(remote, key)
		}
	}
	neighbours := 0
	for _, key := range s.usable(s.nearby) {
		if _, ok := v.Member(key); !ok || v.IsVoucher(key) {
			continue
		}
		if key.Compare(v.Self) < 0 {
			lower = append(lower, key)
		}
		if s.standingOf(key) == linked {
			neighbours++
		}
	}
	lan := demand{s.shuffled(v.Self, lower), width}
	_, short := lan.wanted(s.standingOf)
	anchors := slices.Concat(gateways, remote)
	switch {
	case short == 0 && len(gateways) > 0:
		return []demand{{gateways, 1}, lan}
	case short == 0:
		return []demand{{anchors, 1}, lan}
	case neighbours < width || len(gateways) == 0:
		return []demand{{anchors, max(m, 2)}, lan}
	}
	// Scouts share one order of the remote vouchers and take every width-th, so
	// that they reach different ones.
	remote = s.shuffled(gateways[0], remote)
	var mine []wire.Key
	for i := (short - 1) % max(len(remote), 1); i < len(remote); i += width {
		mine = append(mine, remote[i])
	}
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

// shuffled orders the usable keys by their distance from a point that seed
// fixes, so that adding or dropping one key leaves the order of the others.
func (s surroundings) shuffled(seed wire.Key, keys []wire.Key) []wire.Key {
	mask := wire.Digest("neighbours/1", seed)
	keys = s.usable(keys)
	slices.SortFunc(keys, func(a, b wire.Key) int {
		// The first bytes are left out because they order the LAN and the ring.
		for i := len(a) / 2; i < len(a); i++ {
			if a[i] != b[i] {
				return int(a[i]^mask[i]) - int(b[i]^mask[i])
			}
		}
		return a.Compare(b)
	})
	return slices.Compact(keys)
}
