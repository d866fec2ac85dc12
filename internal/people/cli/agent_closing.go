package cli

import (
	"context"
	"time"

	"qmesh/internal/core/signer"
)

// closingRest is the most rounds that an agent lets pass between two roll calls for a closing.
const closingRest = 60

// A rollCalls paces an agent's roll calls, which fail for as long as some device is off. It starts afresh for each set of admins.
type rollCalls struct {
	admins uint64
	next   time.Time
	rest   time.Duration
}

// closingMayBeDue reports whether a former quorum was open when the agent last read the log, and it is time to look again.
func (g *agent) closingMayBeDue() bool {
	if admins := g.ledger.Head().AdminsEntry().Position; admins != g.calls.admins {
		g.calls = rollCalls{admins: admins}
	}
	return signer.FormerPower(g.ledger) != "" && time.Now().After(g.calls.next)
}

// closing returns the change that ends the former quorums' power, once every site has answered that it knows today's admins.
// A restored voucher takes a new entry for the admins' word that the mesh is to go on, so the vouchers must be answering too.
func (g *agent) closing(ctx context.Context) []signer.Item {
	if !g.closingMayBeDue() || g.refresh(ctx) != nil {
		return nil
	}
	g.calls.rest = min(max(2*g.calls.rest, g.every), closingRest*g.every)
	g.calls.next = time.Now().Add(g.calls.rest)
	item, due := g.view.Closing()
	if !due || !g.everySiteIsLevel(ctx, true) || !g.vouchersAnswer(ctx) {
		return nil
	}
	return []signer.Item{item}
}
