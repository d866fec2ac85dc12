package daemon

import (
	"sync"
	"time"

	"qmesh/internal/base/wire"
)

// A class is an event's place in the inbox: the lowest goes first.
type class uint8

const (
	// removals are the messages that may hold an order, a signature on one, or a withdrawal.
	removals class = iota
	// upstream is all else from vouchers and from this device's sources. Its lease and its log depend on that.
	upstream
	// rest is what followers and strangers send.
	rest

	classes
)

const (
	// A class that waits gets a turn after mostPassed turns of those before it, so that no flood can starve it.
	mostPassed = 16
	// A link is not read while it has linkEvents or linkBytes waiting.
	linkEvents, linkBytes = 64, 64 << 10
	// A datagram is dropped if its sender has senderBacklog waiting. Once its class has classBacklog, a member may have one and a stranger none.
	senderBacklog, classBacklog = 256, 1024
	// A follower's datagram is dropped once it has waited staleAfter, since it has been sent again by then.
	staleAfter = 2 * time.Second
)

// An event is one piece of work for the replica.
type event struct {
	class class
	size  int
	run   func(first bool)
	at    time.Time
}

// A stream is one link, or one peer's datagrams of one class.
type stream struct {
	peer   wire.Key
	direct bool
	class  class
}

// A backlog holds one stream's events. They keep their order, so they all wait in the best class among them.
type backlog struct {
	stream
	events []event
	bytes  int
	count  [classes]int
	// listed says in which of the inbox's rotas it has a place.
	listed [classes]bool
}

// An inbox holds the peers' events while the replica is busy. In each class the streams take turns, so a peer delays only itself.
type inbox struct {
	mu       sync.Mutex
	arrived  sync.Cond
	room     sync.Cond
	closed   bool
	backlogs map[stream]*backlog
	rotas    [classes][]*backlog
	// waiting counts each class's events, and passed the turns that others have had since its last.
	waiting, passed [classes]int
}

func newInbox() *inbox {
	in := &inbox{backlogs: map[stream]*backlog{}}
	in.arrived.L, in.room.L = &in.mu, &in.mu
	return in
}

// fromLink adds an event of a link, and loses none. It never waits.
func (in *inbox) fromLink(peer wire.Key, e event) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.add(stream{peer: peer}, e)
}

// awaitRoom returns once more may be read from a link.
func (in *inbox) awaitRoom(peer wire.Key) {
	in.mu.Lock()
	defer in.mu.Unlock()
	full := func(b *backlog) bool { return b != nil && (len(b.events) >= linkEvents || b.bytes >= linkBytes) }
	for !in.closed && full(in.backlogs[stream{peer: peer}]) {
		in.room.Wait()
	}
}

// direct adds a datagram's event, if there is room. It never waits.
func (in *inbox) direct(peer wire.Key, member bool, e event) {
	in.mu.Lock()
	defer in.mu.Unlock()
	s, held := stream{peer, true, e.class}, 0
	if b := in.backlogs[s]; b != nil {
		held = len(b.events)
	}
	if held < senderBacklog && in.waiting[e.class] < classBacklog || member && held == 0 {
		in.add(s, e)
	}
}

func (in *inbox) add(s stream, e event) {
	b := in.backlogs[s]
	if b == nil {
		b = &backlog{stream: s}
		in.backlogs[s] = b
	}
	e.at = time.Now()
	b.events, b.bytes = append(b.events, e), b.bytes+e.size
	b.count[e.class]++
	in.waiting[e.class]++
	in.list(b, e.class)
	in.arrived.Signal()
}

// list gives a backlog a place at the end of a class's rota, if it needs one.
func (in *inbox) list(b *backlog, c class) {
	if b.count[c] > 0 && !b.listed[c] {
		in.rotas[c], b.listed[c] = append(in.rotas[c], b), true
	}
}

// serve runs the events, one at a time, until Close.
func (in *inbox) serve() {
	for {
		e, c, ok := in.next()
		if !ok {
			return
		}
		e.run(c == removals)
	}
}

// next waits for an event, and returns it with the class whose turn it takes.
func (in *inbox) next() (_ event, _ class, ok bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for !in.closed {
		if in.waiting == [classes]int{} {
			in.arrived.Wait()
			continue
		}
		c := in.turn()
		b, e := in.take(c)
		if stale := b.direct && c == rest && time.Since(e.at) > staleAfter; !stale {
			return e, c, true
		}
	}
	return event{}, 0, false
}

// turn returns the class to serve. Some event must be waiting.
func (in *inbox) turn() class {
	chosen := classes
	for c := range classes {
		switch {
		case in.waiting[c] == 0:
			in.passed[c] = 0
		case chosen == classes || in.passed[c] >= mostPassed:
			chosen = c
		default:
			in.passed[c]++
		}
	}
	in.passed[chosen] = 0
	return chosen
}

// take removes the oldest event of the next backlog that holds one of a class.
func (in *inbox) take(c class) (b *backlog, e event) {
	for b == nil || b.count[c] == 0 {
		b, in.rotas[c] = in.rotas[c][0], in.rotas[c][1:]
		b.listed[c] = false
	}
	e, b.events[0], b.events = b.events[0], event{}, b.events[1:]
	b.bytes -= e.size
	b.count[e.class]--
	in.waiting[e.class]--
	if in.list(b, c); len(b.events) == 0 {
		delete(in.backlogs, b.stream)
	}
	if !b.direct {
		in.room.Broadcast()
	}
	return b, e
}

// Close drops what waits.
func (in *inbox) Close() error {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	in.arrived.Broadcast()
	in.room.Broadcast()
	return nil
}
