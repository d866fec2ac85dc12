package check

import (
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// syncLimit is how long a device may take to make an order durable.
const syncLimit = 5 * time.Second

// lapseSlack allows for a lease that was being granted as the network was cut.
const lapseSlack = 250 * time.Millisecond

// forbid judges all traffic by a rule that says when nothing may pass between two devices.
func (w *world) forbid(v *Verdict, why string, when func(from, to *device, s service) periods) {
	for _, s := range w.streams {
		for _, p := range when(s.from, s.to, probing) {
			for _, e := range s.sent {
				v.Cases += sentIn(e.Span, p)
			}
			for _, e := range s.heard {
				if n := sentIn(e.Span, p); n > 0 {
					v.breach("%s accepted %d packets that %s sent from %s on, %s", s.to.Name, n, s.from.Name, w.when(max(p.from, e.Span.FirstSent)), why)
				}
			}
		}
	}
	for _, e := range w.judged(record.Transferred) {
		from, to := w.byName[e.Device], w.byName[e.Peer]
		if from == nil || to == nil {
			continue
		}
		if slices.ContainsFunc(when(from, to, transferring), func(p period) bool { return p.from <= e.Transfer.Began && e.At < p.to }) {
			if v.Cases++; e.Transfer.Error == "" {
				v.breach("%s connected to %s at %s, %s", from.Name, to.Name, w.when(e.Transfer.Began), why)
			}
		}
	}
}

// membersOnly: nothing passes to or from a key that a device has barred, that
// no quorum has added, or that its networks and their rules don't let in.
func membersOnly(w *world, v *Verdict) {
	w.forbid(v, "after one had barred the other", func(from, to *device, _ service) periods {
		return slices.Concat(w.shut(to, from), w.shut(from, to))
	})
	w.forbid(v, "when the receiver had just started or woken, and had to sync first", w.syncing)
	w.forbid(v, "when the log did not let it in", w.unlawful)
}

// syncFirst is how long after a start or a wake a device that can reach the
// vouchers must not fall back on its stored lease, less a second for packets in queues.
const syncFirst = 4 * time.Second

// syncing returns those first seconds of to's, if by then every other voucher had barred from.
func (w *world) syncing(from, to *device, _ service) periods {
	if from.leaving == forever {
		return nil
	}
	var starts periods
	for _, p := range to.absent() {
		slept := slices.ContainsFunc(to.sleeps, func(e *record.Event) bool { return e.At == p.from && p.length()+e.Fault.Skip > 2*time.Second })
		first := period{p.to, min(p.to.Add(syncFirst), to.stolen)}
		known := w.known(from, p.to.Add(-w.Skew), func(r *regime) int {
			if eitherVouches(to, to)(r) && len(r.vouchers) > 2 {
				return 2
			}
			return 1
		})
		if known && (slept || slices.Contains(to.down, p)) && !w.doubtful[to.group].touch(first) {
			starts = append(starts, first)
		}
	}
	return starts
}

// shut returns when d's gate had to be closed to a key: from each announcement,
// for as long as d can be expected to remember it.
func (w *world) shut(d, key *device) periods {
	var shut periods
	for _, at := range d.barred[key.Name] {
		p := period{at, d.stolen}
		if d.Machine != key.Machine {
			p.from = at.Add(w.Skew)
		}
		durable := at.Add(syncLimit)
		if e := d.first(record.Saved, at, func(e *record.Event) bool { return e.Peer == key.Name }); e != nil {
			durable = min(durable, e.At)
		}
		for _, down := range d.down {
			if down.to > at && down.from < durable {
				p.to = min(p.to, down.to)
			}
		}
		for _, lost := range d.diskLost {
			if lost > at {
				p.to = min(p.to, lost)
			}
		}
		shut = append(shut, p)
	}
	return shut
}

// lapse: once a non-voucher has been cut off for a whole lease, nothing passes
// between it and other non-vouchers, and nothing ever again between it and a key
// that was removed meanwhile.
func lapse(w *world, v *Verdict) {
	lapses := map[*device]periods{}
	for _, d := range w.devices {
		lapses[d] = w.lapses(d)
	}
	w.forbid(v, "when one had been cut off for a whole lease", func(from, to *device, _ service) periods {
		if len(lapses[from])+len(lapses[to]) == 0 {
			return nil
		}
		plain := not(eitherVouches(from, to))
		return slices.Concat(lapses[from].within(w.mustHold(from, plain)), lapses[to].within(w.mustHold(to, plain)))
	})
	w.forbid(v, "though the sender was removed while the receiver was lapsed", func(from, to *device, _ service) periods {
		for _, p := range lapses[to] {
			if len(to.diskLost) == 0 && w.known(from, p.to, (*regime).q) && !w.mayHold(to, eitherVouches(from, to)).touch(p) {
				return periods{{p.to, to.stolen}}
			}
		}
		return nil
	})
}

// lapses returns when an honest device can have held no lease. A file
// imported on its side may have renewed it.
func (w *world) lapses(d *device) periods {
	var lapses periods
	for _, p := range w.cutOff[d.group] {
		for _, e := range w.events[record.Ran] {
			if at := w.byName[e.Device]; e.Command.Args[0] == "import" && at != nil && e.At < p.to && !w.apart(d, at).hold(e.At) {
				p.from = max(p.from, e.At)
			}
		}
		slack := lapseSlack + w.Skew
		if w.Machines > 1 {
			slack += time.Second // a real cut is timed by heartbeats, of which a few may be lost
		}
		_, lease := w.leases(d, p)
		end := p.from.Add(lease + slack)
		for _, sleep := range d.sleeps {
			if p.from < sleep.At && sleep.At < end {
				end = max(sleep.At.Add(slack), end.Add(-sleep.Fault.Skip))
			}
		}
		p = period{end, min(p.to.Add(-slack), d.stolen)}
		if p.from < p.to {
			lapses = append(lapses, p)
		}
	}
	return lapses
}

// known reports whether, by t, fewer than a number of the vouchers were left that can't be relied on to have barred a key.
func (w *world) known(key *device, t record.Time, tooMany func(*regime) int) bool {
	return !slices.ContainsFunc(w.liveAt(t), func(r *regime) bool {
		unaware := slices.DeleteFunc(w.named(r.vouchers), func(d *device) bool {
			times := d.barred[key.Name]
			return len(times) > 0 && times[0] <= t && len(d.rogue) == 0 && len(d.diskLost) == 0
		})
		return len(unaware) >= tooMany(r)
	})
}

// cutOff: a device bars a removed key within 30 s of being connected to one that
// has barred it, or to all the devices at which a quorum signed.
func cutOff(w *world, v *Verdict) {
	if w.calm() {
		w.barredByAll(v)
	}
	for _, c := range w.changes {
		if !c.removal {
			continue
		}
		claims := w.claims(c)
		for _, d := range w.own {
			if len(claims) > 0 && d != c.device {
				w.judgeCutOff(d, c.device, claims, v)
			}
		}
	}
}

// barredByAll holds a mesh that ends in peace to what any of its survivors has barred, even if 30 s have not passed.
func (w *world) barredByAll(v *Verdict) {
	survivors := w.survivors()
	for _, c := range w.changes {
		if !c.removal || !slices.ContainsFunc(survivors, c.doneAt) {
			continue
		}
		for _, d := range ownOf(survivors) {
			if slices.Contains(d.final.Present, c.device.Name) && len(d.barred[c.device.Name]) == 0 {
				v.breach("%s still lists %s at the end, which others have barred", d.Name, c.device.Name)
			}
		}
	}
}

// doneAt reports whether a survivor has barred a removed device, and no longer lists it.
func (c *change) doneAt(d *device) bool {
	return len(d.barred[c.device.Name]) > 0 && !slices.Contains(d.final.Present, c.device.Name)
}

// A claim is a reason why devices should bar a key: from some time on, some sources held a quorum's signatures.
type claim struct {
	from    record.Time
	sources []*device
}

func (w *world) claims(c *change) []claim {
	var claims []claim
	if commands := w.signed(c); commands != nil {
		signed := claim{from: w.handed(commands[len(commands)-1])}
		for _, e := range commands {
			signed.sources = append(signed.sources, w.named([]string{e.Device})...)
		}
		claims = append(claims, signed)
	}
	for _, e := range w.firstHolders(c.device) {
		claims = append(claims, claim{e.At, []*device{w.byName[e.Device]}})
	}
	return claims
}

// firstHolders returns where the order against a key was first saved. A few holders in each group stand for the rest, as the first may soon be gone.
func (w *world) firstHolders(key *device) (saved []*record.Event) {
	holders := map[int]int{}
	for _, e := range w.events[record.Saved] {
		if e.Peer != key.Name {
			continue
		}
		if d := w.byName[e.Device]; d != nil && d != key && holders[d.group] < 3 {
			holders[d.group]++
			saved = append(saved, e)
		}
	}
	return saved
}

func (w *world) judgeCutOff(d, key *device, claims []claim, v *Verdict) {
	done := w.run.to
	if times := d.barred[key.Name]; len(times) > 0 {
		v.Cases++
		done = max(times[0], w.lastHeard(d, key, forever))
	} else if d.Joining && w.admittedAt(d) > key.leaving {
		return // it may never have known the key
	}
	for _, claim := range claims {
		if done.Sub(claim.from) <= spreadLimit {
			continue
		}
		obstacles := slices.Concat(w.obstacles(d, claim.sources), w.enrolling(d, key))
		if gap, ok := obstacles.firstGap(period{claim.from, done}, spreadLimit+w.Skew); ok {
			v.breach("%s was connected from %s to %s, and had not cut off %s", d.Name, w.when(gap.from), w.when(gap.to), key.Name)
			return
		}
	}
}

// enrolling returns when a new device had yet to accept its own admission, and so had no tunnel to cut.
// That is no excuse if it took a packet from the key meanwhile, or the key tried to connect to it.
func (w *world) enrolling(d, key *device) periods {
	if !d.Joining {
		return nil
	}
	c := w.change(d, false)
	if c == nil || c.entry == nil {
		return nil
	}
	joined := d.first(record.Accepted, 0, func(e *record.Event) bool { return e.Position >= c.entry.Position })
	if joined == nil || w.reachedBefore(d, key, joined.At) {
		return nil
	}
	return periods{{0, joined.At}}
}

func (w *world) reachedBefore(d, from *device, t record.Time) bool {
	probed := func(e *record.Event) bool { return e.Device == d.Name && e.Peer == from.Name && firstHeard(e) < t }
	connected := func(e *record.Event) bool {
		return e.Device == from.Name && e.Peer == d.Name && e.Transfer.Began < t // even one that failed may have got through
	}
	return slices.ContainsFunc(w.events[record.Heard], probed) || slices.ContainsFunc(w.events[record.Transferred], connected)
}

// lastHeard returns when d last accepted a probe from key, of those in runs that began before t.
func (w *world) lastHeard(d, key *device, t record.Time) record.Time {
	var last record.Time
	for _, e := range d.heard[key.Name] {
		if e.Span.FirstSent < t {
			last = max(last, e.At)
		}
	}
	return last
}
