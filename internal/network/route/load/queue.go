package load

import "time"

// A class is a kind of control traffic that can wait. Each is sure of an equal part of a queue, and may use what the others leave.
type class uint8

const (
	// leases holds votes and probes too.
	leases class = iota
	records
	links

	classes
)

// A queue keeps what crosses a congested hub's uplink to a rate. It holds no packet: it counts how long the bytes that it
// has let go will take at that rate, and has no room while that is too long.
type queue struct {
	// rate is in bytes a second, and burst is the bytes that may leave at once.
	rate, burst int
	// tight is set if even leases and probes wait for room.
	tight bool
	// emptyAt is when all that has left will be paid for, and partAt when a class's bytes will be from its part alone.
	emptyAt time.Duration
	partAt  [classes]time.Duration
}

// mostDebt bounds how long packets that could not wait hold up the others.
const mostDebt = time.Second

func (q *queue) timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(q.rate)
}

// hasRoom does not ask the size. A packet may overdraw the queue, or small ones would always get ahead of large ones.
func (q *queue) hasRoom(now time.Duration, c class) bool {
	return q.roomAt() < now || q.partAt[c] <= now
}

// roomAt is when there will be room for any class.
func (q *queue) roomAt() time.Duration { return q.emptyAt - q.timeFor(q.burst) }

// add counts a packet of a class.
func (q *queue) add(now time.Duration, c class, bytes int) {
	q.emptyAt = q.later(now, q.emptyAt, bytes)
	q.partAt[c] = q.later(now, q.partAt[c], bytes*int(classes))
}

// addFirst counts an order, which goes ahead of every class.
func (q *queue) addFirst(now time.Duration, bytes int) {
	q.emptyAt = q.later(now, q.emptyAt, bytes)
	for c, at := range q.partAt {
		q.partAt[c] = q.later(now, at, bytes)
	}
}

func (q *queue) later(now, at time.Duration, bytes int) time.Duration {
	cost := q.timeFor(bytes)
	return max(at, min(max(at, now), now+q.timeFor(q.burst)+mostDebt)+cost)
}

// setRate scales the debts, so that a budget that rises is felt at once.
func (q *queue) setRate(now time.Duration, rate int) {
	scale := func(at time.Duration) time.Duration {
		return now + max(at-now, 0)*time.Duration(q.rate)/time.Duration(rate)
	}
	q.emptyAt = scale(q.emptyAt)
	for c, at := range q.partAt {
		q.partAt[c] = scale(at)
	}
	q.rate = rate
}
