package pace

import "time"

const (
	lookEvery   = 100 * time.Millisecond
	standsAfter = 4
)

// A Backlog tells a queue that is overloaded from one whose reader has only stood still. A pause of any
// length counts as one look, and a reader that has room to spare then empties the queue. One that has not
// finds it occupied look after look, and only that reader should drop what is late.
type Backlog struct {
	looks int
	next  time.Duration
}

// Took notes that the reader has taken an item, and reports whether it is time to look at the queue.
func (b *Backlog) Took(now time.Duration) (look bool) {
	if now < b.next {
		return false
	}
	b.looks, b.next = b.looks+1, now+lookEvery
	return true
}

// Emptied notes that the reader has caught up.
func (b *Backlog) Emptied() { b.looks = 0 }

// Stands reports whether the queue is overloaded.
func (b *Backlog) Stands() bool { return b.looks >= standsAfter }
