package wallet

import (
	"qmesh/internal/base/lists"
	"qmesh/internal/core/signer"
)

// Checking one change applies all the others, and a theft's card waits meanwhile. So a table applies about maxApplied in all.
const maxApplied = 2500

const unchecked = "WARNING: too many changes wait to check yet what this one does together with them. Answer those above it first."

// together returns what each item does only together with the others, by its id. If there are too many, it checks the first that want an answer.
func (t *Table) together(waiting []signer.Item) map[string][]string {
	bearing := lists.Filter(waiting, func(item signer.Item) bool {
		c := item.Change()
		return item.Stage != signer.Saved && !item.Rejected && len(c.Edit)+len(c.Networks)+len(c.Add) > 0
	})
	most := max(1, maxApplied/max(1, len(bearing)))
	if len(bearing) > most {
		bearing = lists.Filter(bearing, func(item signer.Item) bool { return !item.Approved && !item.Settled() })
	}
	lines := map[string][]string{}
	for i, item := range bearing {
		if i < most {
			lines[item.ID] = signer.PreviewTogether(t.session.Saved(), []signer.Item{item}, waiting)
		} else {
			lines[item.ID] = []string{unchecked}
		}
	}
	return lines
}
