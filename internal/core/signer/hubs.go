package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func (d *describer) hubs(c *roster.Change) {
	for _, key := range c.DropHubs {
		d.say("take %s off the list of hubs", d.device(key))
	}
	for _, h := range c.AddHubs {
		d.say("list %s as a hub at %s, with weight %d", d.device(h.Key), list(h.Endpoints), h.Weight)
	}
}

// hubs says where the list of hubs changes other than as the change's own lines say.
func (p *previewer) hubs(c roster.Change) {
	was, is := servingHubs(p.before), servingHubs(p.after)
	previewEach(p, lists.Without(roster.HubKeys(was), slices.Concat(roster.HubKeys(is), c.DropHubs)), p.lostHub)
	previewEach(p, c.AddHubs, func(h roster.Hub) {
		if p.after.Has(h.Key) && !p.after.Authority().IsVoucher(h.Key) {
			p.say("WARNING: %s is no voucher, so no device will use it as a hub", p.after.Label(h.Key))
		}
	})
	switch {
	case len(was) == 0 && len(is) > 0:
		p.say("the log lists no hub so far, and devices will then turn first to these %d", len(is))
	case len(was) > 0 && len(is) == 0:
		p.say("the log will list no hub, so devices will find the hubs by those hubs' own records")
	}
}

func (p *previewer) lostHub(key wire.Key) {
	if heir := p.after.Holder(key); heir != key {
		p.say("%s is a listed hub, and its successor is not: once that runs, use 'qmesh hub add %s'", p.before.Label(key), p.after.Label(heir))
	} else {
		p.say("%s is a listed hub, and its callers will move to the others", p.before.Label(key))
	}
}

func servingHubs(r *roster.Roster) []roster.Hub { return (&view.View{Roster: r}).Hubs() }
