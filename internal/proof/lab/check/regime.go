package check

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// A regime is who decides and who may reach whom, from one position of the log
// on. What it holds comes from the admins' commands. The log gives only their order.
type regime struct {
	terms
	position uint64
	// live runs from when a quorum can have approved it until soon after the next was first accepted.
	live period
}

// terms are never changed in place, as regimes share their parts.
type terms struct {
	admins, vouchers []string
	k                int
	// incoming holds the successors of replaced admins, until an entry seats them.
	incoming []string
	// statedK and statedM are 0 unless admins have set them.
	statedK, statedM int
	lease            time.Duration
	quarantine       policy
	// profiles holds the devices that are not as the scenario describes them.
	profiles map[*device]profile
	rules    map[string][]string
}

func (w *world) firstRegime() *regime {
	r := &regime{terms{admins: w.Admins, k: w.Quorum, statedK: w.StatedQuorum, lease: w.Lease}, 0, period{0, forever}}
	for _, d := range w.devices {
		if d.Voucher {
			r.vouchers = append(r.vouchers, d.Name)
		}
	}
	r.admins, r.vouchers = with(r.admins), with(r.vouchers)
	return r
}

// setAdmins raises the quorum until every old one shares an admin with every new one, and does nothing if it can't.
func (r *regime) setAdmins(admins []string, parent *regime) {
	n := len(admins)
	if k := max(n/2+1, min(r.statedK, n), len(with(admins, parent.admins...))-parent.k+1); k <= n {
		r.admins, r.k = admins, k
	}
}

// replace retires some admins and leaves their successors for a later entry, if doing both at once would raise the quorum.
func (r *regime) replace(old, successors []string, parent *regime) {
	stay, all := *r, *r
	stay.k, all.k = len(r.admins)+1, len(r.admins)+len(successors)+1 // if setAdmins does nothing
	stay.setAdmins(without(r.admins, old...), parent)
	all.setAdmins(with(without(r.admins, old...), successors...), parent)
	if all.k > parent.k && stay.k <= parent.k {
		r.admins, r.k, r.incoming = stay.admins, stay.k, with(r.incoming, successors...)
	} else {
		r.setAdmins(with(without(r.admins, old...), successors...), parent)
	}
}

func (r *regime) setVouchers(vouchers []string) {
	if len(vouchers) > 0 {
		r.vouchers = vouchers
	}
}

func (r *regime) reseat(vouchers []string) {
	if r.setVouchers(with(vouchers)); r.statedM > len(r.vouchers) {
		r.statedM = 0
	}
}

func (r *regime) vouches(d *device) bool {
	_, found := slices.BinarySearch(r.vouchers, d.Name)
	return found
}

// m is how many vouchers make a lease.
func (r *regime) m() int {
	if r.statedM > 0 {
		return min(r.statedM, len(r.vouchers))
	}
	return min(3, (len(r.vouchers)+2)/3)
}

// seats is how many vouchers seal. No scenario has more than 150 in a log of an earlier format.
func (r *regime) seats() int { return min(len(r.vouchers), max(150, 3*r.statedM+10)) }

// sealers returns the vouchers with the lowest keys.
func (w *world) sealers(r *regime) []*device {
	all := slices.Clone(w.named(r.vouchers))
	slices.SortStableFunc(all, func(a, b *device) int { return cmp.Compare(a.Key, b.Key) })
	return all[:min(len(all), r.seats())]
}

// q is the sealers' quorum.
func (r *regime) q() int {
	v := r.seats()
	return max(r.m(), (v+min(r.m()+3, (v-1)/3))/2+1)
}

// readLog goes through the final log, and works out when each change had a quorum and what it did.
func (w *world) readLog() {
	w.regimes = []*regime{w.firstRegime()}
	var landed landings
	for _, entry := range w.log {
		parent := w.regimes[len(w.regimes)-1]
		next, approved := &regime{terms: parent.terms, position: entry.Position}, record.Time(0)
		for _, c := range w.loggedIn(entry) {
			if entry.Seats != "" && c.is(entry.Seats) { // the replacement's own approvals cover it
				next.setAdmins(with(next.admins, parent.incoming...), parent)
				next.incoming, c.approved, approved = nil, parent.live.from, max(approved, parent.live.from)
				continue
			}
			c.approved = w.quorumAt(c)
			if p := c.proposalIn(entry); p != nil && !c.undone {
				own, rivals := landed.land(p, entry, w.Format > 1)
				w.enact(c, rivals.settle(own), rivals, next, parent)
				approved = max(approved, c.approved)
			}
		}
		if !next.equal(parent.terms) {
			accepted := w.firstAccepted(entry.Position)
			next.live, parent.live.to = period{min(approved, accepted), forever}, min(accepted, w.run.to).Add(syncLimit)
			w.regimes = append(w.regimes, next)
		}
	}
	for _, c := range w.changes {
		if c.entry == nil {
			c.approved = w.quorumAt(c)
		}
	}
	for _, d := range w.devices {
		d.regimes = w.follow(d)
	}
}

