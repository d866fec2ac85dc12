package send

import (
	"time"

	"qmesh/internal/network/column"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// Lookups paces the requests for each peer's record.
//
// Each new tunnel costs the vouchers a lookup and two relayed probes. A device that took their late answers for lost ones
// would multiply that work just when they have too much. See journal/opening-many-tunnels.md.
type Lookups struct {
	ev       *event.Context
	peers    *peers.Table
	ways     *ways.Map
	timeouts *liveness.Timeouts

	made *column.Column[lookups]
}

// lookups counts those made for one peer, the last at some time. expected is set if that one went to a holder that answers.
type lookups struct {
	count    int
	at       time.Duration
	expected bool
}

// NewLookups returns a count of none.
func NewLookups(ev *event.Context, table *peers.Table, m *ways.Map, timeouts *liveness.Timeouts) *Lookups {
	return &Lookups{ev: ev, peers: table, ways: m, timeouts: timeouts, made: column.New(&table.Slots, lookups{})}
}

// LookUp asks for a peer's record, and for those of its borders, at most once in a timeout.
func (l *Lookups) LookUp(p *peers.Peer) {
	if l.ev.Within(max(l.timeouts.Of(p), l.Patience(p)), l.Last(p)) {
		return
	}
	made, dir := l.made.Edit(p.Slot), l.ev.Dir
	dir.LookUp(p.Key, made.count)
	_, borders := l.ways.To(p.Key)
	for _, key := range borders {
		dir.LookUp(key, made.count)
	}
	*made = lookups{count: made.count + 1, at: l.ev.Now, expected: dir.Expects(p.Key)}
}

// Locate is LookUp for control traffic, which asks ever less often for a record that nobody has.
func (l *Lookups) Locate(p *peers.Peer) {
	if made := l.made.Read(p.Slot); !l.ev.Within(min(time.Duration(made.count)*l.timeouts.Of(p), timing.Persist), made.at) {
		l.LookUp(p)
	}
}

// Last is when a peer's record was last asked for.
func (l *Lookups) Last(p *peers.Peer) time.Duration { return l.made.Read(p.Slot).at }

// Restart has the next lookup go to the first holder again.
func (l *Lookups) Restart(p *peers.Peer) {
	if made := l.made.Find(p.Slot); made != nil {
		made.count = 0
	}
}

// Learned follows a peer's record, and reports whether it has asked for more. If the first holder did not give that record
// it may be off, and it is the first for the peer's borders too. So their records are asked of the second, at once.
func (l *Lookups) Learned(p *peers.Peer) (asked bool) {
	made := l.made.Find(p.Slot)
	if made == nil || made.count <= 1 || l.ev.Dir.FirstHolderAnswers(p.Key) {
		l.Restart(p)
		return false
	}
	made.count = 1
	_, borders := l.ways.To(p.Key)
	for _, key := range borders {
		if !l.ev.Dir.Located(key) && !l.ev.View.IsVoucher(key) {
			l.ev.Dir.LookUp(key, made.count)
			asked = true
		}
	}
	return asked
}

// Patience is how long a search waits for each lookup. Flows cannot wait, and nor can the way to a voucher, which orders take.
func (l *Lookups) Patience(p *peers.Peer) time.Duration {
	switch {
	case !l.made.Read(p.Slot).expected, !l.HoldersLag(), l.peers.Flows(p), l.ev.View.IsVoucher(p.Key):
		return 0
	}
	return l.ev.Dir.Patience()
}

// HoldersLag reports whether lookups take longer than the distance to other devices explains.
func (l *Lookups) HoldersLag() bool {
	rtt := l.timeouts.FarRTT()
	return l.ev.Dir.Patience() > rtt.Timeout()+time.Duration(rtt)
}
