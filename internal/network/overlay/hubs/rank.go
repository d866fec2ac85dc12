package hubs

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
)

// Callers choose a hub in proportion to its uplink, and the widest hubs take the duties.

// A hub that gives no rate counts as usualUplink. None counts as more than WidestUplink, or one claim would draw every caller.
const usualUplink, WidestUplink directory.Kbits = 20_000, 200_000

// Uplinks holds the rates that hubs have given.
type Uplinks = map[wire.Key]directory.Kbits

func weight(uplinks Uplinks, hub wire.Key) directory.Kbits {
	return min(cmp.Or(uplinks[hub], usualUplink), WidestUplink)
}

// Duty orders some sorted hubs: the named ones, and then the widest.
func Duty(hubs, named []wire.Key, uplinks Uplinks) pace.Duty {
	if len(named)+len(uplinks) == 0 {
		return pace.Duty{}
	}
	hubs = slices.SortedStableFunc(slices.Values(hubs), func(a, b wire.Key) int { return cmp.Compare(weight(uplinks, b), weight(uplinks, a)) })
	first := lists.Among(hubs, named)
	return pace.Duty{Hubs: append(first, lists.Without(hubs, named)...), Named: len(first)}
}

// Shuffle orders keys by a score that seed gives each, so that adding or dropping
// one key leaves the order of the others, and every key is as likely to come first. It drops repeats.
func Shuffle(seed wire.Key, keys []wire.Key) []wire.Key {
	return order(seed, keys, func(_ wire.Key, draw float64) float64 { return draw })
}

// Rank is Shuffle for hubs, of which each is as likely to come first as its uplink is wide. It is weighted rendezvous hashing.
func Rank(seed wire.Key, hubs []wire.Key, uplinks Uplinks) []wire.Key {
	return order(seed, hubs, func(hub wire.Key, draw float64) float64 { return -math.Log1p(-draw) / float64(weight(uplinks, hub)) })
}

// order sorts by a score that follows from each key's draw, which lies from 0 to 1.
func order(seed wire.Key, keys []wire.Key, score func(key wire.Key, draw float64) float64) []wire.Key {
	type scored struct {
		score float64
		index int
	}
	mask, all := wire.Digest("neighbours/1", seed), make([]scored, len(keys))
	for i, key := range keys {
		var mixer rand.PCG
		// The first bytes are left out because they order the LAN and the ring.
		mixer.Seed(binary.BigEndian.Uint64(mask[:]), binary.BigEndian.Uint64(key[len(key)/2:]))
		all[i] = scored{score(key, float64(mixer.Uint64()>>11)/(1<<53)), i}
	}
	slices.SortFunc(all, func(a, b scored) int {
		if a.score == b.score {
			return keys[a.index].Compare(keys[b.index])
		}
		return cmp.Compare(a.score, b.score)
	})
	return slices.Compact(lists.Map(all, func(s scored) wire.Key { return keys[s.index] }))
}
