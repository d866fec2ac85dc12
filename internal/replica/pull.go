package replica

import (
	"bytes"
	"errors"
	"time"

	"qmesh/internal/wire"
)

const (
	// turn is how long one peer is waited on before the next is tried.
	turn = time.Second
	// maxPatience caps the wait for a peer whose answers keep coming late, as over a slow uplink.
	maxPatience = 8 * turn
	// abandon is when a pull that was never answered may be repeated to the same peer.
	abandon = 3 * maxPatience

	// The budgets of an answer. Old entries come a few at a time, because an
	// order that arrives while their votes are being verified has to wait.
	pullBudget     = 512 << 10
	backfillBudget = 32 << 10
	directBudget   = MaxDirect / 2
)

// A request is a link's part in pulling. Peers that have something to give
// take turns, so one that stalls, lies or drips costs one turn in each round.
type request struct {
	// asked is true from a pull until its answer, and sentAt is when it left.
	asked  bool
	sentAt time.Duration
	// late means that the pull has used up its patience, and others may be asked.
	late     bool
	patience time.Duration
	// queued orders the peers, oldest first, and used is how much of its turn this one has had.
	queued, used time.Duration
	// dryUntil keeps a peer that had no old entries from being asked for them again at once.
	dryUntil, dryFor time.Duration
}

type puller struct {
	// fetchAt is when fetch next has something to do.
	fetchAt time.Duration
	// hint is a member with no link that seems to be ahead, to be asked at hintAt.
	hint   wire.Key
	hintAt time.Duration
}

// pull fetches what a member holds and this device does not, with or without a link.
func (r *Replica) pull(peer wire.Key) {
	if l := r.link(peer); l != nil {
		if !r.ahead(l) {
			l.unsure, l.notBefore = true, r.now.Boot+grace
		}
	} else if r.hint == (wire.Key{}) {
		r.hint, r.hintAt = peer, r.now.Boot+grace
	}
}

// fetch sends the pulls that are due. Members and strangers queue apart, so
// that no number of strangers delays a member's news.
func (r *Replica) fetch() {
	r.fetchAt = Never
	r.fetchFrom(true)
	r.fetchFrom(false)
	if r.hint != (wire.Key{}) && r.due(r.hintAt) {
		r.sendDirect(r.hint, r.pullMessage(nil, directBudget))
		r.hint = wire.Key{}
	}
}

// due reports whether a time has come, and if not has fetch run then.
func (r *Replica) due(at time.Duration) bool {
	if at > r.now.Boot {
		r.fetchAt = min(r.fetchAt, at)
	}
	return at <= r.now.Boot
}

func (r *Replica) fetchFrom(members bool) {
	var news, old *link
	backfill := members && r.ledger.Wants()
	for _, l := range r.links {
		if l.member != members || r.isBarred(l.peer) {
			continue
		}
		if l.asked && !l.late {
			if !r.due(l.sentAt + l.patience) {
				return
			}
			l.late, l.patience = true, min(2*l.patience, maxPatience)
			l.requeue(r.now.Boot)
		}
		ahead := r.ahead(l)
		switch {
		case !ahead && !backfill, l.asked && !r.due(l.sentAt+abandon):
		case ahead && r.due(l.notBefore):
			news = r.sooner(news, l)
		case !ahead && r.due(l.dryUntil):
			old = r.sooner(old, l)
		}
	}
	l, budget := news, pullBudget
	if l == nil {
		l, budget = old, backfillBudget
	}
	if l != nil {
		l.asked, l.late, l.sentAt = true, false, r.now.Boot
		r.send(l.peer, r.pullMessage(l, budget))
		r.due(l.sentAt + l.patience)
	}
}

// sooner returns whichever link's turn comes first. a may be nil.
func (r *Replica) sooner(a, b *link) *link {
	if a == nil || b.queued < a.queued || b.queued == a.queued && b.peer == r.feed {
		return b
	}
	return a
}

func (q *request) requeue(now time.Duration) { q.queued, q.used = now+1, 0 }

func (r *Replica) pullMessage(l *link, budget int) []byte {
	return Frame(KindPull, wire.Encode(pull{Want: r.ledger.Want(), Holds: r.summary(l), Budget: uint32(budget)}))
}

func (r *Replica) receivePull(from wire.Key, m pull) error {
	if err := m.Holds.check(); err != nil {
		return err
	}
	l, budget := r.link(from), min(int(m.Budget), pullBudget)
	if l == nil {
		budget = min(budget, directBudget)
	}
	b := r.ledger.Answer(m.Want, budget)
	if err := r.ledger.Err(); err != nil {
		r.problem(err)
		return err
	}
	if b.Checkpoint != nil || m.Holds.Length > r.length() {
		budget = 0 // what waits above this head is no use to it yet, or any more
	} else if !b.Empty() {
		budget -= len(wire.Encode(b))
	}
	r.holdings().addBeyond(&b, m.Holds.Items, budget)
	body := Frame(KindAnswer, wire.Encode(answer{Objects: b, Holds: r.summary(l)}))
	r.bill(from, costOfAnswer+time.Duration(len(body))*costOfByte)
	if l != nil {
		r.send(from, body)
	} else {
		r.sendDirect(from, body)
	}
	return nil
}

func (r *Replica) receiveAnswer(from wire.Key, m answer) error {
	l := r.link(from)
	if !r.known(from) && !l.asked {
		return wire.ErrStranger
	}
	before := wire.Encode(r.ledger.Want())
	news, err := r.offered(from, m.Objects)
	r.spread(from, news, pulled)
	useful := !news.Fresh.Empty() || !bytes.Equal(before, wire.Encode(r.ledger.Want()))
	if m.Objects.Empty() || useful && errors.Is(err, wire.ErrReplayed) {
		err = nil
	}
	if l == nil {
		if useful && m.Holds.Length > r.length() {
			r.hint, r.hintAt = from, r.now.Boot
		}
		return err
	}
	if l.asked {
		l.asked, l.used = false, l.used+r.now.Boot-l.sentAt
	}
	l.unsure = false
	malformed := r.note(l, m.Holds)
	l.notBefore = 0
	if useful {
		l.dryFor = 0
	} else {
		r.distrust(l, err)
	}
	if l.used >= turn {
		l.requeue(r.now.Boot)
	}
	return errors.Join(err, malformed)
}

// distrust follows an answer that brought nothing. The peer is not asked again
// until it makes a new claim, and then only after the others.
func (r *Replica) distrust(l *link, err error) {
	if r.ahead(l) || r.ledger.Wants() {
		l.requeue(r.now.Boot)
	}
	// Items may be refused for good. A head that it cannot show is another matter.
	l.missing = nil
	if l.length > r.length() {
		l.length, l.current = 0, l.synced
		r.refused(l.peer, err)
	}
	l.dryFor = min(max(2*l.dryFor, turn), resettle)
	l.dryUntil = r.now.Boot + l.dryFor
	r.noteSynced(l)
}
