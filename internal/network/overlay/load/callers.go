package load

import (
	"cmp"

	"qmesh/internal/network/column"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/peers"
)

const (
	// MostCallers is how many devices off site a hub takes on before it says that it is full.
	MostCallers = 4000
	// perCaller sends an order to all of them in a quarter of a second.
	perCaller directory.Kbits = 25
)

// Callers counts a hub's followers. A hub that is full sends newcomers to the others, and never refuses one that stays.
type Callers struct {
	// Most is 0 for MostCallers.
	Most int

	ev    *event.Context
	peers *peers.Table
	// count is of the followers that there was room for. surplus marks the rest.
	count   int
	surplus *column.Column[bool]
}

// NewCallers returns a count of none.
func NewCallers(ev *event.Context, table *peers.Table, most int) *Callers {
	return &Callers{Most: most, ev: ev, peers: table, surplus: column.New(&table.Slots, false)}
}

// Welcome decides whether there is room for a new follower. There always is for a voucher, on which a whole site depends.
func (c *Callers) Welcome(p *peers.Peer) {
	c.surplus.Reset(p.Slot)
	switch {
	case c.ev.Near(p.Key), c.ev.View.IsVoucher(p.Key):
	case c.count >= c.room():
		*c.surplus.Edit(p.Slot) = true
	default:
		c.count++
	}
}

// IsSurplus reports whether there was no room for a peer when it began to follow.
func (c *Callers) IsSurplus(p *peers.Peer) bool { return *c.surplus.Read(p.Slot) }

// room falls with the uplink, or the wide hubs would send their surplus to the thin ones.
func (c *Callers) room() int {
	bears := cmp.Or(c.ev.Around.Uplinks[c.ev.View.Self], directory.WidestUplink) / perCaller
	return min(cmp.Or(c.Most, MostCallers), int(bears))
}

// Recount leaves out those that have gone.
func (c *Callers) Recount() {
	c.count = peers.Count(c.peers.All(), func(p *peers.Peer) bool { return c.peers.Follows(p) && !c.IsSurplus(p) })
}
