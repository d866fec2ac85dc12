// Package rendezvous orders keys by rendezvous hashing. Each seed has an order of its own, which
// anyone can work out, and adding or dropping one key leaves the order of the others.
package rendezvous

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// Shuffle returns an order in which every key is as likely to come first. It drops repeats.
func Shuffle(seed wire.Key, keys []wire.Key) []wire.Key {
	return Rank(seed, keys, func(int) float64 { return 1 })
}

// Rank is Shuffle for keys that come first in proportion to a weight, which is given by their place in keys.
func Rank(seed wire.Key, keys []wire.Key, weight func(i int) float64) []wire.Key {
	all := score(seed, keys, weight)
	slices.SortFunc(all, scored.compare)
	return slices.Compact(lists.Map(all, func(s scored) wire.Key { return *s.key }))
}

// First returns the first of Rank without sorting the rest. There must be a key.
func First(seed wire.Key, keys []wire.Key, weight func(i int) float64) wire.Key {
	return *slices.MinFunc(score(seed, keys, weight), scored.compare).key
}

type scored struct {
	score float64
	key   *wire.Key
}

func (s scored) compare(other scored) int {
	if s.score == other.score {
		return s.key.Compare(*other.key)
	}
	return cmp.Compare(s.score, other.score)
}

func score(seed wire.Key, keys []wire.Key, weight func(i int) float64) []scored {
	mask, all := wire.Digest("neighbours/1", seed), make([]scored, len(keys))
	for i, key := range keys {
		var mixer rand.PCG
		// The first bytes are left out because they order the LAN and the ring.
		mixer.Seed(binary.BigEndian.Uint64(mask[:]), binary.BigEndian.Uint64(key[len(key)/2:]))
		draw := float64(mixer.Uint64()>>11) / (1 << 53)
		all[i] = scored{-math.Log1p(-draw) / weight(i), &keys[i]}
	}
	return all
}
