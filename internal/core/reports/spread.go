package reports

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

const (
	// maxList bounds each list in a message, and so the work that one causes.
	maxList = 64
	// A peer that was behind in the log, or over its quota, refuses a report. So the open
	// ones are sent again, after firstRepeat and then four times as late each time.
	firstRepeat, lastRepeat = 4 * time.Second, time.Hour
)

// A Message is what one Book sends another over a link.
type Message struct {
	Reports    []Report    `cbor:"1,keyasint,omitempty"`
	Dismissals []Dismissal `cbor:"2,keyasint,omitempty"`
}

func (m Message) empty() bool { return len(m.Reports)+len(m.Dismissals) == 0 }

// CheckSize refuses a message that would cause too much work.
func (m Message) CheckSize() error {
	if max(len(m.Reports), len(m.Dismissals)) > maxList {
		return fmt.Errorf("%w: a message holds at most %d reports", wire.ErrOversized, maxList)
	}
	return nil
}

// A repeat says when a link next gets the open reports.
type repeat struct {
	at, wait time.Duration
	// arrivals is the Book's when wait began to grow.
	arrivals uint64
}

// Receive takes a message from a member, passes on what is new, and returns the first refusal.
// A peer that sends a dismissed report is sent the dismissal.
func (b *Book) Receive(from wire.Key, m Message) (refusal error) {
	if err := m.CheckSize(); err != nil {
		return err
	}
	var news, answer Message
	for _, r := range m.Reports {
		id := r.Claim.ID()
		if e := b.byID[id]; e == nil {
			err := b.take(from, id, r)
			if refusal = cmp.Or(refusal, err); err == nil {
				news.Reports = append(news.Reports, r)
			}
		} else if e.Dismissal != nil {
			answer.Dismissals = append(answer.Dismissals, *e.Dismissal)
		}
	}
	for _, d := range m.Dismissals {
		if e := b.byID[d.Report]; e != nil && b.facts.keepsOpen(e) {
			err := b.dismiss(e, from, d)
			if refusal = cmp.Or(refusal, err); err == nil {
				news.Dismissals = append(news.Dismissals, d)
			}
		}
	}
	if !answer.empty() {
		b.host.Send(from, answer)
	}
	for _, peer := range b.host.Links() {
		_, served := b.repeats[peer] // or else Step sends it every open report
		if peer != from && (len(news.Dismissals) > 0 || served && !news.empty()) {
			b.host.Send(peer, news)
		}
	}
	return refusal
}

// LinkUp has a new neighbour sent the open reports.
func (b *Book) LinkUp(peer wire.Key) { delete(b.repeats, peer) }

// Step does whatever is due, and returns when it next has work.
func (b *Book) Step(now time.Duration) time.Duration {
	wake, repeats := pace.Never, b.repeats
	b.repeats = nil
	if len(b.open) == 0 {
		return wake
	}
	b.repeats = map[wire.Key]repeat{}
	for _, peer := range b.host.Links() {
		r, served := repeats[peer]
		if !served || now >= r.at {
			for list := range slices.Chunk(b.Waiting(), maxList) {
				b.host.Send(peer, Message{Reports: list})
			}
			r.wait = min(4*r.wait, lastRepeat)
			r.at = now + r.wait
		}
		if !served || r.arrivals != b.arrivals {
			r = repeat{now + firstRepeat, firstRepeat, b.arrivals}
		}
		b.repeats[peer], wake = r, min(wake, r.at)
	}
	return wake
}
