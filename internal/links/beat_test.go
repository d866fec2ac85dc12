package links

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/timing"
)

var digest = []byte("fourteen bytes")

// deadAfter is the longest that a link may carry nothing.
const digestEvery, deadAfter = 10 * time.Second, 35 * time.Second

// idlePair runs a test on two linked devices, just as the first is due to repeat its digest.
func idlePair(t *testing.T, test func(t *testing.T, l *lan, a, b *host)) {
	synctest.Test(t, func(t *testing.T) {
		l := newLAN(t, 2)
		a, b := l.hosts[0], l.hosts[1]
		for range 2 {
			a.Send(b.key, digest)
			time.Sleep(digestEvery)
		}
		b.want(t, digest, digest)
		a.note(func() { a.ups, a.downs, b.ups, b.downs = 0, 0, 0, 0 })
		test(t, l, a, b)
	})
}

func (h *host) want(t *testing.T, want ...[]byte) {
	t.Helper()
	if got := h.take(); !slices.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func (h *host) wantLinks(t *testing.T, ups, downs int) {
	t.Helper()
	h.note(func() {
		if h.ups != ups || h.downs != downs {
			t.Errorf("%d links came up and %d went down, want %d and %d", h.ups, h.downs, ups, downs)
		}
	})
}

func TestAnIdleLinkCarriesOnlyBeatsForHours(t *testing.T) {
	idlePair(t, func(t *testing.T, l *lan, a, b *host) {
		const digests = 4 * 360
		var size int
		l.lose(func(_, _ *host, data []byte) bool { size += len(data); return false })
		for range digests {
			a.Send(b.key, digest)
			time.Sleep(digestEvery)
			b.want(t, digest)
		}
		if l.lose(nil); size/digests > 2*(1+tagSize)+1 {
			t.Errorf("%d bytes for each digest", size/digests)
		}
		a.wantLinks(t, 0, 0)
	})
}

func TestARepeatArrivesInOrderWhateverBecomesOfItsBeat(t *testing.T) {
	news := []byte("news")
	for name, c := range map[string]struct {
		beatLost, echoLost bool
		want               [][]byte
	}{
		"beat lost": {beatLost: true, want: [][]byte{digest}},
		"echo lost": {echoLost: true, want: [][]byte{digest, digest}},
	} {
		t.Run(name, func(t *testing.T) {
			idlePair(t, func(t *testing.T, l *lan, a, b *host) {
				l.lose(func(from, _ *host, data []byte) bool {
					return data[0] == packet.Beat && (from == a && c.beatLost || from == b && c.echoLost)
				})
				a.Send(b.key, digest)
				time.Sleep(2 * timing.EchoGrace)
				b.want(t, c.want...)

				time.Sleep(digestEvery - 2*timing.EchoGrace)
				a.Send(b.key, digest)
				time.Sleep(timing.EchoGrace / 2)
				a.Send(b.key, news)
				time.Sleep(timing.EchoAtMost)
				b.want(t, append(c.want, news)...)
			})
		})
	}
}

func TestReplayedBeatsDeliverNothingAndKeepNoLinkAlive(t *testing.T) {
	idlePair(t, func(t *testing.T, l *lan, a, b *host) {
		var tape [][]byte
		l.lose(func(_, _ *host, data []byte) bool { tape = append(tape, bytes.Clone(data)); return false })
		a.Send(b.key, digest)
		time.Sleep(time.Second)
		b.want(t, digest)
		l.lose(func(_, _ *host, _ []byte) bool { return true })
		for range (deadAfter + 4*time.Second) / time.Second {
			a.Send(b.key, digest)
			a.note(func() {
				for _, data := range tape {
					a.deliver(b, data)
					b.deliver(a, data)
				}
			})
			time.Sleep(time.Second)
		}
		for _, h := range l.hosts {
			h.want(t)
			h.wantLinks(t, 0, 1)
		}
	})
}

func TestAReplayedEchoHidesNoLoss(t *testing.T) {
	idlePair(t, func(t *testing.T, l *lan, a, b *host) {
		var old []byte
		l.lose(func(from, _ *host, data []byte) bool {
			switch {
			case data[0] != packet.Beat:
			case from == b:
				old = bytes.Clone(data)
			case old != nil:
				a.deliver(b, old)
				a.deliver(b, data)
				return true
			}
			return false
		})
		for range 3 {
			a.Send(b.key, digest)
			time.Sleep(digestEvery)
			b.want(t, digest)
		}
	})
}

func TestBeatsKeepNoLinkAliveWhoseStreamIsWithheld(t *testing.T) {
	idlePair(t, func(t *testing.T, l *lan, a, b *host) {
		l.lose(func(_, _ *host, data []byte) bool { return data[0] >= 0x40 })
		b.Send(a.key, []byte("news"))
		for range 4 {
			a.Send(b.key, digest)
			time.Sleep(digestEvery)
		}
		a.wantLinks(t, 0, 1)
		b.wantLinks(t, 0, 1)
	})
}

func TestALinkWithNoDigestsStaysUp(t *testing.T) {
	idlePair(t, func(t *testing.T, _ *lan, a, _ *host) {
		time.Sleep(10 * deadAfter)
		a.wantLinks(t, 0, 0)
	})
}

func TestTheNextDigestFindsThatAPeerHasRestarted(t *testing.T) {
	idlePair(t, func(t *testing.T, _ *lan, a, b *host) {
		// Only the digest may tell, and not the peer's own knock or dial.
		b.stop()
		b.start()
		b.cancel()
		a.Send(b.key, digest)
		time.Sleep(4 * timing.EchoGrace)
		a.note(func() {
			if a.downs == 0 {
				t.Error("the old link still stands")
			}
		})
	})
}

func TestOnlyThePeerAnswersAPingAndOnlyOnce(t *testing.T) {
	idlePair(t, func(t *testing.T, l *lan, a, b *host) {
		var pong []byte
		l.lose(func(from, _ *host, data []byte) bool {
			if from == b && data[0] == packet.Beat {
				pong = bytes.Clone(data)
			}
			return false
		})
		link := a.link(b.key)
		wantPulses := func(what string, want uint64, do func()) {
			before := link.pulses.Load()
			do()
			time.Sleep(10 * time.Millisecond)
			if got := link.pulses.Load() - before; got != want {
				t.Errorf("%s gave %d signs of life", what, got)
			}
		}
		wantPulses("a ping", 1, link.ping)
		l.lose(func(from, _ *host, data []byte) bool { a.deliver(b, data); a.deliver(b, pong); return from == a })
		wantPulses("a reflected ping and a replayed pong", 0, link.ping)
		b.want(t)
	})
}
