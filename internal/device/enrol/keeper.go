package enrol

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
)

const (
	// A hub verifies up to depositRate slips a second for strangers, and giveRate for members. A slip takes about 0.1 ms.
	depositRate, giveRate = 1000, 2000
	// It answers refusalRate strangers a second whose slips it has no place for.
	refusalRate = 100
	// perSave is how many deposits may share one write.
	perSave = 64
	// sweepEvery is how often it looks for members to report, and for codes to forget while nobody asks.
	sweepEvery = 2 * time.Second
	// It uses a quarter of its uplink at most. One that gives no rate counts as defaultUplink bits a second.
	defaultUplink, uplinkShare = 20e6, 4
	sendBurst                  = 32 << 10
)

// A keeper is a hub's part. Devices and members have a queue and a goroutine each, so neither can hold the other up.
type keeper struct {
	*Node
	shelf     *shelf
	arrivals  *queue[wire.Key, from[message]]
	deposits  *queue[Ticket, from[*deposit]]
	questions *queue[wire.Key, from[*question]]

	refusing, verifying, taking, sending *rate.Limiter
}

type from[T any] struct {
	sender wire.Key
	body   T
}

func newKeeper(n *Node, s *shelf) *keeper {
	return &keeper{
		Node: n, shelf: s, arrivals: newQueue[wire.Key, from[message]](4096, 256),
		deposits: newQueue[Ticket, from[*deposit]](1024, 2*maxAlso), questions: newQueue[wire.Key, from[*question]](256, 2*window),
		refusing: rate.NewLimiter(refusalRate, refusalRate), verifying: rate.NewLimiter(depositRate, perSave), taking: rate.NewLimiter(giveRate, perSave),
		sending: rate.NewLimiter(rate.Limit(cmp.Or(n.cfg.Uplink, defaultUplink)/8/uplinkShare), sendBurst),
	}
}

// receive runs on the port's reader, so it only queues.
func (k *keeper) receive(sender wire.Key, m message) {
	v := k.cfg.View()
	switch {
	case m.Question != nil && v.Known(sender) && m.Question.fits():
		k.questions.offer(sender, from[*question]{sender, m.Question})
	case m.Deposit != nil && (sender == m.Deposit.Slip.Key || v.IsVoucher(sender)):
		also := m.Deposit.Also
		m.Deposit.Also = slices.Clone(also[:min(len(also), maxAlso)])
		k.arrivals.offer(sender, from[message]{sender, message{Deposit: m.Deposit}})
	case m.Receipt != nil && m.Receipt.Hub == sender && v.IsVoucher(sender):
		k.arrivals.offer(sender, from[message]{sender, message{Receipt: m.Receipt}})
	}
}

// screenArrivals waits for neither the disk nor a signature. Without a code that still has room, a stranger costs a look-up.
func (k *keeper) screenArrivals() {
	for k.ctx.Err() == nil {
		for _, job := range k.arrivals.take(k.ctx.Done(), perSave) {
			if d := job.body.Deposit; d != nil {
				k.screen(job.sender, d)
			} else if r := job.body.Receipt; look(k.shelf, func(b *box) bool { return hasKey(b.slips[r.Ticket], r.Device) }) {
				k.sendIfRoom(r.Device, job.body)
			}
		}
	}
}

func (k *keeper) screen(sender wire.Key, d *deposit) {
	s, t := &d.Slip, d.Slip.Ticket()
	if look(k.shelf, func(b *box) bool { return b.wants(s) || hasKey(b.slips[t], s.Key) }) {
		k.deposits.offer(t, from[*deposit]{sender, d})
	} else if k.refusing.Allow() {
		k.sendIfRoom(sender, message{Receipt: new(k.receiptFor(s))})
	}
}

func (k *keeper) receiptFor(s *Slip) receipt {
	r := receipt{Device: s.Key, Ticket: s.Ticket(), Hub: k.cfg.View().Self}
	r.Verdict = look(k.shelf, func(b *box) verdict { return b.judge(r.Ticket, r.Device) })
	return r
}

func (k *keeper) sendIfRoom(to wire.Key, m message) {
	if body := wire.Encode(m); k.sending.AllowN(time.Now(), len(body)) {
		k.send(to, body)
	}
}

func (k *keeper) sendInTurn(to wire.Key, m message) {
	if body := wire.Encode(m); to == k.cfg.View().Self || k.sending.WaitN(k.ctx, len(body)) == nil {
		k.send(to, body)
	}
}

