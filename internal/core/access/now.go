package access

import (
	"cmp"
	"time"

	"qmesh/internal/core/policy"
)

// DarkSite is the Cause of the last Doubt in every answer.
const DarkSite = "dark-site"

// Now answers for the present, as a device's gate would by its view.
func Now(p Present, q Question) (Answer, error) {
	v, now := p.Dated(), p.Now
	date, _ := v.Date(now)
	a := newAnswer(q, span{momentOf(date, 0), momentOf(date, 0)})
	a.Log, a.Position = p.Log, v.Position
	find, err := newFinder(v.Roster, q.Target)
	if err != nil {
		return a, err
	}
	target, err := find(v.Roster)
	if err != nil || target.Member == nil && !known(v.Roster, q.Target) {
		return a, cmp.Or(err, errNoTarget(q.Target))
	}
	in := newScene(v.Roster, target)
	a.Devices = sorted(judgeAll(v.Roster, in, func(s *scene, source policy.End) *Device {
		rules := s.quote(v.Roster, source, policy.Grants(v, now, source, target, q.Service))
		access, why := Allowed, ""
		if rules == nil {
			access = Uncertain
			rules, why = s.byLAN(v, now, source, q.Service)
		}
		if rules == nil {
			return nil
		}
		d := describe(source)
		d.Access, d.Why, d.Rules = access, why, rules
		return &d
	}))
	switch {
	case target.Member == nil:
		a.doubt("absent", "The target has been removed.")
	case target.Routed():
		a.doubtLAN()
	case in.besideARouter(v.Roster):
		a.doubtLANAddress()
	}
	if !v.Leased(now) {
		a.doubt("no-lease", "This device has no lease, so it may lack recent changes and removals.")
	}
	if v != p.View {
		a.doubt("clocks", "This device has no date from the vouchers, so expiries and timed rules go by its own clock: %s.", date.UTC().Format(time.RFC3339))
	}
	a.doubt(DarkSite, "A device that is cut off, as this one may be, goes by its older log until its lease ends.")
	return a, nil
}
