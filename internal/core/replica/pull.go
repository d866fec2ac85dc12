package replica

import (
	"bytes"
	"errors"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

const (
	// turn is how long one peer is waited on before the next is tried.
	turn = time.Second
	// maxPatience caps the wait for a peer whose answers are slow and good, as over a thin uplink.
	maxPatience = 8 * turn
	// abandon is when a pull that was never answered may be repeated to the same peer.
	abandon = 3 * maxPatience
	// The budgets of an answer. Old entries come a few at a time, because an
	// order that arrives while their votes are being verified has to wait.
	pullBudget     = 512 << 10
	backfillBudget = 32 << 10
	directBudget   = MaxDirect / 2
	// A checkpoint's first piece brings the removed keys, and bars none until it is whole. A site's gateway and borders each fetch one.
	firstPieceBudget = 64 << 10
	// directItems leaves a direct message room for that budget.
	directItems = 512
	// inviteGap bounds the links that are made for answers that do not fit one.
	inviteGap = 5 * time.Second
)

// A request is a link's part in pulling. Peers that have something to give
// take turns, so one that stalls, lies or drips costs one turn in each round.
type request struct {
	// asked is true from a pull until its answer, and sentAt is when it left.
	asked  bool
	sentAt time.Duration
	// answeredAt is when the last answer came.
	answeredAt time.Duration
	// late means that the pull has used up its patience, and others may be asked.
	late     bool
	patience time.Duration
	// queued orders the peers, oldest first, and used is how much of its turn this one has had.
	queued, used time.Duration
	// dryUntil keeps a peer that had no old entries from being asked for them again at once.
	dryUntil, dryFor time.Duration
	// reported is the last refusal of its answers that watchers were told of.
	reported wire.Refusal
	flow     flow
	// sliced is the start of an answer that comes in slices.
	sliced []byte
}

type puller struct {
	// fetchAt is when fetch next has something to do.
	fetchAt time.Duration
	// hint is a member with no link that seems to be ahead, to be asked at hintAt.
	hint     wire.Key
	hintAt   time.Duration
	inviteAt time.Duration
	// doubted counts the calls of doubt, so that the peers take turns.
	doubted int
	// raceAt is when another link may next be raced against a slow answer, and raceGap how long before that the last was.
	raceAt, raceGap time.Duration
	sparing         sparing
	overdue         overdue
	// levelled holds the members that Level has asked.
	levelled map[wire.Key]levelling
}

// pull fetches what a member holds and this device does not. It goes round a
// link that has stopped answering.
func (r *Replica) pull(peer wire.Key) {
	if l := r.link(peer); l != nil && (!l.asked || !l.late) {
		if !r.ahead(l) {
			l.unsure, l.notBefore = true, r.now.Boot+grace
			r.stir(l)
		}
	} else if r.hint == (wire.Key{}) {
		r.hint, r.hintAt = peer, r.now.Boot+grace
	}
}

// fetch sends the pulls that are due. Members and strangers queue apart, so
// that no number of strangers delays a member's news.
func (r *Replica) fetch() {
	r.fetchAt = Never
	r.dropIdle(r.length())
	r.takeOffers()
	r.renewSparing()
	r.fetchFrom(true)
	r.fetchFrom(false)
	r.compareIfOverdue()
	r.followLeads()
	if r.hint != (wire.Key{}) && r.due(r.hintAt) && !r.awaitsSpared() {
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
	backfill, mine := members && r.ledger.Wants(), r.length()
	links := r.stirring
	if backfill {
		links = r.links
	}
	for _, l := range links {
		if l.member != members {
			continue
		}
		mayHaveOld := backfill && r.due(l.dryUntil)
		idle := !l.asked && !l.claims(mine) && !mayHaveOld
		if idle || l.asked && r.isBarred(l.peer) {
			continue
		}
		r.relent(l)
		if l.asked && r.now.Boot >= l.sentAt+l.patience {
			r.prolong(l)
		}
		if l.asked && !l.late {
			if !r.isSilent(l) && !r.due(l.sentAt+l.patience) {
				return
			}
			l.late = true
			l.requeue(r.now.Boot)
		}
		ahead := r.ahead(l)
		switch {
		case !ahead && !backfill, l.asked && !r.due(l.sentAt+abandon):
		case l.offer.open: // the answer would be one more copy of its list
		case ahead && r.bringsList(l) && !r.mayPullList(l):
		case ahead && r.due(r.pullAt(l)):
			news = r.sooner(news, l)
		case !ahead && r.due(l.dryUntil):
			old = r.sooner(old, l)
		}
	}
	l, budget := news, pullBudget
	switch {
	case l == nil:
		l, budget = old, backfillBudget
	case mine > 0 && r.needsCheckpoint(l) && (r.progress.target == 0 || r.pieces.onlyAdmins()):
		budget = firstPieceBudget
	}
	if l != nil {
		r.ask(l, budget)
		r.raceAt, r.raceGap = r.now.Boot+suspectAfter, suspectAfter
	}
}

func (r *Replica) ask(l *link, budget int) {
	l.lapsed = l.lapsed || l.asked && l.late && r.now.Boot >= l.sentAt+abandon
	l.asked, l.late, l.sentAt, l.patience = true, false, r.now.Boot, min(l.patience, maxPatience)
	r.stir(l)
	if r.spares(l) {
		r.extendPatience(l)
	}
	if r.bringsList(l) {
		if r.draw(l); l.ordersAskedAt != r.length() {
			r.askForOrders(l)
		}
	}
	arrived, _ := r.arriving(l)
	l.flow = flow{began: arrived, arrived: arrived}
	r.send(l.peer, r.pullMessage(l, budget))
	r.due(l.sentAt + l.patience)
}

// sooner returns whichever link's turn comes first. a may be nil, and b barred.
func (r *Replica) sooner(a, b *link) *link {
	before := a == nil || b.queued < a.queued || b.queued == a.queued && b.peer == r.feed
	if before && !r.isBarred(b.peer) { // in that order, since thousands of a late hub's links claim news
		return b
	}
	return a
}

func (q *request) requeue(now time.Duration) { q.queued, q.used = now+1, 0 }

// pullMessage makes a pull for a link, or with nil for sending direct.
func (r *Replica) pullMessage(l *link, budget int) []byte {
	m := pull{Want: r.ledger.Want(), Holds: r.summary(l).fit(l == nil), Budget: uint32(budget), Direct: l == nil}
	if r.onlyOutcomes(l) && l.member {
		m.Holds.Items = r.holdings().items
	}
	if l != nil && !l.member && !r.ledger.Empty() {
		m.Want.Head.Hash = r.cfg.Scope.Log // a stranger needs only the position
	}
	return Frame(KindPull, wire.Encode(m))
}

// fit cuts a long summary short for a direct message, which would otherwise not be sent at all.
// The receiver then offers some items that are held.
func (s summary) fit(direct bool) summary {
	if direct {
		s.Items = s.Items[:min(len(s.Items), directItems)]
	}
	return s
}

func (r *Replica) receivePull(from wire.Key, m pull) error {
	if err := m.Holds.check(); err != nil {
		return err
	}
	r.noteMissed(r.link(from), m.Holds.Length)
	p := packer{budget: min(int(m.Budget), pullBudget)}
	if m.Direct {
		p.budget = min(p.budget, directBudget)
	}
	p.Bundle = r.ledger.Answer(m.Want, p.budget)
	if err := r.ledger.Err(); err != nil {
		r.problem(err)
		return err
	}
	// What waits above this head is no use to a peer until it is there.
	if p.Checkpoint == nil {
		if body := r.holdings().withdrawalsBeyond(m.Holds.Items, p.budget); body != nil {
			r.serve(from, body, m.Direct)
		}
		p.budget -= len(wire.Encode(p.Bundle))
		proposals := m.Direct || !r.onlyOutcomes(r.link(from))
		r.holdings().packBeyond(&p, m.Holds.Items, proposals && m.Holds.Length <= r.length())
	}
	reply := answer{Objects: abridgeFor(r.ledger.Qualify(p.Bundle), m.Holds.Items).Wrapped(), Holds: r.summary(r.link(from)).fit(m.Direct), Direct: m.Direct}
	if m.Direct {
		reply.Holds.Items = r.rollCallItems(reply.Holds.Items)
	}
	if m.Direct && !r.mayBrief(from) {
		reply.Holds.Items = with(reply.Holds.Items, unbriefedItem)
	}
	if l := r.link(from); l != nil && m.Holds.Length < r.length() { // it could not verify them from there
		l.piecesSent = 0
	}
	if out := newOutgoing(KindAnswer, wire.Encode(reply), &reply.Objects); m.Direct {
		r.serve(from, out.whole, true)
	} else {
		r.serve(from, r.formFor(r.link(from), out), false)
	}
	return nil
}

// serve sends what a peer has asked for, at its expense.
func (r *Replica) serve(to wire.Key, body []byte, direct bool) {
	r.bill(to, costOfAnswer+time.Duration(len(body))*costOfByte)
	switch {
	case !direct:
		r.sendAnswer(to, body)
	case len(body) <= MaxDirect:
		r.sendDirect(to, body)
	case r.link(to) == nil && r.now.Boot >= r.inviteAt: // the others ask again
		r.next.Invites, r.inviteAt = append(r.next.Invites, to), r.now.Boot+inviteGap
	}
}

func (r *Replica) receiveAnswer(from wire.Key, m answer) error {
	l := r.link(from)
	if !r.known(from) && (!l.asked || m.Direct) {
		return wire.ErrStranger
	}
	before, held := wire.Encode(r.ledger.Want()), r.length()
	news, err := r.offered(from, m.Objects, m.Holds.Length)
	if r.fromGateway(from) { // it announces to its whole site what is too large to push
		r.spread(from, news, pushed)
		r.fedAt = r.now.Boot
	} else {
		r.spread(from, news, pulled)
	}
	useful := !news.Fresh.Empty() || !bytes.Equal(before, wire.Encode(r.ledger.Want()))
	if m.Objects.Empty() && m.Objects.Log == r.cfg.Scope.Log || useful && errors.Is(err, wire.ErrReplayed) {
		err = nil
	}
	if l == nil || m.Direct {
		r.noteLevel(from, m)
		if useful && m.Holds.Length > r.length() {
			r.hint, r.hintAt = from, r.now.Boot
		}
		return err
	}
	if r.drawn == l {
		r.drawn = nil
	}
	if l.unsure, l.lapsed = false, false; r.length() > held {
		l.borneUntil = r.now.Boot + abandon
	}
	malformed := r.note(l, m.Holds)
	if useful && l.asked {
		r.outrun(l, &m)
	}
	l.answered(r.now.Boot, useful)
	if l.notBefore = 0; !useful {
		r.distrust(l, err)
	}
	return errors.Join(err, malformed)
}

// answered ends a pull. Only an answer that was worth waiting for earns a longer wait next time.
func (q *request) answered(now time.Duration, useful bool) {
	if q.asked {
		q.sliced, q.answeredAt = nil, now
		q.asked, q.used = false, q.used+now-q.sentAt
	}
	if q.used >= turn {
		q.requeue(now)
	}
	if !useful {
		q.patience, q.dryFor = turn, min(max(2*q.dryFor, turn), resettle)
		q.dryUntil = now + q.dryFor
		return
	}
	q.patience, q.dryFor = min(max(2*(now-q.sentAt), turn), maxPatience), 0
}

// distrust follows an answer that brought nothing. The peer is not asked again
// until it makes a new claim, and then only after the others.
func (r *Replica) distrust(l *link, err error) {
	if r.ahead(l) || r.ledger.Wants() {
		l.requeue(r.now.Boot)
	}
	// Items may be refused for good. A head that it cannot show is worth reporting.
	if reason := wire.Reason(err); l.length > r.length() && err != nil && reason != wire.ErrReplayed && reason != l.reported {
		l.reported = reason
		r.emit(view.Event{Kind: view.Refused, Key: l.peer, Device: r.ledger.Roster().Label(l.peer), Reason: reason, Detail: err.Error()})
	}
	l.length, l.missing = min(l.length, r.length()), nil
}