// admit puts those of some slips in the box that are new and sound.
func (k *keeper) admit(pace *rate.Limiter, slips []Slip) {
	fresh := look(k.shelf, func(b *box) []Slip { return lists.Filter(slips, func(s Slip) bool { return b.wants(&s) }) })
	if pace.WaitN(k.ctx, len(fresh)) != nil {
		return
	}
	allSound := Verify(k.cfg.Scope, fresh...)
	for _, s := range fresh {
		if allSound || Verify(k.cfg.Scope, s) {
			k.shelf.add(record{Slip: &s})
		}
	}
}

func (k *keeper) save() bool {
	err := k.shelf.save()
	k.setTrouble(err)
	return err == nil
}

func (k *keeper) serveDeposits() {
	for k.ctx.Err() == nil {
		jobs := k.deposits.take(k.ctx.Done(), perSave)
		k.sweep()
		k.admit(k.verifying, lists.Map(jobs, func(j from[*deposit]) Slip { return j.body.Slip }))
		receipts := lists.Map(jobs, func(j from[*deposit]) receipt { return k.receiptFor(&j.body.Slip) })
		saved := k.save()
		for i, job := range jobs {
			if receipts[i].Verdict != unknown && job.sender == job.body.Slip.Key {
				k.passOn(job.body)
			}
			if saved {
				k.sendInTurn(job.sender, message{Receipt: &receipts[i]})
			}
		}
	}
}

// passOn sends a slip together with any rival, so that it never seems to be alone once this hub has died.
func (k *keeper) passOn(d *deposit) {
	v, slips := k.cfg.View(), look(k.shelf, func(b *box) []Slip { return b.slips[d.Slip.Ticket()] })
	for _, hub := range d.Also {
		for _, s := range slips {
			if v.IsVoucher(hub) && hub != v.Self {
				k.sendInTurn(hub, message{Deposit: &deposit{Slip: s}})
			}
		}
	}
}

func (k *keeper) serveQuestions() {
	for k.ctx.Err() == nil {
		jobs := k.questions.take(k.ctx.Done(), 2*window)
		k.sweep()
		answers := lists.Map(jobs, func(j from[*question]) answer { return k.answer(j.sender, j.body) })
		writes := func(j from[*question]) bool { return len(j.body.Issue)+len(j.body.Give) > 0 }
		unsaved := slices.ContainsFunc(jobs, writes) && !k.save()
		for i, job := range jobs {
			if unsaved && writes(job) {
				answers[i].Refusal = errUnsaved
			}
			k.sendInTurn(job.sender, message{Answer: &answers[i]})
		}
	}
}

// Why a hub refuses a question.
const errUnsaved, errFull wire.Refusal = "unsaved", "over-quota"

func (k *keeper) answer(asker wire.Key, q *question) answer {
	a := answer{ID: q.ID}
	if len(q.Issue) > 0 && !k.issue(&issue{Issuer: asker, Ends: q.Ends, Tickets: q.Issue}) {
		a.Refusal = errFull
	}
	k.admit(k.taking, q.Give)
	return look(k.shelf, func(b *box) answer {
		a.Holdings, a.Logged, a.Found = lists.Map(q.Read, b.read), b.loggedUnder(q.Read), b.find(q.Find)
		return a
	})
}

// issue takes codes for no longer than Lifetime, and reports whether there was room.
func (k *keeper) issue(in *issue) bool {
	const skew = time.Hour // between the issuer's date and the hub's
	if date, known := k.cfg.Date(); known {
		if in.Ends <= date.Unix() {
			return true
		}
		in.Ends = min(in.Ends, date.Add(Lifetime+skew).Unix())
	}
	return k.shelf.add(record{Issue: in})
}

// sweep ends codes only by the vouchers' date, since this machine's clock may be years ahead.
func (k *keeper) sweep() {
	var now int64
	if date, known := k.cfg.Date(); known {
		now = date.Unix()
	}
	k.shelf.sweep(now, k.cfg.View().IsBarred)
}

func (k *keeper) keepHouse() {
	for wait.For(k.ctx, wait.Coalesced(sweepEvery)) == nil {
		v := k.cfg.View() // first, so that it has no member whose addition is unread
		logged, unread := k.cfg.Logged()
		k.shelf.learn(logged)
		k.sweep()
		for u, rival := range look(k.shelf, func(b *box) map[Use]wire.Key { return b.unsettled(v.Known) }) {
			if k.cfg.Report(k.ctx, u.Key, rival) != nil {
				break // and try again later
			}
			k.shelf.add(record{Settled: &u})
		}
		if k.save() {
			k.setTrouble(unread)
		}
	}
}
