package gossip

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// Sites that are cut off together replace their lost links with links to each other, so none is adrift.
// A voucher that loses another therefore pings a sample of them. While too many are silent, it names
// a few to its links, in case one of those devices has a way across: see leads.go.
const (
	sampled, maxNamed = 16, 3
	// A round of pings is judged after late, and the next begins no sooner than roundEvery.
	roundEvery = 5 * time.Second
	// memory is how long an answer counts while the rounds go on, since loss and overload lose most of them.
	memory = 35 * time.Second
	// startingUp is how long after a start a voucher that has never answered may only be slow to start too.
	startingUp = time.Minute
	// maxSentAcross is how many devices a voucher sends across. When many can cross, the fault is its own.
	maxSentAcross = 3
)

// A lookout is a voucher's watch for a split. It belongs to the goroutine that maintains the links.
type lookout struct {
	// lost holds the vouchers that were failing at the last look.
	lost []wire.Key
	// doubt is set while a round is wanted, and split while the last one found a split.
	doubt, split bool
	// sample is what the round under way pinged, at pinged. The first round of this run was at began.
	sample        []path.Target
	pinged, began time.Time
}

// lookOut takes a voucher's next step, and returns when to look again, or next if that is sooner.
func (m *Mesh) lookOut(v *view.View, standings map[wire.Key]standing, started, now, next time.Time) time.Time {
	o := &m.lookout
	lost := slices.DeleteFunc(slices.Clone(v.Roster.Authority().Vouchers), func(key wire.Key) bool {
		return standings[key] != failing || now.Sub(started) < startingUp && m.link(key) == nil
	})
	// Only a new failure is reason to doubt, so the dead cost nothing.
	news := slices.ContainsFunc(lost, func(key wire.Key) bool { return !slices.Contains(o.lost, key) })
	o.lost, o.doubt = lost, m.warned.Swap(false) || news || o.doubt
	if o.sample != nil && now.Sub(o.pinged) >= late {
		m.judgeRound(v, standings, now)
	}
	due := slices.MaxFunc([]time.Time{o.pinged.Add(roundEvery), started.Add(adriftAtStart)}, time.Time.Compare)
	if o.sample == nil && o.doubt && !now.Before(due) {
		m.beginRound(now)
	}
	switch {
	case o.sample != nil:
		return earliest(next, o.pinged.Add(late))
	case o.doubt:
		return earliest(next, due)
	case now.Sub(started) < startingUp:
		return earliest(next, started.Add(startingUp))
	}
	return next
}

func (m *Mesh) beginRound(now time.Time) {
	o := &m.lookout
	if o.sample, o.pinged, o.doubt = m.cfg.Mux.Targets(sampled), now, false; !o.split {
		o.began = now
	}
	for _, t := range o.sample {
		m.cfg.Mux.Ping(t)
	}
}

// judgeRound takes two or more silent vouchers for a split if they are most of the sample, or over a quarter of all.
func (m *Mesh) judgeRound(v *view.View, standings map[wire.Key]standing, now time.Time) {
	o := &m.lookout
	was, tolerated := o.split, max(1, min(len(o.sample)/2, len(v.Roster.Authority().Vouchers)/4))
	silent := slices.DeleteFunc(o.sample, func(t path.Target) bool { return m.cfg.Mux.Answered(t.Key, min(now.Sub(o.began), memory)) })
	if o.sample, o.split = nil, len(silent) > tolerated; !o.split {
		if was {
			m.cfg.Logger.Info("enough other sites answer again")
		}
		return
	}
	if o.doubt = true; !was {
		m.cfg.Logger.Warn("many other sites do not answer, so linked devices are asked to look for a way to them", "silent", len(silent))
	}
	notice := append([]byte{split}, wire.Encode(silent[:min(len(silent), maxNamed)])...)
	for key, s := range standings {
		if s == linked && v.Known(key) {
			m.cfg.Mux.Send(key, path.Gossip, notice)
		}
	}
}

// hearCanCross sends a linked member across if it is one of the first few to offer, or was sent lately.
func (m *Mesh) hearCanCross(peer wire.Key) {
	v, now := m.cfg.View(), time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.sentAcross, func(_ wire.Key, at time.Time) bool { return now.Sub(at) > memory })
	if _, sent := m.sentAcross[peer]; m.links[peer] != nil && v.Known(peer) && (sent || len(m.sentAcross) < maxSentAcross) {
		m.sentAcross[peer] = now
		m.cfg.Mux.Send(peer, path.Gossip, []byte{cross})
	}
}
