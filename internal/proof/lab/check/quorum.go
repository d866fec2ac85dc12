package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"qmesh/internal/proof/lab/record"
)

// consider notes whether a command approved the change, or may have.
func (c *change) consider(e *record.Event, p *proposal) {
	byAdmin := func(other *record.Event) bool { return other.Command.Admin == p.Admin }
	if p.word(0) == "reject" && slices.ContainsFunc(p.from(1), c.is) {
		if c.certain = slices.DeleteFunc(c.certain, byAdmin); p.Exit == 0 {
			c.rejections = append(c.rejections, e)
		}
		return
	}
	said := func(id string) bool { return strings.Contains(p.Stdout, fmt.Sprintf(" approved %.12s,", id)) }
	byAgent := p.word(0) == "agent" && slices.ContainsFunc(c.ids, said)
	withAChange := p.word(0) != "reject" && strings.Contains(p.Stderr, "close the former admins' authority")
	if c.closing && (byAgent || withAChange && len(c.proposals) == 0) {
		c.possible = append(c.possible, e)
	}
	approves := p.word(0) == "approve"
	named := slices.Contains(c.proposals, p) || slices.ContainsFunc(p.ids, c.is) || approves && slices.ContainsFunc(p.from(1), c.is)
	if !named && (!approves || !p.all) || e.At < c.proposed {
		return
	}
	c.possible = append(c.possible, e)
	shown := slices.ContainsFunc(c.ids, func(id string) bool { return strings.Contains(p.Stdout+p.Stderr, id) })
	if p.Exit == 0 && (named || shown) {
		if c.effort[p.Admin]++; !slices.ContainsFunc(c.certain, byAdmin) {
			c.certain = append(c.certain, e)
		}
	}
}

// needs returns how many of a regime's admins must approve the change.
func (c *change) needs(r *regime) int {
	if c.verb() == "reseat" {
		return r.k + (len(r.admins)-r.k+1)/2
	}
	return r.k
}

// quorumAt returns the earliest time at which the admins of any regime so far can have approved the change.
func (w *world) quorumAt(c *change) record.Time {
	earliest := forever
	for i, r := range w.regimes {
		times := map[string]record.Time{}
		for _, e := range slices.Backward(c.possible) {
			if w.counts(c, e, i) {
				times[e.Command.Admin] = e.Command.Began
			}
		}
		for admin, since := range w.loose {
			at := max(since, c.proposed)
			earlier, signed := times[admin]
			inOffice := slices.Contains(r.admins, admin) && at < r.live.to
			if inOffice && (!signed || at < earlier) && w.mayHaveSigned(admin, c) {
				times[admin] = at
			}
		}
		if k := c.needs(r); 0 < k && k <= len(times) {
			earliest = min(earliest, w.meantFrom(c, k, max(slices.Sorted(maps.Values(times))[k-1], r.live.from, c.proposed)))
		}
	}
	return earliest
}

// meantFrom returns the first time, from t on, at which k admins had approved a change and not long since
// taken that back. After any fault, or with a key on the loose, a withdrawal may not have been heard.
func (w *world) meantFrom(c *change, k int, t record.Time) record.Time {
	hinders := func(e *record.Event) bool { return e.Fault.Effect != record.Stolen }
	if len(c.rejections) == 0 || len(w.loose) > 0 || slices.ContainsFunc(w.events[record.Faulted], hinders) {
		return t
	}
	for _, last := range c.possible {
		at, meant := max(t, last.Command.Began), []string(nil)
		for _, e := range c.possible {
			withdrawn := slices.ContainsFunc(c.rejections, func(no *record.Event) bool {
				return no.Command.Admin == e.Command.Admin && no.Command.Began > e.At && no.At.Add(inFlight+w.Skew) < at
			})
			if e.Command.Began <= at && !withdrawn {
				meant = with(meant, e.Command.Admin)
			}
		}
		if len(meant) >= k {
			return at
		}
	}
	return forever
}

// mayHaveSigned reports whether a loose key counts for a change. The lab's double-signer signs only its own rivals.
func (w *world) mayHaveSigned(admin string, c *change) bool {
	return len(c.proposals) == 0 || slices.ContainsFunc(w.events[record.KeyLent], func(e *record.Event) bool { return e.Text == admin })
}

// counts reports whether a command is an approval under the i-th regime: one of
// its admins ran it, at a desk that had not announced a later regime. A
// signature on a removal also outlasts its admin's retirement.
func (w *world) counts(c *change, e *record.Event, i int) bool {
	var position uint64
	if desk := w.byName[e.Device]; desk != nil {
		position = w.acceptedBefore(desk, e.Command.Began)
	}
	first := slices.Index(w.regimes, w.regimeAt(position))
	if first > i {
		return false
	}
	if !c.removal {
		first = i
	}
	return slices.ContainsFunc(w.regimes[first:i+1], func(r *regime) bool { return slices.Contains(r.admins, e.Command.Admin) })
}

// signed returns the first commands that surely made a quorum, whichever admins
// were in office from then until the change had had time to spread, or nil.
func (w *world) signed(c *change) []*record.Event {
	for i, last := range c.certain {
		short := func(r *regime) bool {
			valid := slices.DeleteFunc(slices.Clone(c.certain[:i+1]), func(e *record.Event) bool { return !slices.Contains(r.admins, e.Command.Admin) })
			return len(valid) < c.needs(r)
		}
		judges := w.liveIn(period{last.Command.Began, last.At.Add(spreadLimit)})
		if c.entry != nil {
			judges = slices.DeleteFunc(judges, func(r *regime) bool { return r.position >= c.entry.Position })
		}
		if len(judges) > 0 && !slices.ContainsFunc(judges, short) {
			return c.certain[:i+1]
		}
	}
	return nil
}

// quorum: nothing is accepted, and nobody barred or admitted, before enough of
// the admins in office have run a command that approves it.
func quorum(w *world, v *Verdict) {
	for _, c := range w.changes {
		if !w.lead {
			break
		}
		if v.Cases++; c.entry == nil || c.undone {
			continue
		}
		if at := min(w.firstAccepted(c.entry.Position), c.entry.At); at.Add(w.Skew) < c.approved {
			v.breach("position %d was accepted at %s, before a quorum had approved %v", c.entry.Position, w.when(at), c)
		}
	}
	for _, e := range w.judged(record.Barred) {
		if d := w.byName[e.Peer]; d != nil && e.At.Add(w.Skew) < d.leaving {
			v.breach("%s barred %s at %s, before a quorum had approved that", e.Device, e.Peer, w.when(e.At))
		}
	}
	for _, d := range ownOf(w.survivors()) {
		for _, member := range w.named(d.final.Present) {
			if member.admitted == forever {
				v.breach("%s lists %s, which no quorum approved", d.Name, member.Name)
			}
		}
	}
}
