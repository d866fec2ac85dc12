package pace

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

const (
	// Trickle is how many peers a Window asks when nothing is coming back.
	Trickle = 8
	// perAnswer is how many questions each answer pays for. It lets a Window
	// grow although half the peers are dead.
	perAnswer = 3
	// SendTime is allowed for one message to leave a slow uplink.
	SendTime = 5 * time.Millisecond
)

// A Window puts one question to many peers without congesting the network. After
// a first burst it asks further peers only as answers come back, and otherwise
// only a Trickle after each silence. So a slow network gets fewer questions, not
// more, and one that has come back gets them all within a few round trips.
type Window struct {
	peers    []wire.Key
	turn     int
	credit   int
	asked    map[wire.Key]bool // true while the answer is expected
	expected int
	last     time.Duration // of the latest question or news
	silences int
}

// Open starts to ask peers, in order, with a burst of questions that may be 0.
func (w *Window) Open(now time.Duration, peers []wire.Key, burst int) {
	*w = Window{peers: peers, credit: burst, last: now}
}

// Heard notes a peer's answer. The caller reports only those that bring news,
// a bounded number from each peer, or a liar could hold the Window back.
func (w *Window) Heard(now time.Duration, peer wire.Key) {
	w.last, w.silences = max(w.last, now), 0
	if expected, asked := w.asked[peer]; asked {
		delete(w.asked, peer)
		if w.credit += perAnswer; expected {
			w.expected--
		}
	}
}

// Hurry returns to the shortest wait.
func (w *Window) Hurry() { w.silences = 0 }

// Next returns when the present silence will have lasted too long, if no wait is to exceed limit.
func (w *Window) Next(limit time.Duration) time.Duration {
	base := First + SendTime*time.Duration(len(w.peers))
	return w.last + max(base, min(base<<min(w.silences, 20), limit))
}

// Ask returns the peers to ask now, of those still wanted. It expects answers
// from no more than room peers at a time.
func (w *Window) Ask(now, limit time.Duration, room int, wanted func(wire.Key) bool) (ask []wire.Key) {
	if now >= w.Next(limit) {
		for peer := range w.asked {
			w.asked[peer] = false
		}
		w.credit, w.expected, w.last = Trickle, 0, now
		w.silences++
	}
	if w.asked == nil {
		w.asked = map[wire.Key]bool{}
	}
	for range w.peers {
		if w.credit == 0 || w.expected >= room {
			break
		}
		peer := w.peers[w.turn]
		if w.turn = (w.turn + 1) % len(w.peers); !w.asked[peer] && wanted(peer) {
			ask, w.asked[peer], w.last = append(ask, peer), true, now
			w.credit--
			w.expected++
		}
	}
	return ask
}

// Spare is how many peers beyond a quorum to ask, so that a few losses cost no wait.
func Spare(quorum int) int { return 4 + quorum/8 }

// Nearest returns keys without self, nearest first by exclusive or. Peers that
// each ask their nearest mostly ask each other, and so open fewer paths.
func Nearest(self wire.Key, keys []wire.Key) []wire.Key {
	others := slices.DeleteFunc(slices.Clone(keys), func(k wire.Key) bool { return k == self })
	slices.SortFunc(others, func(a, b wire.Key) int {
		subtle.XORBytes(a[:], a[:], self[:])
		subtle.XORBytes(b[:], b[:], self[:])
		return bytes.Compare(a[:], b[:])
	})
	return others
}
