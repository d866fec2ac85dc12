package load

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
)

func newWho() *Who { return NewWho(&event.Context{Now: 24 * time.Hour}) }

func client(i int) peers.Path {
	return peers.At(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 41820))
}

func TestARestartedServerAsksEachClientAtItsFirstPacket(t *testing.T) {
	const clients = 9800
	w := newWho()
	for i := range clients {
		if w.ev.Now += time.Second / (2 * clients); !w.MayAsk(client(i), 0, true) {
			t.Fatalf("it did not ask client %d", i)
		}
	}
}

// Each client sends ten times a second until it has proved its address, which takes two probes. The server reads them from one queue.
func TestAServerThatIsBehindAsksEachClientOnceASecondAtMost(t *testing.T) {
	const clients, packets = 10_000, 100_000
	for _, perSecond := range []int{1000, 2000, 5000} {
		type probe struct {
			client int
			made   time.Duration
		}
		var queue []probe
		w, proved, askedAt := newWho(), map[int]bool{}, make([]time.Duration, clients)
		for i := 0; len(proved) < clients; i++ {
			w.ev.Now += time.Second / packets
			if c := i % clients; !proved[c] && w.MayAsk(client(c), 0, true) {
				if gap := w.ev.Now - askedAt[c]; gap < time.Second {
					t.Fatalf("reading %d a second, it asked client %d again after %v", perSecond, c, gap)
				}
				queue, askedAt[c] = append(queue, probe{client: c}), w.ev.Now
			}
			if i%(packets/perSecond) != 0 || len(queue) == 0 {
				continue
			}
			switch next := queue[0]; {
			case proved[next.client]:
			case next.made == 0:
				w.Probed(client(next.client), 0)
				queue = append(queue, probe{next.client, w.ev.Now})
			default:
				w.Probed(client(next.client), next.made)
				proved[next.client] = true
			}
			queue = queue[1:]
		}
	}
}

func TestForgedSourcesDrawBoundedQuestionsAndMemory(t *testing.T) {
	const perSecond, seconds = 100_000, 10
	w, questions, held := newWho(), 0, 0
	for i := range perSecond * seconds {
		if w.ev.Now += time.Second / perSecond; w.MayAsk(client(i), 0, true) {
			questions++
		}
		held = max(held, len(w.asked)+len(w.earlier))
	}
	for range 2 {
		w.ev.Now += time.Minute
		w.Forget()
	}
	if left := len(w.asked) + len(w.earlier); questions > whoBurst+seconds*whoPerSecond || held > 81_000 || left > 0 {
		t.Errorf("it asked %d, held %d and kept %d", questions, held, left)
	}
}

func TestASourceThatNeverAnswersIsAskedSeldom(t *testing.T) {
	w, thief := newWho(), client(1)
	askedIn := func(length time.Duration) (asked int) {
		for end := w.ev.Now + length; w.ev.Now < end; w.ev.Now += 10 * time.Millisecond {
			if w.MayAsk(thief, 0, true) {
				asked++
			}
		}
		return asked
	}
	first, _, later := askedIn(time.Second), askedIn(time.Minute), askedIn(10*time.Second)
	w.ev.Now += time.Minute
	if again := askedIn(time.Second); first != 10 || later != 10 || again != 10 {
		t.Errorf("asked %d times in the first second, %d in ten later ones, and %d after a silence", first, later, again)
	}
}
