package staff

import (
	"cmp"
	"math"
	"slices"
	"time"

	"qmesh/internal/base/lists"
)

// replicationTakes is how long one replica may lack what another has. Active Directory's default between two sites is 3 hours.
const replicationTakes = 7 * 24 * time.Hour

const never stamp = math.MaxInt64

// A sighting is what servers have shown of an account that keeps its devices.
type sighting struct {
	// Made, Changed and Ends are the server's times.
	Made    stamp `json:"made,omitempty"`
	Changed stamp `json:"changed,omitempty"`
	Ends    stamp `json:"ends,omitempty"`
	// Since is when the account was made, enabled or extended, and On holds the replicas that have shown that.
	// Both are dropped once every replica has had the time to.
	Since stamp    `json:"since,omitempty"`
	On    []string `json:"on,omitempty"`
}

// note takes an entry that keeps its devices. Altered means that the account had another state at the last run.
func (s *sighting) note(e Entry, altered bool, now stamp) {
	if e.Replica == "" {
		return
	}
	changed, ends := stampOf(e.Changed), stampOf(e.Ends)
	switch longer := cmp.Compare(cmp.Or(ends, never), cmp.Or(s.Ends, never)); {
	case altered, longer > 0:
		s.Since, s.On = now, nil
	case s.Changed == 0:
		s.Since = min(now, cmp.Or(changed, now))
	case longer < 0 && (changed < s.Changed || !s.heardBy([]string{e.Replica}, now)): // The replica may lack an extension.
		return
	}
	s.Made, s.Changed, s.Ends = cmp.Or(s.Made, stampOf(e.Made)), max(s.Changed, changed, 1), ends
	if s.Since == 0 || now.since(s.Since) > replicationTakes {
		s.Since, s.On = 0, nil
	} else if !slices.Contains(s.On, e.Replica) {
		s.On = append(slices.Clip(s.On), e.Replica)
	}
}

// heardBy reports whether one of some replicas must know that the account is in use.
func (s *sighting) heardBy(replicas []string, now stamp) bool {
	return s.Since == 0 || now.since(s.Since) > replicationTakes || len(lists.Among(replicas, s.On)) > 0
}

// endedBy reports whether the account was going to expire by some time.
func (s *sighting) endedBy(now stamp) bool { return s.Ends != 0 && s.Ends <= now }

// A reading is a server's list, as a witness.
type reading struct {
	replicas []string
	// lastFirst and lastMade are the latest times at which one of its accounts was first seen, and was made.
	lastFirst, lastMade, now stamp
}

func (r *register) reading(l List) reading {
	read := reading{replicas: l.Replicas, now: r.now}
	for i := range r.people {
		if p := &r.people[i]; p.State != absent {
			read.lastFirst, read.lastMade = max(read.lastFirst, p.First), max(read.lastMade, p.Seen.Made)
		}
	}
	return read
}

// mayLag reports whether the servers that lack an account, or have it disabled, may only be behind one that had it in use.
func (r reading) mayLag(p *person) bool {
	s := p.Seen
	switch {
	case len(r.replicas) == 0, p.State != absent && s.endedBy(r.now):
		return false
	case !s.heardBy(r.replicas, r.now):
		return true
	case p.State == absent: // The same machine may have been restored, or be one of several behind a balancer.
		return r.lastFirst < p.First || r.lastMade < s.Made
	}
	return p.changed != 0 && p.changed < s.Changed
}
