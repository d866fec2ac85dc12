package check

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// What counts as an outage: so many probes in a row, over so long. A network
// that drops packets itself has a higher bar.
const (
	outageProbes, outageLength           = 2, time.Second
	lossyOutageProbes, lossyOutageLength = 20, 10 * time.Second
)

const (
	// inFlight is how long before a fault, or the end, a packet may be sent and still be lost to it.
	inFlight = 2 * time.Second
	// recovery is how long a tunnel may take to work after a fault has ended.
	// WireGuard itself waits 15 s before it gives up on a session.
	recovery = 20 * time.Second
	// opening is how long the first packets of a flow may wait for a path and a handshake.
	opening = 6 * time.Second
)

// A stream is one flow of probes from one device to another.
type stream struct {
	from, to    *device
	sent, heard []*record.Event
}

func (w *world) readStreams() {
	type key struct {
		from, to *device
		flow     uint32
	}
	streams := map[key]*stream{}
	for _, e := range slices.Concat(w.events[record.Sent], w.events[record.Heard]) {
		k := key{w.byName[e.Device], w.byName[e.Peer], e.Span.Flow}
		if k.from == nil || k.to == nil {
			continue
		}
		if e.Kind == record.Heard {
			k.from, k.to = k.to, k.from
		}
		s := streams[k]
		if s == nil {
			s = &stream{from: k.from, to: k.to}
			if streams[k] = s; k.to.own { // a stream is judged where it ends
				w.streams = append(w.streams, s)
			}
		}
		if e.Kind == record.Sent {
			s.sent, k.from.probed[k.to] = append(s.sent, e), true
			continue
		}
		if s.heard = append(s.heard, e); k.from.stolen != forever {
			k.to.heard[e.Peer] = append(k.to.heard[e.Peer], e)
		}
	}
	for _, s := range w.streams {
		slices.SortFunc(s.heard, func(a, b *record.Event) int { return cmp.Compare(a.Span.First, b.Span.First) })
	}
}

// lost returns the runs of probes that were sent and never heard, in order.
func (s *stream) lost() []record.Span {
	var lost []record.Span
	heard := s.heard
	for _, e := range s.sent {
		for seq := e.Span.First; seq <= e.Span.Last; {
			for len(heard) > 0 && heard[0].Span.Last < seq {
				heard = heard[1:]
			}
			last := e.Span.Last
			if len(heard) > 0 && heard[0].Span.First <= seq {
				seq = heard[0].Span.Last + 1
				continue
			} else if len(heard) > 0 {
				last = min(last, heard[0].Span.First-1)
			}
			if n := len(lost); n == 0 || lost[n-1].Last+1 != seq {
				lost = append(lost, record.Span{First: seq, FirstSent: sentAt(e.Span, seq)})
			}
			run := &lost[len(lost)-1]
			run.Last, run.LastSent, seq = last, sentAt(e.Span, last), last+1
		}
	}
	return lost
}

// due returns when traffic from a to b should have got through.
func (w *world) due(a, b *device, s service) periods {
	excuses := slices.Concat(w.excuses(a, b, s), a.upsets, b.upsets)
	return excuses.widened(inFlight+w.Skew, recovery).gaps(period{w.run.from, w.run.to.Add(-inFlight)})
}

// excuses returns when traffic from a to b could not get through, however quick the product.
func (w *world) excuses(a, b *device, s service) periods {
	denied := denies(a, b, s)
	if !slices.ContainsFunc(w.regimes, not(denied)) {
		return periods{always}
	}
	needsLease := func(r *regime) bool { return !eitherVouches(a, b)(r) || !r.shares(a, b) }
	excuses := w.apart(a, b)
	for _, d := range []*device{a, b} {
		excuses = slices.Concat(excuses, d.paused, d.rogue, w.suspected(d), w.mayHold(d, denied), periods{{min(d.stolen, d.leaving), forever}})
		for _, down := range d.down {
			if down.to > w.run.from {
				excuses = append(excuses, down)
			}
		}
		if d.Joining {
			excuses = append(excuses, period{0, w.admittedAt(d)})
		}
		if lostState := d.Joining || d.Behind > 0 || len(d.diskLost) > 0; lostState || a.Joining || b.Joining {
			excuses = append(excuses, w.doubtful[d.group]...)
		} else if lapses := w.mayLapse(d); len(lapses) > 0 {
			excuses = append(excuses, lapses.within(w.mayHold(d, needsLease))...)
		}
	}
	return excuses
}

