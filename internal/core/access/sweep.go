package access

import (
	"cmp"
	"net/netip"
	"slices"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A sweep goes through the rosters that any gate may have held during a period. It judges a source again only
// when an entry could have changed the verdict.
type sweep struct {
	*dates
	service policy.Service
	find    finder
	period  span
	lease   moment
	first   int

	roster *roster.Roster
	scene  *scene
	totals map[source]*total

	sawTarget, sawRouted, sawRouter bool
}

// A source has no hosts if it is the member itself.
type source struct {
	key   wire.Key
	hosts netip.Prefix
}

func sourceOf(e policy.End) source {
	if e.Routed() {
		return source{e.Member.Key, e.Hosts}
	}
	return source{key: e.Member.Key}
}

// enter moves on to the roster at a position.
func (s *sweep) enter(position int, r *roster.Roster, changes []roster.Change) error {
	target, err := s.find(r)
	if err != nil {
		return err
	}
	if target.Member != nil {
		s.sawTarget, s.sawRouted = true, s.sawRouted || target.Routed()
	}
	old, was, is := s.roster, s.scene, newScene(r, target)
	s.sawRouter = s.sawRouter || is.besideARouter(r)
	if s.roster = r; old != nil && is.same(was) && !is.needsLayouts(r) && !is.needsLayouts(old) {
		is.rules, s.scene = was.rules, is
		for key := range affected(old, r, changes) {
			if m, ok := old.Member(key); ok {
				for _, e := range was.sources(m) {
					s.turn(s.totals[sourceOf(e)], position, refused)
				}
			}
			if m, ok := r.Member(key); ok {
				for _, e := range is.sources(m) {
					s.record(position, s.judge(is, e))
				}
			}
		}
		return nil
	}
	s.scene = is
	for _, t := range s.totals {
		s.turn(t, position, refused)
	}
	if target.Member != nil {
		for _, v := range slices.Concat(judgeAll(r, is, s.judge)...) {
			s.record(position, v)
		}
	}
	return nil
}

// affected returns the members that an entry has changed, with all that depend on them.
func affected(old, r *roster.Roster, changes []roster.Change) map[wire.Key]bool {
	changed, all := slices.Collect(r.Changed(old)), map[wire.Key]bool{}
	for i := range changes {
		for _, m := range changes[i].Add {
			changed = append(changed, m.Key)
		}
	}
	for _, key := range changed {
		for _, in := range []*roster.Roster{old, r} {
			keys := []wire.Key{key}
			if m, ok := in.Member(key); ok && m.IsStandby() {
				keys = append(keys, m.StandsBy)
			}
			for _, key := range keys {
				all[key] = true
				for _, phone := range in.Phones(key) {
					all[phone.Key] = true
				}
			}
		}
	}
	return all
}

func (s *sweep) record(position int, v *verdict) {
	if v == nil {
		return
	}
	t := s.totals[v.source]
	if t == nil {
		t = &total{verdict: refused, since: s.first}
		s.totals[v.source] = t
	}
	s.turn(t, position, v)
}

// refused is the verdict on a source that no gate would pass.
var refused = new(verdict)

// A verdict is what one roster gives a source over the period.
type verdict struct {
	source source
	device Device
	// pieces are in order, and leave out the times at which no gate would pass it.
	pieces []piece
}

// A piece is a time in which no rule starts or ends, nobody expires, and no ban begins or ends.
type piece struct {
	span
	rules []*Rule
	// access goes by the bans and by the address that the rules lead to, and why explains any doubt.
	access Certainty
	why    string
}

// judge asks the gate about each piece of the period. It returns nil if no gate would ever pass the source.
func (s *sweep) judge(in *scene, e policy.End) *verdict {
	var pieces []piece
	parties := append(carriers(s.roster, e), in.carriers...)
	for at := s.period.from; at < s.period.until; {
		p := piece{span: span{at, s.nextTurn(at, parties)}}
		at = p.until
		// The bans that may have begun, that surely have, and that even a cut-off gate obeys by now.
		begun := [...]func(ban) moment{
			func(b ban) moment { return b.start.from }, func(b ban) moment { return b.start.until }, func(b ban) moment { return b.start.until + s.lease },
		}
		for i, since := range begun {
			barred, why := s.barred(parties, p.from, since)
			v := &view.View{Roster: s.roster, Origin: int64(p.from), Barred: barred}
			p.access, p.rules = certainties[i], in.quote(s.roster, e, policy.Grants(v, clock.Time{}, e, in.target, s.service))
			sure := p.access == Allowed
			if p.rules == nil && !sure {
				rules, where := in.byLAN(v, clock.Time{}, e, s.service)
				p.rules, p.why = rules, cmp.Or(p.why, where)
			}
			if p.rules != nil {
				pieces = append(pieces, p)
			}
			if p.why = why; p.rules != nil || barred == nil && (!sure || in.lans == nil) {
				break
			}
		}
	}
	if pieces == nil {
		return nil
	}
	v := &verdict{sourceOf(e), describe(e), pieces}
	v.device.Suspendable = in.suspendable(e) || in.suspendable(in.target)
	return v
}

// nextTurn returns the first moment after one at which the clock alone could change a verdict on some parties.
func (s *sweep) nextTurn(after moment, parties []*roster.Member) moment {
	next := s.period.until
	consider := func(times ...moment) {
		for _, at := range times {
			if at > after {
				next = min(next, at)
			}
		}
	}
	consider(s.scene.times...)
	for _, m := range parties {
		consider(expiry(m.Expires))
		for _, b := range s.bans[m.Key] {
			consider(b.start.from, b.start.until, b.start.until+s.lease, b.end)
		}
	}
	return next
}

func (s *sweep) barred(parties []*roster.Member, at moment, since func(ban) moment) (keys map[wire.Key]struct{}, why string) {
	for _, m := range parties {
		for _, b := range s.bans[m.Key] {
			if !(span{since(b), b.end}).holds(at) {
				continue
			}
			if keys == nil {
				keys = map[wire.Key]struct{}{}
			}
			keys[m.Key], why = struct{}{}, m.Name+" "+b.why
		}
	}
	return keys, why
}
