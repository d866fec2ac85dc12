package gossip

import (
	"time"

	"qmesh/internal/wire"
)

const (
	// listenEvery is how often links are checked for silence, and silence how long
	// one may carry nothing before a replacement is sought. Digests come every 10 s.
	listenEvery, silence = 2 * time.Second, 11500 * time.Millisecond
	// A link that carries nothing is prodded after prodAfter, and ended after deadAfter.
	prodAfter, deadAfter = 10500 * time.Millisecond, 35 * time.Second
	// QUIC may wait as long again as an outage lasted before it sends into a full window. So a link
	// that returns after stuckAfter with a write outstanding is ended: a new one is quicker.
	stuckAfter = 16 * time.Second
)

// listen ends a link that is dead, and reports whether it has fallen silent or stopped being so.
func (l *link) listen(now time.Time, routeLost func(wire.Key) bool) (changed bool) {
	if arrivals := l.arrivals(); l.counted.Swap(arrivals) != arrivals {
		if now.Sub(l.heard) > stuckAfter && l.busy() {
			go l.close("stuck")
		}
		l.heard = now
		l.keepAlive.Reset(prodAfter)
	}
	quiet, was := now.Sub(l.heard), l.silent
	if quiet > deadAfter {
		go l.close("silent")
	}
	// A route that has stopped answering is quicker to show, if anything has been sent on it.
	l.silent = quiet > silence || quiet > listenEvery && routeLost(l.peer)
	return l.silent != was
}

func (l *link) busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.writing
}

// arrivals counts the authentic packets that have come from the peer.
func (l *link) arrivals() uint64 { return l.conn.ConnectionStats().PacketsReceived + l.pulses.Load() }

// prod finds out whether the peer has lost the link by restarting. It would then
// answer with a stateless reset, but only to a packet longer than QUIC's own pings.
func (l *link) prod() { l.send(filler) }

func (l *link) prodIfQuiet() {
	if l.arrivals() == l.counted.Load() {
		l.prod()
	}
}

// filler is the one message that a link does not deliver.
var filler = make([]byte, 32)
