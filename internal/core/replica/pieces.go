package replica

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A checkpoint's first pieces bar keys long before its last has crossed a thin uplink, and no order comes with them.
// So the pieces are the proof. A device passes them on to each neighbour at its own head, which verifies them as it did.
// A piece that has only steps goes on too, since the orders that follow it are by the admins that it names.

// pieces holds what has come of a checkpoint, in order. The first proving of them show all that it has barred.
type pieces struct {
	taken   []*chain.Checkpoint
	proving int
}

// onlyAdmins reports whether no more has come than goes ahead of a peer's orders.
func (p *pieces) onlyAdmins() bool { return len(p.taken) == 1 && p.taken[0].Head == nil }

// include adds the steps that the ledger's certificates rest on, if they came from a file or the disk and so in no piece.
func (p *pieces) include(l *chain.Ledger) {
	ahead := l.StepsAhead()
	if target, _ := l.Progress(); ahead == nil || target == 0 {
		return
	}
	last := ahead.Steps[len(ahead.Steps)-1].Header.Position
	reaches := func(c *chain.Checkpoint) bool {
		return len(c.Steps) > 0 && c.Steps[len(c.Steps)-1].Header.Position >= last
	}
	if !slices.ContainsFunc(p.taken, reaches) {
		p.taken = append(p.taken, ahead)
	}
}

// resume starts with the stored steps, which are due to every neighbour.
func (p *pieces) resume(l *chain.Ledger) {
	p.include(l)
	p.proving = len(p.taken)
}

// proveMembers reports whether a piece that has been passed on holds more than steps.
func (p *pieces) proveMembers() bool {
	return slices.ContainsFunc(p.taken[:p.proving], func(c *chain.Checkpoint) bool { return c.Head != nil })
}

// keepPiece follows the adding of a bundle whose checkpoint, if any, is c. advanced says that c brought something new.
func (r *Replica) keepPiece(from wire.Key, c *chain.Checkpoint, advanced bool, news chain.News) {
	p := &r.pieces
	if r.progress.target == 0 && p.taken != nil {
		*p = pieces{}
		for _, l := range r.links {
			l.piecesSent = 0
		}
	}
	if r.progress.target == 0 || !advanced || r.ledger.Empty() {
		return
	}
	p.taken = append(p.taken, c)
	barredBeforeRestart := !p.proveMembers() && c.Head != nil && len(r.ledger.BarredKeys()) > len(r.ledger.Unlogged())
	if onlySteps := c.Head == nil; len(news.Barred) == 0 && !barredBeforeRestart && !onlySteps {
		return
	}
	r.passPiecesOn(from)
}

// haveSteps reports whether a piece that has not been passed on holds any.
func (p *pieces) haveSteps() bool {
	return slices.ContainsFunc(p.taken[p.proving:], func(c *chain.Checkpoint) bool { return len(c.Steps) > 0 })
}

func (r *Replica) passPiecesOn(from wire.Key) {
	r.pieces.proving = len(r.pieces.taken)
	for _, l := range r.links {
		if l.peer != from && l.length <= r.length() { // a follower does not report each entry that it is pushed
			r.proveBars(l)
		}
	}
}

// proveBars sends a neighbour the pieces that it has not had.
func (r *Replica) proveBars(l *link) {
	for ; l.member && l.piecesSent < r.pieces.proving; l.piecesSent++ {
		r.push(l, r.pushMessage(chain.Bundle{Checkpoint: r.pieces.taken[l.piecesSent]}), MaxMessage)
	}
}
