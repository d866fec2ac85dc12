package access_test

import (
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/access"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

var histories = flag.Uint64("histories", 4, "how many random histories to play in each format")

var targets = []string{"records", "phone", "laptop", "gateway-a", "192.168.1.50", "192-168-1-50.clinic-b"}

// meaning says what one of the targets is in a roster.
func meaning(r *roster.Roster, text string) policy.End {
	if m, ok := r.ByName(text); ok {
		return policy.Own(m)
	}
	if host, ok := policy.FindHost(r, text); ok {
		return host.End
	}
	if address, err := netip.ParseAddr(text); err == nil && len(r.Routers()) == 1 {
		return policy.End{Member: r.Routers()[0], Hosts: netip.PrefixFrom(address, 32)}
	}
	return policy.End{}
}

// accessAt returns the surest thing that an answer says of a caller at one moment.
func accessAt(a access.Answer, c caller, at time.Time) access.Certainty {
	for _, wanted := range []access.Certainty{access.Allowed, access.Uncertain, access.IfCutOff} {
		then := func(p access.Period) bool { return p.Access == wanted && !at.Before(p.From) && at.Before(p.Until) }
		if slices.ContainsFunc(a.Devices, func(d *access.Device) bool {
			return c.is(*d) && (d.Periods == nil && d.Access == wanted || slices.ContainsFunc(d.Periods, then))
		}) {
			return wanted
		}
	}
	return ""
}

func callers(d access.Device) (all []caller) {
	for _, c := range []caller{{key: d.Key}, {d.Key, netip.MustParseAddr("192.168.1.50")}, {d.Key, netip.MustParseAddr("192.168.1.200")}} {
		if c.is(d) {
			all = append(all, c)
		}
	}
	return all
}

// compare checks what an answer says of one moment against the real gates, and counts the kinds of verdict.
func (w *world) compare(a access.Answer, q access.Question, at time.Time, exact bool, seen map[access.Certainty]int) {
	w.t.Helper()
	passing := func(e era) []caller { return w.passing(e, at, meaning(e.roster, q.Target), q.Service.Port) }
	e := w.eraAt(at)
	fresh, stale := passing(e), passing(w.eraAt(dawn.Add(max(0, at.Sub(dawn)-lease))))
	for _, older := range w.eras {
		if older.from.After(at.Add(-lease)) && !older.from.After(at) {
			stale = append(stale, passing(older)...)
		}
	}
	fail := func(c caller, truth string) {
		w.t.Helper()
		w.t.Fatalf("%s:%d at %s: %s %v is %q, but %s\n%+v", q.Target, q.Service.Port, at, e.roster.Label(c.key), c.host, accessAt(a, c, at), truth, a)
	}
	for _, c := range fresh {
		if says := accessAt(a, c, at); says != access.Allowed && (exact || says != access.Uncertain) {
			fail(c, "the gates passed it")
		}
	}
	for _, c := range stale {
		if accessAt(a, c, at) == "" {
			fail(c, "a gate that was cut off passed it")
		}
	}
	for _, c := range w.byLAN(e, at, q) {
		if says := accessAt(a, c, at); says != access.Allowed && says != access.Uncertain {
			fail(c, "the gates passed it to an address that may be the gateway's")
		}
	}
	unheard := e // at the other devices, if this voucher alone had its orders and suspensions
	unheard.barred, unheard.suspended = nil, nil
	for _, c := range passing(unheard) {
		if says := accessAt(a, c, at); says != access.Allowed && says != access.Uncertain {
			fail(c, "gates that had only the log passed it")
		}
	}
	unsettled := slices.Concat(passing(unheard), w.byLAN(unheard, at, q))
	for _, d := range a.Devices {
		if d.Access != access.Allowed && d.Why == "" || len(d.Rules) == 0 {
			w.t.Fatalf("no reason is given for %+v", d)
		}
		for _, c := range callers(*d) {
			says := accessAt(a, c, at)
			unseenSuspension := d.Suspendable && len(e.suspended) > 0 && slices.ContainsFunc(a.Doubts, func(d access.Doubt) bool { return d.Cause == "no-notes" })
			if seen[says]++; !slices.Contains(fresh, c) && (says == access.Allowed && !unseenSuspension || says == access.Uncertain && exact && !slices.Contains(unsettled, c)) {
				fail(c, "the gates refused it")
			}
		}
	}
}

// byLAN returns the callers whose SYN gets to some machine in the subnets of a target that is a gateway.
func (w *world) byLAN(e era, at time.Time, q access.Question) (all []caller) {
	if target := meaning(e.roster, q.Target); target.Member != nil && !target.Routed() {
		for _, host := range ends(e.roster.Principal(target.Member))[1:] {
			all = append(all, w.passing(e, at, host, q.Service.Port)...)
		}
	}
	return all
}

// calm reports whether no signature was on its way at a time, so that a voucher's notes leave no doubt.
func (w *world) calm(at time.Time) bool {
	return w.org.Spec.Format >= 4 && !slices.ContainsFunc(w.busy, func(b [2]time.Time) bool { return !at.Before(b[0]) && !at.After(b[1]) })
}

func TestAnswersAgreeWithRealGatesOnRandomHistories(t *testing.T) {
	for format := uint64(1); format <= roster.LatestFormat; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			seen := map[access.Certainty]int{}
			for seed := range *histories {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { playHistory(newWorld(t, seed, format), seen) })
			}
			if t.Log(seen); min(seen[access.Allowed], seen[access.Uncertain], seen[access.IfCutOff]) == 0 {
				t.Error("some kind of verdict never came up")
			}
		})
	}
}

