package wallet

import (
	"cmp"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// A Device is a member, as an admin would recognise it.
type Device struct {
	Name     string   `json:"name"`
	Key      wire.Key `json:"key"`
	Networks []string `json:"networks"`
	Tags     []string `json:"tags"`
}

func device(r *roster.Roster, key wire.Key) Device {
	d := Device{Name: signer.DeviceName(r, key), Key: key}
	if m, ok := r.Member(key); ok {
		d.Networks, d.Tags = m.Networks, m.Tags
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

// Find returns the members that have each word of a query in their name, key, a network or a tag.
// Those for which a word is the whole of one come first, so that "clinic-1" is not lost in "clinic-10".
func Find(l *chain.Ledger, query string) (found Found) {
	words := strings.Fields(strings.ToLower(query))
	if len(words) == 0 {
		return found
	}
	whole := map[wire.Key]int{}
	for m := range l.Roster().Members() {
		labels := slices.Concat([]string{m.Name}, m.Networks, m.Tags)
		text := strings.Join(labels, " ")
		lacks := func(word string) bool {
			return !strings.Contains(text, word) && (len(word) < len(m.Key.Short()) || !strings.HasPrefix(m.Key.String(), word))
		}
		if !slices.ContainsFunc(words, lacks) && !l.Barred(m.Key) {
			found.Devices = append(found.Devices, device(l.Roster(), m.Key))
			whole[m.Key] = len(lists.Among(words, labels))
		}
	}
	slices.SortFunc(found.Devices, func(a, b Device) int { return cmp.Or(whole[b.Key]-whole[a.Key], strings.Compare(a.Name, b.Name)) })
	found.Total, found.Devices = len(found.Devices), found.Devices[:min(len(found.Devices), maxFound)]
	return found
}
