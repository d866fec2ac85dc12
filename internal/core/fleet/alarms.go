package fleet

import (
	"maps"
	"slices"

	"qmesh/internal/core/view"
)

// Alarms returns the sites that are owed a SiteBack. It changes only in a call that has events.
func (n *Node) Alarms() []string { return slices.Sorted(maps.Keys(n.raised)) }

// Inherit gives a new Node an earlier run's Alarms, however old. It ends each once it sees that the cause is gone.
func (n *Node) Inherit(networks ...string) {
	if n.raised == nil {
		n.raised = map[string]bool{}
	}
	for _, network := range networks {
		n.raised[network] = true
	}
}

func (n *Node) alert(kind view.Kind, network, what string) {
	if kind == view.SiteDark {
		n.Inherit(network)
	} else {
		delete(n.raised, network)
	}
	n.out.Events = append(n.out.Events, view.Event{Kind: kind, Site: network, Detail: network + " " + what})
}

// endAlarms goes by how each site is now, and not by what this run has seen of it.
func (n *Node) endAlarms(home string, mostLate bool) {
	for _, network := range n.Alarms() {
		i := slices.IndexFunc(n.sites, func(s *site) bool { return s.network == network })
		if i < 0 {
			n.alert(view.SiteBack, network, "is no longer a site of the mesh")
			continue
		}
		switch sp := n.best(n.sites[i]); {
		case sp == nil || n.late(sp):
		case network != home:
			n.alert(view.SiteBack, network, "is answering again")
		case !mostLate:
			n.alert(view.SiteBack, network, "hears most other sites again")
		}
	}
}
