package cli

import (
	"cmp"
	"context"
	"time"

	"qmesh/internal/core/signer"
)

// closingRest is the most rounds that an agent lets pass between two roll calls for a closing.
const closingRest = 60

// closingPatience is how many rounds the other agents get to approve a closing. Any that are running have called the roll by then.
const closingPatience = 4 * closingRest

// A rollCalls paces an agent's roll calls, which fail for as long as some device is off. It starts afresh for each set of admins.
type rollCalls struct {
	admins uint64
	next   time.Time
	rest   time.Duration
	// approved is when the agent first saw its approval of the closing wait.
	approved time.Time
}

// closingMayBeDue reports whether a former quorum was open when the agent last read the log, and it is time to look again.
func (g *agent) closingMayBeDue() bool {
	if admins := g.ledger.Head().AdminsEntry().Position; admins != g.calls.admins {
		g.calls = rollCalls{admins: admins}
	}
	return signer.FormerPower(g.ledger) != "" && time.Now().After(g.calls.next)
}

// closing approves the change that ends the former quorums' power, once every site has answered that it knows today's admins.
// A restored voucher takes a new entry for the admins' word that the mesh is to go on, so the vouchers must be answering too.
// If too few agents join in, it takes the approval back, so that the closing holds up no other change.
func (g *agent) closing(ctx context.Context) (d decision) {
	if !g.closingMayBeDue() || g.refresh(ctx) != nil {
		return d
	}
	c := &g.calls
	c.rest = min(max(2*c.rest, g.every), closingRest*g.every)
	c.next = time.Now().Add(c.rest)
	if item, waits := g.view.OpenClosing(); waits {
		if c.approved = cmp.Or(c.approved, time.Now()); time.Since(c.approved) > closingPatience*g.every {
			d.reject = []signer.Item{item}
		}
		return d
	}
	if item, due := g.view.Closing(); due && g.everySiteIsLevel(ctx, true) && g.vouchersAnswer(ctx) {
		c.approved = time.Now()
		d.approve, d.proposal = []signer.Item{item}, true // so that the record keeps no approval which the others cannot see
	}
	return d
}

// withdrawClosing calls the roll afterwards, as "reject" does, so that the agent's vote for the closing binds it no longer.
func (g *agent) withdrawClosing(ctx context.Context, d decision) error {
	defer func() { g.word = word{} }()
	if _, _, err := g.signPastDoubts(ctx, d); err != nil {
		return err
	}
	g.printf("%s took back %s, which too few agents have approved", time.Now().Format(time.RFC3339), d.reject[0].ID)
	return nil
}
