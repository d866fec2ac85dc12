package hubs

import (
	"cmp"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/rendezvous"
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

// Rank orders hubs for a key. Each is as likely to come first as its uplink is wide.
func Rank(seed wire.Key, hubs []wire.Key, uplinks Uplinks) []wire.Key {
	return rendezvous.Rank(seed, hubs, func(i int) float64 { return float64(weight(uplinks, hubs[i])) })
}