// mayLapse returns when d may have lacked a lease. Leases are renewed often, so
// a device that is cut off keeps its own for most of a lease's length, unless
// it stops or sleeps.
func (w *world) mayLapse(d *device) periods {
	var lapses periods
	doubtful := w.doubtful[d.group].widened(0, recovery)
	for _, p := range w.doubtful[d.group] {
		since := p.from
		for i := len(doubtful) - 1; i >= 0; i-- { // it may not have renewed between two cuts
			if doubtful[i].from < since && doubtful[i].to > since {
				since = doubtful[i].from
			}
		}
		if !d.absent().touch(period{max(since.Add(-recovery), w.run.from), p.to}) {
			lease, _ := w.leases(d, period{since, p.to})
			since = since.Add(lease * 3 / 4)
		}
		if since < p.to {
			lapses = append(lapses, period{since, p.to})
		}
	}
	return lapses
}

// tunnels: between members that no fault concerns, probes suffer no outage and no transfer fails.
func tunnels(w *world, v *Verdict) {
	for _, s := range w.streams {
		due := w.due(s.from, s.to, probing)
		if len(s.sent) == 0 || !due.touch(period{s.sent[0].Span.FirstSent, s.sent[len(s.sent)-1].Span.LastSent + 1}) {
			continue
		}
		v.Cases++
		for _, run := range s.lost() {
			for _, p := range due {
				p.from = max(p.from, s.sent[0].Span.FirstSent.Add(opening))
				w.judgeLoss(s, run, p, v)
			}
		}
	}
	for _, e := range w.dueTransfers() {
		if v.Cases++; e.Transfer.Error != "" && !e.Transfer.Trial {
			v.breach("a transfer from %s to %s that began at %s failed: %s", e.Device, e.Peer, w.when(e.Transfer.Began), e.Transfer.Error)
		}
	}
}

// dueTransfers returns those that should have worked.
func (w *world) dueTransfers() []*record.Event {
	return slices.DeleteFunc(w.judged(record.Transferred), func(e *record.Event) bool {
		from, to := w.byName[e.Device], w.byName[e.Peer]
		return from == nil || to == nil ||
			!slices.ContainsFunc(w.due(from, to, transferring), func(p period) bool { return p.from <= e.Transfer.Began && e.At < p.to })
	})
}

func (w *world) judgeLoss(s *stream, run record.Span, due period, v *Verdict) {
	count, during := sentIn(&run, due), period{max(run.FirstSent, due.from), min(run.LastSent, due.to)}
	probes, length := uint64(outageProbes), outageLength
	if lossy(s.from, s.to, run.LastSent) {
		probes, length = lossyOutageProbes, lossyOutageLength
	}
	if count >= probes && during.length() >= length {
		v.breach("%d probes in a row from %s to %s were lost, from %s to %s", count, s.from.Name, s.to.Name, w.when(during.from), w.when(during.to))
	}
}

// integrity: what arrives is what was sent.
func integrity(w *world, v *Verdict) {
	for _, e := range w.judged(record.Transferred) {
		if t := e.Transfer; t.Error == "" {
			if v.Cases++; t.Got != t.Want {
				v.breach("%d bytes from %s to %s arrived with hash %.12s, not %.12s", t.Bytes, e.Device, e.Peer, t.Got, t.Want)
			}
		}
	}
}