func (t terms) equal(o terms) bool {
	same := maps.EqualFunc(t.profiles, o.profiles, profile.equal)
	t.profiles, o.profiles = nil, nil
	return same && reflect.DeepEqual(t, o)
}

// firstAccepted returns when any device first announced that it had reached a position.
func (w *world) firstAccepted(position uint64) record.Time {
	for _, e := range w.events[record.Accepted] {
		if e.Position >= position {
			return e.At
		}
	}
	return forever
}

// reached returns when d had announced a position or a later one, on the disk that it had.
func (d *device) reached(position uint64) periods {
	var reached periods
	for _, e := range d.events {
		if at, _, _ := head(e); e.Kind == record.Accepted || e.Kind == record.Started || e.Kind == record.Faulted {
			reached.set(e.At, at >= position)
		}
	}
	return reached
}

// follow returns, for each regime, when d may have gone by it: from shortly
// before it announced it, or could no longer announce anything, until it announced the next.
func (w *world) follow(d *device) []periods {
	held := make([]periods, len(w.regimes))
	var past periods
	for i, r := range slices.Backward(w.regimes) {
		if i == 0 {
			held[i] = past.gaps(always)
			break
		}
		reached, since := d.reached(r.position), w.run.to
		for _, p := range slices.Concat(reached, d.absent(), d.diskFull) {
			if p.to > r.live.from {
				since = min(since, p.from)
			}
		}
		held[i], past = past.gaps(period{max(since.Add(-syncLimit), r.live.from), forever}), reached
	}
	return held
}

// mayHold returns when d may have gone by a regime that fits.
func (w *world) mayHold(d *device, fits func(*regime) bool) periods {
	var all periods
	for i, r := range w.regimes {
		if fits(r) {
			all = append(all, d.regimes[i]...)
		}
	}
	return all
}

// mustHold returns when whatever was sent reached d under a regime that fits.
func (w *world) mustHold(d *device, fits func(*regime) bool) periods {
	return w.mayHold(d, not(fits)).widened(inFlight+w.Skew, w.Skew).gaps(period{0, d.stolen})
}

func not(fits func(*regime) bool) func(*regime) bool {
	return func(r *regime) bool { return !fits(r) }
}

// eitherVouches fits the regimes in which a lapse doesn't come between two devices.
func eitherVouches(a, b *device) func(*regime) bool {
	return func(r *regime) bool { return r.vouches(a) || r.vouches(b) }
}

// liveIn returns the regimes by which the mesh may have gone in a period.
func (w *world) liveIn(p period) []*regime {
	return slices.DeleteFunc(slices.Clone(w.regimes), func(r *regime) bool { return !periods{r.live}.touch(p) })
}

func (w *world) liveAt(t record.Time) []*regime { return w.liveIn(period{t, t + 1}) }

// regimeAt returns the regime at a position of the log.
func (w *world) regimeAt(position uint64) *regime {
	i := len(w.regimes) - 1
	for w.regimes[i].position > position {
		i--
	}
	return w.regimes[i]
}

// leases returns the shortest and the longest lease that d may have held in a period.
func (w *world) leases(d *device, p period) (shortest, longest time.Duration) {
	for i, r := range w.regimes {
		if d.regimes[i].touch(period{p.from.Add(-r.lease), p.to}) {
			if longest == 0 || r.lease < shortest {
				shortest = r.lease
			}
			longest = max(longest, r.lease)
		}
	}
	return shortest, longest
}

// outlook returns what a device should say of itself under the regime.
func (r *regime) outlook(d *device) record.Outlook {
	return record.Outlook{
		Admins: r.admins, K: r.k, V: len(r.vouchers), M: r.m(), Q: r.q(), Lease: r.lease.Round(time.Millisecond),
		Voucher: r.vouches(d), Networks: with(r.profile(d).networks),
	}
}
