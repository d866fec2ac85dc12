package load

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

const (
	// A source that has left eagerWho questions unanswered, as a removed device must, is asked once a second.
	eagerWho = 30
	// A device asks whoBurst questions at once, and then whoPerSecond. That also bounds the memory that forged sources take.
	whoPerSecond, whoBurst = 10_000, 20_000
)

// Who paces the questions to unknown sources, which answer with a probe. A server that has restarted asks all
// its clients, and asks again only when an answer is overdue by the time that the others' have lately taken.
type Who struct {
	ev     *event.Context
	budget *rate.Limiter

	// asked holds the sources since turnedAt, and earlier those of the period before.
	asked, earlier map[source]asked
	turnedAt       time.Duration
	// lag is how long answers took, up to lagAt.
	lag, lagAt time.Duration
}

// A source is a path, and through relays the sender that they claim.
type source struct {
	peers.Path
	claimed packet.ID
}

// asked counts the questions that one source has been asked in a row.
type asked struct {
	// owedSince is the time of the first that it has not answered, or 0.
	owedSince, last time.Duration
	count           uint8
	// tunnel is set if it has sent a tunnel's data.
	tunnel bool
}

// NewWho returns one that has asked nobody.
func NewWho(ev *event.Context) *Who {
	return &Who{ev: ev, budget: rate.NewLimiter(whoPerSecond, whoBurst)}
}

func (w *Who) find(s source) asked {
	if a := cmp.Or(w.asked[s], w.earlier[s]); w.ev.Within(timing.Early, a.last) {
		return a
	}
	return asked{}
}

func (w *Who) file(s source, a asked) {
	if w.Forget(); w.asked == nil {
		w.asked = map[source]asked{}
	}
	w.asked[s] = a
}

// Forget is a chore.
func (w *Who) Forget() {
	if !w.ev.Within(timing.Early, w.turnedAt) {
		w.asked, w.earlier, w.turnedAt = nil, w.asked, w.ev.Now
	}
}

// MayAsk keeps a stream from an unknown source from drawing a question for each packet. tunnel says that this one is a tunnel's data.
func (w *Who) MayAsk(from peers.Path, claimed packet.ID, tunnel bool) bool {
	s, now := source{from, claimed}, w.ev.Now
	a, gap := w.find(s), timing.Who
	if a.count == eagerWho {
		gap = time.Second
	}
	if w.ev.Within(time.Second, w.lagAt) {
		gap = max(gap, min(2*w.lag, timing.FarTurn)) // a proof crosses the queue twice
	}
	if now-a.last < gap || !w.ev.Take(w.budget) {
		return false
	}
	a.owedSince, a.last, a.count, a.tunnel = cmp.Or(a.owedSince, now), now, min(a.count+1, eagerWho), a.tunnel || tunnel
	w.file(s, a)
	return true
}

// Probed follows a probe from a hop that has yet to prove itself. If that answers a challenge, made is when this device made it.
func (w *Who) Probed(from peers.Path, made time.Duration) {
	s, now := source{Path: from}, w.ev.Now
	a := w.find(s)
	since := cmp.Or(made, a.owedSince)
	if a.count == 0 || since == 0 {
		return
	}
	if !w.ev.Within(time.Second, w.lagAt) {
		w.lag = 0
	}
	w.lag, w.lagAt, a.owedSince = w.lag+(now-since-w.lag)/16, now, 0
	w.file(s, a)
}

// SentData reports whether a hop has lately been asked because it sent a tunnel's data.
func (w *Who) SentData(from peers.Path) bool { return w.find(source{Path: from}).tunnel }
