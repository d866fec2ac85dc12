package roster

import (
	"qmesh/internal/base/rendezvous"
	"qmesh/internal/base/wire"
)

// RankHubs orders some listed hubs for a device. Anyone who holds the log can so work out which hubs that device uses.
func RankHubs(device wire.Key, hubs []Hub) []wire.Key {
	return rendezvous.Rank(device, HubKeys(hubs), weights(hubs))
}

// FirstHub returns the first of RankHubs. There must be a hub.
func FirstHub(device wire.Key, hubs []Hub) wire.Key {
	return rendezvous.First(device, HubKeys(hubs), weights(hubs))
}

func weights(hubs []Hub) func(int) float64 {
	return func(i int) float64 { return float64(hubs[i].Weight) }
}
