package simnet

import (
	"net/netip"
	"time"
)

// A stage says what an event is, or how far its packet has come.
type stage uint8

const (
	calling stage = iota
	waking
	working
	atUplink // of the receiver's site, about to queue there
	atNAT
	onLAN
	broadcast
)

type event struct {
	stage stage
	call  func()
	host  *Host

	sender, target *nic
	from, to       netip.AddrPort
	body           any
	size           int // in IP bytes
	segment        segment
}

type entry struct {
	at    time.Duration
	order uint64
	event *event
}

func (a entry) before(b entry) bool { return a.at < b.at || a.at == b.at && a.order < b.order }

// A queue orders events by time, and then by when they were added. Most of them cross
// a LAN, which always takes as long, so those wait in a plain line and skip the heap.
type queue struct {
	heap  []entry
	line  []entry
	head  int
	spare []*event
	added uint64
}

// arity is the number of children of a node of the heap.
const arity = 4

func (q *queue) blank() *event {
	if len(q.spare) == 0 {
		return new(event)
	}
	e := q.spare[len(q.spare)-1]
	q.spare = q.spare[:len(q.spare)-1]
	return e
}

func (q *queue) recycle(e *event) {
	*e = event{}
	q.spare = append(q.spare, e)
}

// addInLine is add for an event that is due no sooner than any other added this way.
func (q *queue) addInLine(at time.Duration, e *event) {
	q.added++
	if q.head > len(q.line)/2 {
		q.line, q.head = q.line[:copy(q.line, q.line[q.head:])], 0
	}
	q.line = append(q.line, entry{at, q.added, e})
}

func (q *queue) add(at time.Duration, e *event) {
	q.added++
	item, i := entry{at, q.added, e}, len(q.heap)
	q.heap = append(q.heap, item)
	for i > 0 && item.before(q.heap[(i-1)/arity]) {
		q.heap[i] = q.heap[(i-1)/arity]
		i = (i - 1) / arity
	}
	q.heap[i] = item
}

// next takes the first event, if it is due by limit.
func (q *queue) next(limit time.Duration) (time.Duration, *event) {
	lineFirst := q.head < len(q.line) && (len(q.heap) == 0 || q.line[q.head].before(q.heap[0]))
	switch {
	case lineFirst && q.line[q.head].at <= limit:
		q.head++
		return q.line[q.head-1].at, q.line[q.head-1].event
	case lineFirst || len(q.heap) == 0 || q.heap[0].at > limit:
		return 0, nil
	}
	first, last := q.heap[0], q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	if len(q.heap) > 0 {
		q.sink(last)
	}
	return first.at, first.event
}

// sink puts item in the place of the heap's root, or below it.
func (q *queue) sink(item entry) {
	heap, i := q.heap, 0
	for child := 1; child < len(heap); child = i*arity + 1 {
		least := child
		for c := child + 1; c < min(child+arity, len(heap)); c++ {
			if heap[c].before(heap[least]) {
				least = c
			}
		}
		if item.before(heap[least]) {
			break
		}
		heap[i], i = heap[least], least
	}
	heap[i] = item
}
