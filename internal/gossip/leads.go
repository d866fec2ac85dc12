package gossip

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/wire"
)

// A device pings the vouchers that a linked voucher, the teller, says it cannot reach. If one answers
// and is named again, which after a heal it would not be, the device offers to cross. If the teller
// agrees, that voucher is a lead, and the device links to it.
const (
	// pingEvery takes every second notice.
	pingEvery = 2*roundEvery - time.Second
	// leadFor outlasts a gateway's restart. A liar can change its leads no faster.
	leadFor = 5 * time.Minute
)

// A tip is what this device has done on one teller's word. Each has its own, so that none can crowd out another's.
type tip struct {
	pinged time.Time
	turn   int
	// offered are those that the teller has yet to agree to, and leads holds when each of the rest expires.
	offered []wire.Key
	leads   map[wire.Key]time.Time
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
func (m *Mesh) hearSplit(teller wire.Key, body []byte) {
	v, now, l := m.cfg.View(), time.Now(), m.link(teller)
	voucher := v.IsVoucher(v.Self)
	if l == nil || !v.IsVoucher(teller) || !l.dialled && !voucher && !slices.Contains(m.cfg.Mux.Nearby(), teller) {
		return
	}
	named, err := wire.Decode[[]path.Target](body)
	if err != nil || len(named) == 0 || len(named) > maxNamed {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	// The far side sees the split too. Following its leads would bring more, without end.
	if slices.Contains(m.leads(now), teller) {
		return
	}
	t := m.tips[teller]
	if t == nil {
		t = &tip{leads: map[wire.Key]time.Time{}}
		m.tips[teller] = t
	}
	t.offered = nil
	since := now.Sub(t.pinged)
	for _, target := range named {
		_, held := t.leads[target.Key]
		answered := since >= late && since < 2*pingEvery && m.cfg.Mux.Answered(target.Key, since)
		if answered && v.IsVoucher(target.Key) && (held || m.links[target.Key] == nil) {
			t.offered = append(t.offered, target.Key)
		}
	}
	if t.offered != nil {
		m.cfg.Mux.Send(teller, path.Gossip, []byte{canCross})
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

func (m *Mesh) hearCross(teller wire.Key) {
	v := m.cfg.View()
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.tips[teller]
	if t == nil {
		return
	}
	for _, key := range t.offered {
		if _, held := t.leads[key]; !held {
			if len(t.leads) == maxNamed {
				continue
			}
			m.cfg.Logger.Info("linking to a voucher that another cannot reach", "voucher", v.Roster.Label(key), "for", v.Roster.Label(teller))
			m.Review()
		}
		t.leads[key] = time.Now().Add(leadFor)
	}
	t.offered = nil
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
