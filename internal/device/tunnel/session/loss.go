package session

import "time"

// Gaps in a session's counters show how much of the peer's data is lost. The Mux compares that with its probes.

const (
	// A sample lasts at least sampleEvery, and until the peer has sent leastSampled packets.
	sampleEvery, leastSampled = 10 * time.Second, 20
	// A peer that sends over mostSampled in that time may simply be offering more than any path carries.
	mostSampled = 2000
)

// A lossSample is a session's count of packets.
type lossSample struct {
	sampleAt moment
	// got and sent are as of the last sample. They are guarded by the peer's lock.
	got, sent uint64
}

// sampleLoss is for use inside act.
func (s *Session) sampleLoss(now time.Duration) {
	s.sampleAt.set(now + sampleEvery)
	allGot, allSent := s.Received()
	p, got, sent := s.peer, allGot-s.got, allSent-s.sent
	if sent < leastSampled {
		return
	}
	s.got, s.sent = allGot, allSent
	if got < sent-sent/10 && !p.phone {
		p.outbox = append(p.outbox, func() { p.table.cfg.Mux.LosesData(p.key) })
	}
	if 2*got < sent && sent <= mostSampled && !p.phone {
		p.outbox = append(p.outbox, func() { p.table.cfg.Mux.Lossy(p.key) })
	}
}
