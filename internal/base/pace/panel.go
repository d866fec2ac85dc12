package pace

import (
	"slices"

	"qmesh/internal/base/wire"
)

// Few is as many vouchers as can all ask each other at little cost.
const Few = 12

// Panel splits sorted vouchers into those that the others turn to, and the rest, hubs first in each.
// A round through a panel of fixed size costs messages in proportion to the vouchers. It is all of
// a few vouchers. Among more it is only hubs, unless that leaves too few for m of them to outlast m-1 liars.
func Panel(vouchers, hubs []wire.Key, m int) (panel, rest []wire.Key) {
	var open, others []wire.Key
	for _, key := range vouchers {
		if _, hub := slices.BinarySearchFunc(hubs, key, wire.Key.Compare); hub {
			open = append(open, key)
		} else {
			others = append(others, key)
		}
	}
	all, most := append(open, others...), max(Few, 4*m)
	if len(all) <= most {
		return all, nil
	}
	size := min(max(len(open), 2*m-1), most)
	return all[:size:size], all[size:]
}
