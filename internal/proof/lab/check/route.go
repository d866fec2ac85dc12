package check

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"qmesh/internal/proof/lab/record"
)

// A hop is one device's bar, with the device that sent it the order, if that is known.
type hop struct {
	at, from *device
	barred   *record.Event
}

// maxHops ends a route that the record makes a circle of.
const maxHops = 12

// route follows an order back from a device, as far as the events at hand go.
func (w *world) route(d, thief *device) (hops []hop) {
	for d != nil && len(hops) < maxHops {
		e := d.first(record.Barred, 0, func(e *record.Event) bool { return e.Peer == thief.Name })
		if e == nil || e.Arrival == nil {
			break
		}
		h := hop{d, w.byKey[e.Arrival.From], e}
		hops, d = append(hops, h), h.from
	}
	return hops
}

// routeShares adds up a route's hops. Nothing measures a link's wire, so the two uplinks' delays stand for it.
func routeShares(hops []hop, start record.Time, took time.Duration) (known Shares) {
	for _, h := range hops {
		switch a := h.barred.Arrival; {
		case a.Way == record.BySigning:
			known[atDesk] = max(0, h.barred.At.Sub(start))
		case a.Way == record.ByDatagram && !h.stuck(start):
			known.add(Shares{computing: a.Gate, runnable: a.Late, onWire: a.Wire})
		case h.from != nil && h.from.Site != h.at.Site:
			known[onWire] += h.from.Delay + h.at.Delay
		}
	}
	return sharesOf(took, known)
}

// stuck reports whether the datagram in hand was read before the order was signed.
func (h hop) stuck(start record.Time) bool {
	return h.barred.Arrival.Gate > max(0, h.barred.At.Sub(start))
}

func (h hop) way() string {
	if h.from == nil {
		return "by " + string(h.barred.Arrival.Way)
	}
	return fmt.Sprintf("by %s from a %s", h.barred.Arrival.Way, h.from.Role)
}

func (h hop) describe(start record.Time) string {
	a, text := h.barred.Arrival, fmt.Sprintf("%s barred at %s by %s", h.at.Name, brief(h.barred.At.Sub(start)), h.barred.Arrival.Way)
	if h.stuck(start) {
		text += fmt.Sprintf(" or link (the reader of removals had held another datagram for %s)", brief(a.Gate))
	} else if a.Way == record.ByDatagram {
		text += fmt.Sprintf(" (wire %s, unread %s, gate %s)", brief(a.Wire), brief(a.Late), brief(a.Gate))
	}
	if h.from != nil {
		text += fmt.Sprintf(" from %s on machine %d", h.from.Name, h.from.Machine)
	}
	return text
}

// robbed is the part of its cores that a machine's host may take, before its daemons' times say little of the product.
const robbed = 0.1

// loadsIn returns the readings of a machine's load that cover a period. One that stalls takes them late.
func (w *world) loadsIn(machine int, p period) []*record.Event {
	all := w.loadsOf[machine]
	after := func(t record.Time) int {
		return sort.Search(len(all), func(i int) bool { return all[i].At > t })
	}
	return all[after(p.from):min(after(max(p.from, p.to))+1, len(all))]
}

func (w *world) hadSpareCores(d *device, p period) bool {
	loads := w.loadsIn(d.Machine, p)
	return len(loads) > 0 && !slices.ContainsFunc(loads, func(e *record.Event) bool { return e.Load.Cores > saturated || e.Load.Stolen > robbed })
}

// why gives a device's role, its machine's load and its uplink's bursts of loss in a period.
func (w *world) why(d *device, p period) []string {
	var busiest record.Load
	for _, e := range w.loadsIn(d.Machine, p) {
		if e.Load.Cores >= busiest.Cores {
			busiest = *e.Load
		}
	}
	facts := []string{fmt.Sprintf("a %s on machine %d, which was up to %.0f%% busy (%.0f%% stolen, %.0f%% on disk)", d.Role, d.Machine, 100*busiest.Cores, 100*busiest.Stolen, 100*busiest.Disk)}
	for _, e := range slices.Concat(w.events[record.Burst], w.events[record.Blackout]) {
		if e.Text == d.Site && e.Span != nil && (periods{p}).touch(period{e.At, e.At.Add(e.Span.Lasted)}) {
			facts = append(facts, fmt.Sprintf("burst of loss from %s for %s", brief(e.At.Sub(p.from)), brief(e.Span.Lasted)))
		}
	}
	return facts
}

// trace adds a device's part in a removal to the phases.
func (w *world) trace(r *Removal, c *change, d *device, connected period, took, light time.Duration, phases Phases) {
	bar, spare, entry := r.phases()
	hops := w.route(d, c.device)
	shares := routeShares(hops, connected.from, took)
	if phases.at(bar, d).note(took, light, shares); len(hops) > 0 {
		r.Ways[hops[0].way()]++
	}
	if w.hadSpareCores(d, period{connected.from, connected.from.Add(took)}) {
		phases.at(spare, d).note(took, light, shares)
		r.Spare = max(r.Spare, took)
	}
	if c.entry == nil {
		return
	}
	if e := d.first(record.Accepted, connected.from, func(e *record.Event) bool { return e.Position >= c.entry.Position }); e != nil {
		connected.to = min(connected.to, e.At)
	}
	phases.at(entry, d).note(connected.length(), 0, Shares{})
	r.Entry, r.Unlogged = max(r.Entry, connected.length()), append(r.Unlogged, Straggler{Device: d.Name, Time: connected.length()})
}
