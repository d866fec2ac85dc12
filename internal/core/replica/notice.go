package replica

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/roster"
)

// Notice returns a message that proves a key's removal to that device itself, or nil if none is held.
// It finds an old entry only once EverGateway has read it.
func (r *Replica) Notice(key wire.Key) ([]byte, error) {
	b := r.ledger.Against([]wire.Key{key})
	decision, err := account.ReadDecision(r, key)
	switch {
	case !b.Empty():
	case decision.Certificate != nil:
		b.Removals = append(b.Removals, decision.Certificate)
	case len(decision.Orders) > 0:
		b.Orders = decision.Orders
	case r.pastGateways.removedAt[key] > 0: // it passed that entry by a checkpoint
		record, _ := r.ledger.Record(r.pastGateways.removedAt[key])
		r.addLogged(&b, r.ledger.OrderIn(record))
	default:
		for _, voted := range r.ledger.LoggedOrders(1) {
			if slices.Contains(voted.Keys, key) {
				r.addLogged(&b, voted)
			}
		}
	}
	if messages := r.urgentMessages(b, nil); len(messages) > 0 {
		return Frame(KindUrgent, messages[0].EncodeUrgent()), nil
	}
	return nil, err
}

// These bound the time for which one call of EverGateway holds the replica.
const entriesPerRecall, bytesPerRecall = 50, 1 << 20

// pastGateways holds the devices that the first read entries made gateways.
type pastGateways struct {
	read uint64
	keys map[wire.Key]bool
	// removedAt gives the entry that removed each, if one has.
	removedAt map[wire.Key]uint64
}

// EverGateway is Roster.WasGateway for a device whose place is forgotten, or had changed by its removal. It goes by the entries that this
// device holds, which at a voucher are all. Call it until it is sure, since each call reads only a few.
func (r *Replica) EverGateway(key wire.Key) (was, sure bool) {
	g := &r.pastGateways
	if g.keys == nil {
		g.keys, g.removedAt = map[wire.Key]bool{}, map[wire.Key]uint64{}
	}
	for end, bytes := min(g.read+entriesPerRecall, r.length()), 0; g.read < end && bytes < bytesPerRecall; g.read++ {
		record, held := r.ledger.Record(g.read)
		if !held {
			return g.keys[key], true
		}
		bytes += len(record.Entry.Body)
		for _, c := range record.Entry.SkimGateways() {
			g.note(c)
		}
	}
	return g.keys[key], g.read >= r.length()
}

func (g *pastGateways) note(c roster.Change) {
	for _, key := range c.Remove {
		if g.keys[key] && g.removedAt[key] == 0 {
			g.removedAt[key] = g.read
		}
	}
	for _, key := range c.AddVouchers {
		g.keys[key] = true
	}
	for _, m := range c.Add {
		if m.Phone() {
			g.keys[m.Via] = true
		}
		if len(m.Routes) > 0 || g.keys[c.Replaces] {
			g.keys[m.Key] = true
		}
	}
	for _, e := range c.Edit {
		if e.Via != (wire.Key{}) {
			g.keys[e.Via] = true
		}
		if len(e.AddRoutes) > 0 || e.Standby != nil {
			g.keys[e.Key] = true
		}
	}
}
