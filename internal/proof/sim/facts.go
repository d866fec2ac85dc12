package sim

import (
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// changeFacts has a few admins each list or drop a hub, or give or withdraw a rule with a pattern, as they see them at their desks.
func (w *world) changeFacts() {
	hub := w.nodes[w.rng.IntN(min(w.Vouchers, 2))].key
	for range 1 + w.rng.IntN(3) {
		a, at := w.anyAdmin()
		if a == nil {
			return
		}
		a.run(at, func(s *signer.Session) {
			listing := roster.Hub{Key: hub, Endpoints: []string{"hub.test:41820"}, Weight: pick[uint32](w.rng, 10, 20, 30)}
			c := pick(w.rng, roster.Change{AddHubs: []roster.Hub{listing}}, roster.Change{DropHubs: []wire.Key{hub}})
			if rule, err := policy.ParseRule(s.Roster(), "network:site-* -> any tcp/22"); err == nil && w.chance(0.3) {
				rules := []roster.Rule{rule}
				c = roster.Change{Networks: []roster.NetworkEdit{pick(w.rng, roster.NetworkEdit{Name: "far", Allow: rules}, roster.NetworkEdit{Name: "far", Revoke: rules})}}
			}
			a.want(s, signer.Proposal{Change: c})
		})
	}
}
