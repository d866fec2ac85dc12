package flowlog

import (
	"net/netip"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/visits"
)

// A Batch sums one batch's packets by flow, so that the journal is locked once for the batch.
type Batch struct {
	// Pass judges the batch. It lies here because a pointer to it would put it on the heap for each batch.
	Pass    policy.Pass
	journal *Journal
	sums    [8]sum
	used    int
}

// A sum counts packets that go the same way for the same service.
type sum struct {
	policy.Usage
	// from and to are the tunnel neighbours, as in a policy.Verdict.
	from, to       *roster.Member
	refused        bool
	packets, bytes uint32
}

// Begin starts to count a batch. Call End after its last packet.
func (j *Journal) Begin(pass policy.Pass) Batch { return Batch{journal: j, Pass: pass} }

// Passed counts the packet that the gate has just let through, with the rest of its train.
func (t *Batch) Passed(verdict *policy.Verdict, packets, size int) {
	t.count(verdict.From, verdict.To, false, packets, size)
}

// Refused counts the packet from a peer's tunnel, or from this device, that the gate has just stopped.
func (t *Batch) Refused(peer wire.Key, verdict *policy.Verdict, size int) {
	if from, ok := t.Pass.Layout().Roster.Member(peer); ok && verdict.Refusal != wire.ErrMalformed {
		t.count(from, nil, true, 1, size)
	}
}

func (t *Batch) count(from, to *roster.Member, refused bool, packets, size int) {
	usage := t.Pass.Usage()
	for i := t.used - 1; i >= 0; i-- {
		if s := &t.sums[i]; s.Usage == *usage && s.refused == refused {
			s.packets, s.bytes = s.packets+uint32(packets), s.bytes+uint32(size)
			return
		}
	}
	if t.used == len(t.sums) {
		t.End()
	}
	t.sums[t.used] = sum{*usage, from, to, refused, uint32(packets), uint32(size)}
	t.used++
}

// End hands the sums to the journal. It never waits for the disk.
func (t *Batch) End() {
	if t.used == 0 {
		return
	}
	j, layout, now := t.journal, t.Pass.Layout(), t.Pass.Now().Wall.UnixMilli()
	j.hot.Lock()
	if len(j.recent) == 0 {
		wait.Signal(j.changed)
	}
	for i := range t.sums[:t.used] {
		s := &t.sums[i]
		s.enter(j.recent, layout.Between(s.Src, s.Dst), now)
	}
	j.hot.Unlock()
	t.used = 0
}

// enter gives a line to each member that sent or received the packets through a tunnel.
func (s *sum) enter(table visits.Table, layout *policy.Layout, now int64) {
	line := visits.Line{First: now, Last: now, Path: visits.Path{Outcome: s.outcome(), Proto: s.Service.Proto, Low: s.Service.Port, High: s.Service.Port}}
	if s.from != nil {
		sent := line
		sent.Path.Called, sent.Sent, sent.Packets = s.Reply, uint64(s.bytes), uint64(s.packets)
		sent.Path.Member, sent.Path.Host = locate(layout, s.Dst)
		credit(table, layout, s.from, s.Src, sent)
	}
	if s.to != nil {
		line.Path.Called, line.Received = !s.Reply, uint64(s.bytes)
		line.Path.Member, line.Path.Host = locate(layout, s.Src)
		credit(table, layout, s.to, s.Dst, line)
	}
}

func (s *sum) outcome() visits.Outcome {
	switch {
	case s.refused:
		return visits.Refused
	case s.Answered:
		return visits.Carried
	}
	return visits.Unanswered
}

// locate names the other end of a line.
func locate(layout *policy.Layout, address visits.Address) (member, host visits.Address) {
	if end, _, ok := layout.Locate(netip.AddrFrom4(address)); ok {
		member, address = end.Member.Addr.As4(), end.Hosts.Addr().As4()
	}
	if address != member {
		host = address
	}
	return member, host
}

// credit files a line under a tunnel neighbour, and also under the phone at address if the neighbour carries for that.
func credit(table visits.Table, layout *policy.Layout, neighbour *roster.Member, address visits.Address, line visits.Line) {
	if address != neighbour.Addr.As4() {
		end, _, ok := layout.Locate(netip.AddrFrom4(address))
		if ok && policy.MayCarry(layout.Roster, neighbour.Key, end) {
			if address = end.Hosts.Addr().As4(); end.Member.Phone() {
				file(table, end.Member.Key, line)
			}
		}
		line.Path.Behind = address
	}
	file(table, neighbour.Key, line)
}

func file(table visits.Table, peer wire.Key, line visits.Line) {
	h := table.Of(peer)
	if table.Add(h, line); line.Packets > 0 && line.Path.Outcome != visits.Refused {
		h.Heard = line.Last
	}
}
