package access

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

// A total sums up what the rosters so far have given one source.
type total struct {
	// verdict holds from the position since on, and before held until there.
	verdict *verdict
	before  []piece
	since   int

	// A gate that was in touch may have passed the source in possible, and may have refused it in doubtful.
	// One that was cut off may also have passed it in stale.
	possible, doubtful, stale spans
	// fresh describes it by the verdicts behind possible, and old by those behind stale.
	fresh, old *Device
	// unsettled says what may have happened during the period, and ended what last happened before.
	unsettled, ended string
}

// turn gives a source another verdict from a position on. A source with no total has nothing to lose.
func (s *sweep) turn(t *total, position int, v *verdict) {
	if t == nil {
		return
	}
	if position > t.since {
		s.count(t, position)
		t.before = t.verdict.pieces
	}
	t.verdict, t.since = v, position
}

// count enters the verdict that has held until a position.
func (s *sweep) count(t *total, until int) {
	if same := func(a, b piece) bool { return a.span == b.span }; t.since > s.first && !slices.EqualFunc(t.before, t.verdict.pieces, same) {
		t.explain(s.period, s.entries[t.since], fmt.Sprintf("entry %d took effect %s", t.since, s.entries[t.since]))
	}
	held := s.inForce(t.since, until)
	lately, now := span{held.from, held.until + s.lease}, held.within(s.period)
	refusedFrom := now.from
	for _, p := range t.verdict.pieces {
		if p.access == Allowed {
			t.doubtful, refusedFrom = t.doubtful.with(span{refusedFrom, p.from}.within(now)), p.until
		}
		passed := p.within(now)
		if p.access == IfCutOff {
			passed = span{}
		}
		if !passed.empty() {
			t.possible, t.fresh, t.unsettled = t.possible.with(passed), merged(t.fresh, t.verdict.device, p), cmp.Or(p.why, t.unsettled)
		}
		if stale := p.within(lately); !stale.empty() && stale != passed {
			t.stale, t.old, t.ended = t.stale.with(stale), merged(t.old, t.verdict.device, p), p.why
		}
	}
	t.doubtful = t.doubtful.with(span{refusedFrom, now.until}.within(now))
}

func (t *total) explain(period, when span, text string) {
	if !when.within(period).empty() {
		t.unsettled = cmp.Or(t.unsettled, text)
	}
	t.ended = cmp.Or(t.ended, text)
}

// merged adds a later piece to what is said of a device.
func merged(earlier *Device, d Device, p piece) *Device {
	if earlier == nil {
		d.Rules = slices.Clip(p.rules)
		return &d
	}
	for _, rule := range p.rules {
		if !slices.ContainsFunc(earlier.Rules, func(r *Rule) bool { return r.Network == rule.Network && r.Text == rule.Text }) {
			earlier.Rules = append(earlier.Rules, rule)
		}
	}
	if earlier.Owner != "" {
		earlier.OtherOwners = append(earlier.OtherOwners, earlier.Owner)
	}
	earlier.OtherOwners = slices.DeleteFunc(earlier.OtherOwners, func(owner string) bool { return owner == d.Owner })
	earlier.Owner, earlier.Suspendable = d.Owner, earlier.Suspendable || d.Suspendable
	return earlier
}

// finish ends the sweep before a position.
func (s *sweep) finish(end int) []*Device {
	all := slices.Collect(maps.Values(s.totals))
	if len(all) == 0 {
		return []*Device{}
	}
	return sorted(lists.MapAtOnce(slices.Collect(slices.Chunk(all, 1+len(all)/roster.Shares)), func(share []*total) (devices []*Device) {
		for _, t := range share {
			if d := s.conclude(t, end); d != nil {
				devices = append(devices, d)
			}
		}
		return devices
	}))
}

// conclude returns nil for a source that no gate may have passed.
func (s *sweep) conclude(t *total, end int) *Device {
	s.count(t, end)
	if beginning := s.entries[0]; beginning.until > s.period.from {
		t.doubtful, t.unsettled = t.doubtful.with(beginning), cmp.Or(t.unsettled, "the log began "+beginning.String())
	}
	sure := t.possible.without(t.doubtful)
	d, parts := t.fresh, [...]spans{sure, t.possible.without(sure), t.stale.without(t.possible)}
	switch {
	case len(sure) > 0:
		d.Access = Allowed
	case len(t.possible) > 0:
		d.Access, d.Why = Uncertain, t.unsettled
	case len(t.stale) > 0:
		d = t.old
		d.Access, d.Why = IfCutOff, t.ended
	default:
		return nil
	}
	for i, part := range parts {
		for _, p := range part {
			if p != s.period {
				d.Periods = append(d.Periods, Period{p.from.time(), p.until.time(), certainties[i]})
			}
		}
	}
	lists.Sort(d.Periods, func(a, b Period) int { return a.From.Compare(b.From) })
	return d
}