func playHistory(w *world, seen map[access.Certainty]int) {
	steps := 50
	if w.org.Spec.Seed%2 == 1 {
		w.furnish()
		steps = 20
	}
	for range steps {
		w.step()
	}
	w.pass(lease)
	somewhen := func(from, until time.Time) time.Time {
		return from.Add(time.Duration(w.Int64N(until.Sub(from).Milliseconds())) * time.Millisecond)
	}
	file, voucher := w.evidence(false), w.evidence(true)
	for range 40 {
		q := access.Question{Target: oneOf(w, targets...), Service: policy.Service{Proto: policy.TCP, Port: oneOf[uint16](w, 22, 443)}}
		turn := oneOf(w, w.eras[1:]...).from
		at := oneOf(w, somewhen(dawn, w.now), somewhen(dawn, w.now), turn, turn.Add(-time.Millisecond))
		period := oneOf(w, [2]time.Time{at, at}, [2]time.Time{somewhen(dawn.Add(-time.Hour), at), somewhen(at, w.now).Add(time.Millisecond)})
		for _, e := range []access.Evidence{file, voucher} {
			a, err := access.During(e, q, period[0], period[1])
			if absent := errors.Is(err, roster.ErrNotMember) && meaning(w.eraAt(at).roster, q.Target).Member == nil; absent || errors.Is(err, policy.ErrAmbiguous) {
				continue
			}
			w.need(err)
			w.compare(a, q, at, e.Notes != nil && w.calm(at), seen)
		}
		w.compareNow(q, at)
	}
}

// compareNow checks the answer that a device would have given at the time.
func (w *world) compareNow(q access.Question, at time.Time) {
	e := w.eraAt(at)
	present, err := access.ReadSnapshot(access.Snapshot(w.org.Scope.Log, e.view(w.org.Key("voucher"), at), clock.Time{}))
	w.need(err)
	a, err := access.Now(present, q)
	if err != nil && meaning(e.roster, q.Target).Member == nil {
		return
	}
	w.need(err)
	var listed, allowed []caller
	for _, d := range a.Devices {
		if listed = append(listed, callers(*d)...); d.Access == access.Allowed {
			allowed = append(allowed, callers(*d)...)
		}
	}
	passed := w.passing(e, at, meaning(e.roster, q.Target), q.Service.Port)
	mayHave := append(w.byLAN(e, at, q), passed...)
	for _, c := range slices.Concat(listed, mayHave) {
		if slices.Contains(allowed, c) != slices.Contains(passed, c) || slices.Contains(listed, c) != slices.Contains(mayHave, c) {
			w.t.Fatalf("%s:%d now: the gates pass %v, and the answer is %+v", q.Target, q.Service.Port, mayHave, a)
		}
	}
}

// A clock that is years out makes the answer less sure around its own entry, and never wrong.
func TestAWrongClockMakesNoWrongAnswer(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, skew := range map[string][2]time.Duration{"slow proposer": {-year, 0}, "fast voter": {0, year}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, roster.LatestFormat)
			for i := range 6 {
				if w.proposerSkew, w.voterSkew = 0, 0; i == 2 {
					w.proposerSkew, w.voterSkew = skew[0], skew[1]
				}
				w.pass(2 * lease)
				edit := roster.MemberEdit{Key: w.org.Key("laptop"), Join: []string{"hq"}}
				if i%2 == 1 {
					edit.Leave, edit.Join = edit.Join, nil
				}
				w.log(w.proposed(roster.Change{Edit: []roster.MemberEdit{edit}}))
			}
			q, told := access.Question{Target: "records", Service: policy.Service{Proto: policy.TCP, Port: 443}}, false
			for at := dawn; at.Before(w.now); at = at.Add(20 * time.Minute) {
				a, err := access.During(w.evidence(false), q, at, at)
				w.need(err)
				w.compare(a, q, at, false, map[access.Certainty]int{})
				told = told || slices.ContainsFunc(a.Doubts, func(d access.Doubt) bool { return strings.HasPrefix(d.Text, "Clocks disagree") })
			}
			if !told {
				t.Error("no answer says that clocks disagree")
			}
		})
	}
}
