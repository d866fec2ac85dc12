package desk

import (
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/people/desk/wallet"
	"qmesh/internal/people/search"
)

// maxFound is how many devices a search returns, which is more than a clinic has.
const maxFound = 100

// found is the best of the devices that match a search.
type found struct {
	Devices []wallet.Device `json:"devices"`
	Total   int             `json:"total"`
}

// find returns the members that match a query, as package search reads it. An empty query matches none.
func find(l *chain.Ledger, query string) (best found) {
	if strings.TrimSpace(query) == "" {
		return best
	}
	suspended := lists.Set(l.Suspended())
	var members []search.Device
	for m := range l.Roster().Scan() {
		if !l.Barred(m.Key) {
			d := search.Device{Name: m.Name, Owner: m.Owner, Key: m.Key, Networks: m.Networks, Tags: m.Tags}
			if suspended[m.Key] {
				d.Notes = search.Suspended
			}
			members = append(members, d)
		}
	}
	lists.Sort(members, func(a, b search.Device) int { return strings.Compare(a.Name, b.Name) })
	matches := search.Find(members, query)
	best.Total = len(matches)
	for _, i := range matches[:min(len(matches), maxFound)] {
		best.Devices = append(best.Devices, wallet.DeviceOf(l.Roster(), members[i].Key))
	}
	return best
}
