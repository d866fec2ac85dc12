package gossip

import (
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
	// startingUp is how long after a start a voucher that has never answered may only be slow to start too.
	startingUp = time.Minute
)

// A lookout is a voucher's watch for a split. It belongs to the goroutine that maintains the links.
type lookout struct {
	// lost holds the vouchers that were failing at the last look.
	lost []wire.Key
	// doubt is set while a round is wanted.
	doubt bool
	// sample is what the round under way pinged, at pinged.
	sample []path.Target
	pinged time.Time
	named  []path.Target
}

// note takes in which vouchers are failing. Only a new one is reason to doubt, so the dead cost nothing.
func (o *lookout) note(lost []wire.Key) {
	o.doubt = o.doubt || slices.ContainsFunc(lost, func(key wire.Key) bool { return !slices.Contains(o.lost, key) })
	o.lost = lost
}

// judge ends a round. It takes two or more silent vouchers for a split if they are most of the
// sample or over a quarter of all. It names the same ones for as long as they stay silent, so
// that one whose answer was merely lost is not named.
func (o *lookout) judge(vouchers int, answered func(wire.Key) bool) {
	silent := slices.DeleteFunc(slices.Clone(o.sample), func(t path.Target) bool { return answered(t.Key) })
	if len(silent) <= max(1, min(len(o.sample)/2, vouchers/4)) {
		silent = nil
	}
	named := slices.DeleteFunc(o.named, func(t path.Target) bool { return !slices.Contains(silent, t) })
	for _, t := range silent {
		if len(named) < maxNamed && !slices.Contains(named, t) {
			named = append(named, t)
		}
	}
	o.sample, o.named, o.doubt = nil, named, o.doubt || len(named) > 0
}

// lookOut takes a voucher's next step, and returns when to look again, or next if that is sooner.
func (m *Mesh) lookOut(v *view.View, standings map[wire.Key]standing, started, now, next time.Time) time.Time {
	o, vouchers := &m.lookout, v.Roster.Authority().Vouchers
	o.note(slices.DeleteFunc(slices.Clone(vouchers), func(key wire.Key) bool {
		return standings[key] != failing || now.Sub(started) < startingUp && m.link(key) == nil
	}))
	if o.doubt = m.warned.Swap(false) || o.doubt; o.sample != nil && now.Sub(o.pinged) >= late {
		was := len(o.named) > 0
		// An answer to the round before counts if it came too late for that one.
		o.judge(len(vouchers), func(key wire.Key) bool { return m.cfg.Mux.Answered(key, now.Sub(o.pinged)+roundEvery-late) })
		m.tellSplit(v, standings, o.named)
		switch is := len(o.named) > 0; {
		case is && !was:
			m.cfg.Logger.Warn("many other sites do not answer, so linked devices are asked to look for a way to them")
		case was && !is:
			m.cfg.Logger.Info("enough other sites answer again")
		}
	}
	if o.sample == nil && o.doubt && now.Sub(o.pinged) >= roundEvery {
		o.sample, o.pinged, o.doubt = m.cfg.Mux.Targets(sampled), now, false
		for _, t := range o.sample {
			m.cfg.Mux.Ping(t)
		}
	}
	switch {
	case o.sample != nil:
		return earliest(next, o.pinged.Add(late))
	case o.doubt:
		return earliest(next, o.pinged.Add(roundEvery))
	case now.Sub(started) < startingUp:
		return earliest(next, started.Add(startingUp))
	}
	return next
}

func (m *Mesh) tellSplit(v *view.View, standings map[wire.Key]standing, named []path.Target) {
	if len(named) == 0 {
		return
	}
	notice := append([]byte{split}, wire.Encode(named)...)
	for key, s := range standings {
		if s == linked && v.Known(key) {
			m.cfg.Mux.Send(key, path.Gossip, notice)
		}
	}
}
