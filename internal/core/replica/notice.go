package replica

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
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
const entriesPerRecall, bytesPerRecall = 50, 128 << 10

// pastGateways holds the devices that the first read entries made gateways.
type pastGateways struct {
	read uint64
	keys map[wire.Key]bool
	// removedAt gives the entry that removed each, if one has.
	removedAt map[wire.Key]uint64
	seen      seenRemovals
}

// seenRemovals follows the removals that a voucher has accepted one by one. A removal of hundreds pushes its own first
// devices' places out of the roster, and any of those that still calls would have every hub read the whole log.
type seenRemovals struct {
	// members is the roster that it has followed up to, from one whose removals had the serial number since.
	members *roster.Roster
	since   uint64
	// gateways holds those of the removed that were gateways.
	gateways map[wire.Key]bool
}

// follow takes in some news, which has left a roster at the head.
func (s *seenRemovals) follow(self wire.Key, news chain.News, head *roster.Roster) {
	if !head.Authority().IsVoucher(self) { // which holds few entries
		*s = seenRemovals{}
		return
	}
	if s.members == nil || news.Jumped {
		*s = seenRemovals{members: head, since: head.Removals().Serial, gateways: map[wire.Key]bool{}}
		return
	}
	for _, n := range news.Accepted {
		for _, key := range lists.Filter(n.Removes, s.members.WasGateway) {
			s.gateways[key] = true
		}
		s.members = n.Roster
	}
}

func (s *seenRemovals) wasNoGateway(key wire.Key) bool {
	return s.members != nil && s.members.RemovedAfter(key, s.since) && !s.gateways[key]
}

// EverGateway is Roster.WasGateway for a device whose place the roster has forgotten. It goes by the entries that this
// device holds, which at a voucher are all. Call it until it is sure, since each call reads only a few.
func (r *Replica) EverGateway(key wire.Key) (was, sure bool) {
	g := &r.pastGateways
	if g.seen.wasNoGateway(key) {
		return false, true
	}
	if g.keys == nil {
		g.keys, g.removedAt = map[wire.Key]bool{}, map[wire.Key]uint64{}
	}
	for end, bytes := min(g.read+entriesPerRecall, r.length()), 0; g.read < end && bytes < bytesPerRecall; g.read++ {
		record, held := r.ledger.Record(g.read)
		if !held {
			return g.keys[key], true
		}
		bytes += len(record.Entry.Body)
		body, _ := record.Entry.Open() // it was opened when it was accepted
		for _, c := range body.Changes {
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
