package wallet

import (
	"slices"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/people/search"
)

// A Device is a member, as an admin would recognise it.
type Device struct {
	Name     string   `json:"name"`
	Owner    string   `json:"owner,omitempty"`
	Key      wire.Key `json:"key"`
	Networks []string `json:"networks"`
	Tags     []string `json:"tags"`
}

func device(r *roster.Roster, key wire.Key) Device {
	d := Device{Name: signer.DeviceName(r, key), Key: key}
	if m, ok := r.Member(key); ok {
		d.Owner, d.Networks, d.Tags = m.Owner, m.Networks, m.Tags
	}
	return d
}

// maxFound is how many devices a search returns, which is more than a clinic has.
const maxFound = 100

// Found is the best of the devices that match a search.
type Found struct {
	Devices []Device `json:"devices"`
	Total   int      `json:"total"`
}

// Find returns the members that match a query, as package search reads it. An empty query matches none.
func Find(l *chain.Ledger, query string) (found Found) {
	if strings.TrimSpace(query) == "" {
		return found
	}
	var members []search.Device
	for m := range l.Roster().Scan() {
		if !l.Barred(m.Key) {
			members = append(members, search.Device{Name: m.Name, Owner: m.Owner, Key: m.Key, Networks: m.Networks, Tags: m.Tags})
		}
	}
	slices.SortFunc(members, func(a, b search.Device) int { return strings.Compare(a.Name, b.Name) })
	matches := search.Find(members, query)
	found.Total = len(matches)
	for _, i := range matches[:min(len(matches), maxFound)] {
		found.Devices = append(found.Devices, device(l.Roster(), members[i].Key))
	}
	return found
}
