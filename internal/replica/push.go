package replica

import (
	"time"

	"qmesh/internal/chain"
	"qmesh/internal/wire"
)

const (
	// maxPush is the most that is sent unasked. More is announced, and pulled from one peer.
	maxPush = 16 << 10

	// Each push wakes a whole site, and a seal makes it write to disk. So after pushBurst
	// pushes in a row, or sealBurst seals, they go to a voucher's followers together,
	// once a second.
	pushBurst, sealBurst = 20, 8
	// deskFor is how long a follower that has brought news gets everything at once,
	// since an admin is at work there.
	deskFor = time.Minute
)

type pusher struct {
	// withheld is imported news that waits for the quiet after its order to end.
	withheld *chain.News
	// batch is for the followers that are not vouchers or desks.
	batch         chain.Bundle
	pushes, seals allowance
}

// batchAt is when the batch may go.
func (p *pusher) batchAt() time.Duration {
	switch {
	case p.batch.Empty():
		return Never
	case len(p.batch.Seals) > 0:
		return time.Duration(min(p.pushes, p.seals))
	}
	return time.Duration(p.pushes)
}

// An origin is the way by which news reached this device.
type origin int

const (
	// pushed news came the usual way, and goes on over the followed links.
	pushed origin = iota
	// imported news starts here. It is also announced on the other links, in
	// case the feed withholds it.
	imported
	// pulled news shows that pushing has failed hereabouts, so every neighbour is told.
	pulled
)

// spread passes news on to every member but the one that brought it.
func (r *Replica) spread(from wire.Key, news chain.News, o origin) {
	if news.Fresh.Empty() && !news.Jumped {
		return
	}
	r.spreadWithheld() // parents go before their children
	if l := r.link(from); l != nil && r.batches(l) {
		if !r.batch.Empty() {
			r.push(l, r.pushMessage(r.batch))
		}
		l.deskUntil = r.now.Boot + deskFor
	}
	announce := o == pulled || news.Jumped
	var body []byte
	if !announce {
		body = r.pushMessage(news.Fresh)
	}
	for _, l := range r.links {
		switch {
		case !l.member || l.peer == from:
		case announce:
			r.summarise(l, false)
		case r.batches(l):
		case l.following || l.followed:
			r.push(l, body)
		case o == imported:
			r.summarise(l, false)
		}
	}
	if announce {
		return
	}
	if !r.batch.Empty() {
		from = wire.Key{} // the batch is no longer all one peer's
	}
	b, fresh := &r.batch, &news.Fresh
	b.Records, b.Votes, b.Seals = append(b.Records, fresh.Records...), append(b.Votes, fresh.Votes...), append(b.Seals, fresh.Seals...)
	b.Orders, b.Proofs = append(b.Orders, fresh.Orders...), append(b.Proofs, fresh.Proofs...)
	if r.batchAt() <= r.now.Boot {
		r.pushBatch(from)
	}
}

// batches reports whether a link leads only down the tree. Votes are never held
// back between vouchers, where they add up to an order or a saved entry.
func (r *Replica) batches(l *link) bool {
	return l.member && l.followed && !l.following && l.deskUntil <= r.now.Boot && !r.ledger.Roster().Authority().IsVoucher(l.peer)
}

func (r *Replica) pushBatch(except wire.Key) {
	var body []byte
	for _, l := range r.links {
		if l.peer != except && r.batches(l) {
			if body == nil {
				body = r.pushMessage(r.batch)
			}
			r.push(l, body)
		}
	}
	if r.pushes.spend(r.now.Boot, pushBurst); len(r.batch.Seals) > 0 {
		r.seals.spend(r.now.Boot, sealBurst)
	}
	r.batch = chain.Bundle{}
}

func (r *Replica) pushMessage(b chain.Bundle) []byte {
	b.Log = r.cfg.Scope.Log
	return Frame(KindPush, wire.Encode(push{Length: r.length(), Objects: b}))
}

func (r *Replica) push(l *link, body []byte) {
	if len(body) <= maxPush {
		r.send(l.peer, body)
	} else {
		r.summarise(l, false)
	}
}

func (r *Replica) spreadWithheld() {
	if news := r.withheld; news != nil {
		r.withheld = nil
		r.spread(r.self, *news, imported)
	}
}

// pushDue sends what has waited long enough.
func (r *Replica) pushDue() {
	if r.quietUntil <= r.now.Boot {
		r.spreadWithheld()
	}
	if r.batchAt() <= r.now.Boot {
		r.pushBatch(wire.Key{})
	}
}

// pushAt is when pushDue next has something to do.
func (r *Replica) pushAt() time.Duration {
	if r.withheld != nil {
		return min(r.quietUntil, r.batchAt())
	}
	return r.batchAt()
}
