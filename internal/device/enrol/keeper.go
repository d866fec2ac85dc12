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
		Node: n, shelf: s,
		deposits: newQueue[Ticket, from[*deposit]](1024, 2*maxAlso), questions: newQueue[wire.Key, from[*question]](256, 2*window),
		refusing: rate.NewLimiter(refusalRate, refusalRate), verifying: rate.NewLimiter(depositRate, perSave), taking: rate.NewLimiter(giveRate, perSave),
		sending: rate.NewLimiter(rate.Limit(cmp.Or(n.cfg.Uplink, defaultUplink)/8/uplinkShare), sendBurst),
	}
}

// receive never blocks. Without a code that still has room, a stranger costs a look-up, and takes no place in a queue.
func (k *keeper) receive(sender wire.Key, m message) {
	v := k.cfg.View()
	switch {
	case m.Question != nil && v.Known(sender) && m.Question.fits():
		k.questions.offer(sender, from[*question]{sender, m.Question})
	case m.Deposit != nil && (sender == m.Deposit.Slip.Key || v.IsVoucher(sender)):
		s, t := &m.Deposit.Slip, m.Deposit.Slip.Ticket()
		if look(k.shelf, func(b *box) bool { return b.wants(s) || hasKey(b.slips[t], s.Key) }) {
			k.deposits.offer(t, from[*deposit]{sender, m.Deposit})
		} else if k.refusing.Allow() {
			k.sendIfRoom(sender, message{Receipt: new(k.receiptFor(s))})
		}
	case m.Receipt != nil && m.Receipt.Hub == sender && v.IsVoucher(sender):
		if r := m.Receipt; look(k.shelf, func(b *box) bool { return hasKey(b.slips[r.Ticket], r.Device) }) {
			k.sendIfRoom(r.Device, m)
		}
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

// choose lets a key leave a leaked code behind, but only while it waits. A member can issue itself a new one.
// The key's own word is not enough, since it may have been proposed under the leaked code.
func (k *keeper) choose(t Ticket) {
	for _, u := range look(k.shelf, func(b *box) []use { return b.outgrown(t) }) {
		if !k.cfg.View().Known(u.Key) {
			k.shelf.add(record{Settled: &u})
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
	for _, hub := range d.Also[:min(len(d.Also), maxAlso)] {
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
		writes := func(j from[*question]) bool { return len(j.body.Issue)+len(j.body.Give)+len(j.body.Choose) > 0 }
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
	if len(q.Issue) > 0 && !k.shelf.add(record{Issue: &issue{Issuer: asker, Ends: q.Ends, Tickets: q.Issue}}) {
		a.Refusal = errFull
	}
	k.admit(k.taking, q.Give)
	for _, t := range q.Choose {
		k.choose(t)
	}
	return look(k.shelf, func(b *box) answer {
		a.Holdings, a.Found = lists.Map(q.Read, b.read), b.find(q.Find)
		return a
	})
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
		k.sweep()
		v := k.cfg.View()
		for u, rival := range look(k.shelf, func(b *box) map[use]Slip { return b.unsettled(v.Known) }) {
			if k.cfg.Report(k.ctx, u.Key, rival) != nil {
				break // and try again later
			}
			k.shelf.add(record{Settled: &u})
		}
		k.save()
	}
}
