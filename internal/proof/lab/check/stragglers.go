package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/proof/lab/record"
)

// The report names so many of the last devices of each removal, and prints them for so many of the slowest.
const maxStragglers, maxSlowest = 5, 3

// A Straggler is one of the last devices to cut a key off.
type Straggler struct {
	Device string        `json:"device"`
	Time   time.Duration `json:"time"`
	// Doing describes it at the deciding signature, and says what it announced until it was done.
	Doing []string `json:"doing"`
	// Why has its machine's load, its bursts of loss, and the order's route backwards.
	Why []string `json:"why,omitzero"`
}

// stragglers keeps and describes the last of the devices that took part in a removal.
func (w *world) stragglers(all []Straggler, thief, origin *device, start record.Time) []Straggler {
	last := lastOf(all)
	for i, s := range last {
		d := w.byName[s.Device]
		last[i].Doing = slices.Concat(w.condition(d, origin, start), w.siteTroubles(d, start), w.meanwhile(d, thief, period{start, start.Add(s.Time)}))
		last[i].Why = w.why(d, period{start, start.Add(s.Time)})
		for _, h := range w.route(d, thief) {
			last[i].Why = append(last[i].Why, h.describe(start))
		}
	}
	return last
}

func lastOf(all []Straggler) []Straggler {
	slices.SortStableFunc(all, func(a, b Straggler) int { return cmp.Compare(b.Time, a.Time) })
	return slices.Clone(all[:min(len(all), maxStragglers)])
}

// endedBefore returns the latest end of a period, up to t, or 0.
func (ps periods) endedBefore(t record.Time) (last record.Time) {
	for _, p := range ps {
		if p.to <= t {
			last = max(last, p.to)
		}
	}
	return last
}

func ago(then, now record.Time) string { return fmt.Sprintf("%.1f s before", now.Sub(then).Seconds()) }

func (w *world) condition(d, origin *device, t record.Time) []string {
	facts := []string{"non-voucher"}
	if w.mayHold(d, eitherVouches(d, d)).hold(t) {
		facts[0] = "voucher"
	}
	if w.Machines > 1 {
		facts = append(facts, fmt.Sprint("machine ", d.Machine))
	}
	for _, past := range []struct {
		what string
		at   record.Time
	}{
		{"started", d.down.endedBefore(t)}, {"woke", d.paused.endedBefore(t)}, {"healed", w.apart(d, origin).endedBefore(t)},
		{"new address or uplink", d.upsets.endedBefore(t)}, {"lost its disk", d.diskSince(t)},
	} {
		if past.at != 0 {
			facts = append(facts, past.what+" "+ago(past.at, t))
		}
	}
	if own, ahead := w.acceptedBefore(d, t), w.acceptedBefore(origin, t); own < ahead {
		facts = append(facts, fmt.Sprintf("%d entries behind", ahead-own))
	}
	if w.apart(d, origin).hold(t) {
		facts = append(facts, "no direct path to "+origin.Name)
	}
	return facts
}

// siteTroubles says what was wrong, or had lately been, with the other vouchers of d's site.
func (w *world) siteTroubles(d *device, t record.Time) []string {
	var facts []string
	for _, v := range w.vouchers {
		switch started := v.down.endedBefore(t); {
		case v == d || v.Site != d.Site:
		case v.absent().hold(t):
			facts = append(facts, v.Name+" not running")
		case v.rogue.hold(t) || !v.honest(t):
			facts = append(facts, v.Name+" misbehaving")
		case started > w.run.from:
			facts = append(facts, v.Name+" started "+ago(started, t))
		}
	}
	return facts
}

// meanwhile lists the first of each kind of announcement that d made, and the thief's last packet.
func (w *world) meanwhile(d, thief *device, p period) []string {
	var facts []string
	seen := map[record.Kind]bool{record.Ran: true, record.Faulted: true, record.Sampled: true, record.Transferred: true}
	for _, e := range d.events {
		during := p.from <= e.At && e.At <= p.to
		if during && !seen[e.Kind] && (e.Peer == "" || e.Peer == thief.Name) {
			seen[e.Kind], facts = true, append(facts, fmt.Sprintf("%s at %s", e.Kind, millis(e.At.Sub(p.from))))
		}
	}
	if last := w.lastHeard(d, thief, p.to); last > p.from {
		facts = append(facts, "last stolen packet at "+millis(last.Sub(p.from)))
	}
	return facts
}

func (f Figures) writeSlowest(row row) {
	slowest := slices.SortedStableFunc(slices.Values(f.Removals), func(a, b Removal) int { return cmp.Compare(b.Time, a.Time) })
	for _, r := range slowest[:min(len(slowest), maxSlowest)] {
		if n := len(r.Each); n > 0 {
			row("slowest: "+r.Device, "at %.3fs; of %d devices, half by %s and 99%% by %s", r.At.Seconds(), n, millis(r.Each[n/2]), millis(r.Each[n*99/100]))
		}
		for _, s := range r.Stragglers[:min(len(r.Stragglers), maxSlowest)] {
			row("  "+s.Device, "%s: %s", millis(s.Time), strings.Join(s.Doing, ", "))
		}
	}
}
