package hubs

import (
	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
)

// Duty orders some sorted hubs: the ones that the admins have named for the panel, and then the widest.
func Duty(hubs []wire.Key, by directory.Ranking) pace.Duty {
	named := by.Roster.Panel()
	if len(named)+len(by.Uplinks)+len(by.Roster.Hubs()) == 0 {
		return pace.Duty{}
	}
	hubs = by.Widest(hubs)
	first := lists.Among(hubs, named)
	return pace.Duty{Hubs: append(first, lists.Without(hubs, named)...), Named: len(first)}
}
