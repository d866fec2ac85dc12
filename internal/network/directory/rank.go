package directory

import (
	"cmp"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/rendezvous"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A hub that the log does not list counts as UsualUplink if it gives no rate, and never as more than WidestUplink, or one claim would draw every caller.
const UsualUplink, WidestUplink Kbits = 20_000, 200_000

// A Ranking orders hubs. Those that the log lists come first, by the log's weights. The rest follow, by the rates in their
// own records. So what a device learns of other hubs never changes its first choices, and an unlisted hub stands by.
type Ranking struct {
	Roster  *roster.Roster
	Uplinks map[wire.Key]Kbits
}

// For orders some hubs for a device. That one order gives its sources, the holders of its record and its relays.
func (r Ranking) For(device wire.Key, hubs []wire.Key) []wire.Key {
	listed, rest := r.split(hubs)
	return append(roster.RankHubs(device, listed), rendezvous.Rank(device, rest, func(i int) float64 { return float64(r.uplink(rest[i])) })...)
}

// Widest orders some hubs alike for all devices. Equals keep their order.
func (r Ranking) Widest(hubs []wire.Key) []wire.Key {
	listed, rest := r.split(hubs)
	lists.SortStable(listed, func(a, b roster.Hub) int { return cmp.Compare(b.Weight, a.Weight) })
	slices.SortStableFunc(rest, func(a, b wire.Key) int { return cmp.Compare(r.uplink(b), r.uplink(a)) })
	return append(roster.HubKeys(listed), rest...)
}

func (r Ranking) split(hubs []wire.Key) (listed []roster.Hub, rest []wire.Key) {
	all := r.Roster.Hubs()
	listed = make([]roster.Hub, 0, min(len(hubs), len(all)))
	for _, key := range hubs {
		if next := len(listed); next < len(all) && all[next].Key == key { // as when they are all there, and sorted
			listed = append(listed, all[next])
		} else if hub, ok := r.Roster.Hub(key); ok {
			listed = append(listed, hub)
		} else {
			rest = append(rest, key)
		}
	}
	return listed, rest
}

func (r Ranking) uplink(hub wire.Key) Kbits {
	return min(cmp.Or(r.Uplinks[hub], UsualUplink), WidestUplink)
}
