package transport

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/network/packet"
)

// An Origin is what a removal shows of its sender before it is opened.
type Origin uint8

// The origins.
const (
	Unproven Origin = iota
	// FromMember bears the Ticket that this device shares with a member.
	FromMember
	// RelayedForMember comes from a member's address, and is for some other device.
	RelayedForMember
)

const (
	// Each member may put removalRate packets a second into RemovalQueue, and so may all other senders together.
	removalRate, removalBurst = 100, 500
	// What is relayed shows no Ticket that this device knows. It counts as relayedShares senders, and any more as the others'.
	relayedShares = 10
	// Whoever sends more goes to the checks' queue for shutFor.
	shutFor = time.Minute
	// Past mostBudgets members, those that are within their budgets start afresh.
	mostBudgets = 4096
)

// A guard keeps floods out of RemovalQueue. No member pays for another, so however many send an order at once, none is shut out.
type guard struct {
	members map[packet.Ticket]*budget
	others  *budget
	relayed *rate.Limiter
	// regulars are let in while the others are shut out. They are listed only during a flood.
	regulars []packet.Ticket
}

type budget struct {
	*rate.Limiter
	shutUntil time.Time
}

func newGuard() guard {
	return guard{members: map[packet.Ticket]*budget{}, others: newBudget(), relayed: rate.NewLimiter(relayedShares*removalRate, relayedShares*removalBurst)}
}

func newBudget() *budget { return &budget{Limiter: rate.NewLimiter(removalRate, removalBurst)} }

func (b *budget) shut() bool { return !b.shutUntil.IsZero() }

// budgetOf returns the one that pays for a removal. A Regular's pays for whatever bears its ticket, since the kernel goes by that alone.
func (g *guard) budgetOf(ticket packet.Ticket, origin Origin) *budget {
	if origin != FromMember && !slices.Contains(g.regulars, ticket) {
		return g.others
	}
	if g.members[ticket] == nil {
		if len(g.members)%mostBudgets == 0 {
			maps.DeleteFunc(g.members, func(_ packet.Ticket, b *budget) bool { return !b.shut() })
		}
		g.members[ticket] = newBudget()
	}
	return g.members[ticket]
}

// expire lets in those that have been shut out for long enough, and reports whether any still is.
func (g *guard) expire(now time.Time) (anyShut bool) {
	for _, b := range slices.AppendSeq([]*budget{g.others}, maps.Values(g.members)) {
		if now.After(b.shutUntil) {
			b.shutUntil = time.Time{}
		}
		anyShut = anyShut || b.shut()
	}
	return anyShut
}

// admission is the kernel's part. If it has no room for a member that is shut out, Admit drops that member's removals.
func (g *guard) admission() admission {
	a := admission{others: !g.others.shut()}
	for _, ticket := range g.regulars {
		if b := g.members[ticket]; b == nil || !b.shut() {
			a.tickets = append(a.tickets, uint32(ticket))
		}
	}
	for ticket, b := range g.members {
		if b.shut() {
			a.shutTickets = append(a.shutTickets, uint32(ticket))
		}
	}
	slices.Sort(a.shutTickets)
	room := maxRegulars + mostHeavy - len(a.tickets)
	a.shutTickets = a.shutTickets[:min(len(a.shutTickets), room, maxRegulars)]
	return a
}
