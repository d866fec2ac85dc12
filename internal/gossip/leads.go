package gossip

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/wire"
)

// A device pings the vouchers that a linked voucher says it cannot reach. One that answers, and is then
// named again, is a lead: this device links to it. Had the split healed, it would not have been named again.
const (
	// pingEvery takes every second notice.
	pingEvery = 2*roundEvery - time.Second
	// leadFor outlasts a gateway's restart. A liar can change its leads no faster.
	leadFor = 5 * time.Minute
)

// A tip is what this device has done on one voucher's word. Each has its own, so that none can crowd out another's.
type tip struct {
	pinged time.Time
	turn   int
	// leads holds when each expires.
	leads map[wire.Key]time.Time
}

// toPing returns one of the named in turn, if that is due. The first notice of a split has the most haste, and gets them all.
func (t *tip) toPing(named []path.Target, now time.Time) []path.Target {
	since := now.Sub(t.pinged)
	if since < pingEvery {
		return nil
	}
	if t.pinged, t.turn = now, t.turn+1; since > 3*pingEvery {
		return named
	}
	return named[t.turn%len(named):][:1]
}

// hearSplit takes a notice from a voucher that this device chose or lives beside. A voucher takes any
// linked fellow's, and also looks for itself, since all its own links may lie on its side of the split.
func (m *Mesh) hearSplit(peer wire.Key, body []byte) {
	v, now, l := m.cfg.View(), time.Now(), m.link(peer)
	voucher := v.IsVoucher(v.Self)
	if l == nil || !v.IsVoucher(peer) || !l.dialled && !voucher && !slices.Contains(m.cfg.Mux.Nearby(), peer) {
		return
	}
	named, err := wire.Decode[[]path.Target](body)
	if err != nil || len(named) == 0 || len(named) > maxNamed {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	// The far side sees the split too. Following its leads would bring more, without end.
	if slices.Contains(m.leads(now), peer) {
		return
	}
	t := m.tips[peer]
	if t == nil {
		t = &tip{leads: map[wire.Key]time.Time{}}
		m.tips[peer] = t
	}
	since := now.Sub(t.pinged)
	for _, target := range named {
		_, held := t.leads[target.Key]
		room := len(t.leads) < maxNamed && m.links[target.Key] == nil && v.IsVoucher(target.Key)
		if (held || room) && since >= late && since < 2*pingEvery && m.cfg.Mux.Answered(target.Key, since) {
			if !held {
				m.cfg.Logger.Info("linking to a voucher that another cannot reach", "voucher", v.Roster.Label(target.Key), "for", v.Roster.Label(peer))
			}
			t.leads[target.Key] = now.Add(leadFor)
			m.Review()
		}
	}
	due := t.toPing(named, now)
	for _, target := range due {
		m.cfg.Mux.Ping(target)
	}
	if voucher && len(due) > 0 {
		m.warned.Store(true)
		m.Review()
	}
}

// leads returns those that have not expired. The caller holds mu.
func (m *Mesh) leads(now time.Time) (keys []wire.Key) {
	for teller, t := range m.tips {
		maps.DeleteFunc(t.leads, func(_ wire.Key, until time.Time) bool { return now.After(until) })
		if keys = slices.AppendSeq(keys, maps.Keys(t.leads)); len(t.leads) == 0 && now.Sub(t.pinged) > leadFor {
			delete(m.tips, teller)
		}
	}
	return keys
}
