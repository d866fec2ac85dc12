package reach

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
	"qmesh/internal/proof/sim/simnet"
)

// A volume counts bytes by purpose.
type volume [purposes]float64

func (t volume) control() (bytes float64) {
	for _, n := range t {
		bytes += n
	}
	return bytes - t[Tunnels]
}

func (t volume) since(earlier volume) volume {
	for p := range t {
		t[p] -= earlier[p]
	}
	return t
}

// String names the largest parts.
func (t volume) String() string {
	var parts []Purpose
	for p := range purposes {
		if p != Tunnels && t[p] > t.control()/20 {
			parts = append(parts, p)
		}
	}
	slices.SortStableFunc(parts, func(a, b Purpose) int { return cmp.Compare(t[b], t[a]) })
	var text []string
	for _, p := range parts {
		text = append(text, fmt.Sprintf("%s %.1f", p, t[p]/kB))
	}
	return fmt.Sprintf("%.1f kB (%s)", t.control()/kB, strings.Join(text, ", "))
}

// A meter watches one uplink.
type meter struct {
	name   string
	class  Class
	budget Budget
	total  volume
	// idle is its control bytes a second before the first fault.
	idle float64
	// debt is what it has carried beyond its budget's rate, since it last had none at clearAt.
	debt, sampled float64
	clearAt       time.Duration
	atClear       volume
	// recent holds sampled for each of the last seconds.
	recent [10]float64
	// mark is total at the start of a count.
	mark volume
}

// load watches the uplinks and the processors.
type load struct {
	meters []*meter
	// calmAt is when the last fault ended or the last removal was signed, or Never while a fault stands.
	calmAt time.Duration
	// whole is set once every device has been seen to recover from that.
	whole bool
	// changes counts faults, heals and removals, and unsettled the removals since the traffic was last idle.
	changes, unsettled int
	// measured is set once the idle levels are known.
	measured bool
	traced   volume
}

func (w *world) watchLoad() {
	w.net.OnUplink = func(site *simnet.Site, body any, size int) {
		m, p := w.meter(site), purposeOf(body)
		m.total[p] += float64(size)
		cost := &w.Costs[m.class].Of[p]
		cost.Packets, cost.Bytes = cost.Packets+1, cost.Bytes+uint64(size)
	}
	w.net.OnWork = func(h *simnet.Host, body any, cost time.Duration) {
		w.Costs[w.meter(h.Site()).class].Of[purposeOf(body)].Work += cost
	}
}

func (w *world) meter(site *simnet.Site) *meter {
	for i := len(w.meters); i <= site.Index; i++ {
		m := &meter{name: fmt.Sprint("the hotel or phone ", i)}
		p := Place{Uplinks: len(w.sites), Hubs: len(w.hubs), Vouchers: w.Sites, M: w.roster.Authority().M()}
		if at := w.siteAt(w.net.Sites()[i]); at != nil {
			m.name, p.Hub = at.name, at.reachable()
		}
		if m.budget = p.Budget(); p.Hub {
			m.class = Hub
		}
		w.meters = append(w.meters, m)
	}
	return w.meters[site.Index]
}

// sample runs once a second.
func (w *world) sample() {
	now := w.net.Now()
	second := int(now / time.Second)
	for i, m := range w.meters {
		costs, total := &w.Costs[m.class], m.total.control()
		costs.Seconds++
		m.debt, m.sampled = m.debt+total-m.sampled-m.idle-m.budget.Extra, total
		if !w.measured && w.roster.Authority().Lease != roster.DefaultLease { // the idle level is not known yet, and may be high
			m.debt = 0
		}
		if m.debt <= 0 {
			m.clearAt, m.atClear = now, m.total
		}
		// What a removal has been allowed lasts until it is used, since its entry may wait for a heal.
		m.debt = max(m.debt, -m.budget.Removal*float64(w.unsettled))
		w.checkBudget(m)
		oldest := &m.recent[second%len(m.recent)]
		costs.Peak, *oldest = max(costs.Peak, (total-*oldest)/float64(len(m.recent))), total
		if second%5 == 0 && m.class == Site {
			w.checkEntries(m, w.net.Sites()[i])
		}
	}
	for _, s := range w.seats {
		if costs := &w.Costs[w.meter(s.Host.Site()).class]; s.Host.Running() {
			costs.Backlog = max(costs.Backlog, s.Host.Backlog())
		}
	}
	if w.Trace != nil && second%10 == 0 {
		w.traceLoad()
	}
	w.checkWhole()
	w.net.After(time.Second, w.sample)
}

// traceLoad shows the hubs' load since it was last called.
func (w *world) traceLoad() {
	var total volume
	for p, cost := range w.Costs[Hub].Of {
		total[p] = float64(cost.Bytes) / float64(len(w.hubs))
	}
	waiting, unleased := 0, 0
	for _, s := range w.seats {
		if waiting = max(waiting, s.Host.Backlog()); s.running() && !s.device.Leased() {
			unleased++
		}
	}
	w.trace("load: a hub has carried %v; up to %d packets wait; %d devices have no lease", total.since(w.traced), waiting, unleased)
	w.traced = total
}

func (w *world) checkBudget(m *meter) {
	costs := &w.Costs[m.class]
	costs.Burst = max(costs.Burst, m.debt/m.budget.Burst)
	if m.debt > m.budget.Burst {
		w.miss(m.class.check(), "%s carried %v in %v up to %v; the budget is %.0f kB, and %.0f kbit/s over the idle %.1f",
			m.name, m.total.since(m.atClear), w.net.Now()-m.clearAt, w.net.Now(), m.budget.Burst/kB, m.budget.Extra/kbit, m.idle/kbit)
	}
}

func (w *world) checkEntries(m *meter, site *simnet.Site) {
	entries := site.Entries()
	w.Costs[Site].Entries = max(w.Costs[Site].Entries, entries)
	if entries <= fewEntries {
		return
	}
	devices := lists.Filter(w.seats, func(s *Seat) bool { return s.Host.Site() == site })
	lost := slices.ContainsFunc(devices, func(s *Seat) bool { // or was, while its entries may last
		return s.outside || s.outsideAt > 0 && w.net.Now()-s.outsideAt < entriesLast
	})
	if most := maxEntries(len(devices), len(w.hubs), lost); entries > most {
		w.miss(NATEntries, "%s had %d entries in its NAT at %v; the budget is %d", m.name, entries, w.net.Now(), most)
	}
}

// allowRemoval adds one removal's cost to every budget.
func (w *world) allowRemoval() {
	w.unsettled++
	for _, m := range w.meters {
		m.debt -= m.budget.Removal
	}
}

func (w *world) markMeters() {
	for _, m := range w.meters {
		m.mark = m.total
	}
}

// measureIdle takes the idle level from the calmFor since the mark. The start has had a burst of its own.
func (w *world) measureIdle() {
	w.measured = true
	for _, m := range w.meters {
		carried := m.total.since(m.mark)
		m.idle, m.debt = carried.control()/calmFor.Seconds(), 0
		if w.roster.Authority().Lease == roster.DefaultLease {
			w.checkCalm(m, m.budget.Idle, fmt.Sprint(calmWithin+calmFor, " after the start"))
		}
	}
}

// changed follows each change, and has the traffic checked for as long as nothing else happens.
func (w *world) changed() {
	began := w.net.Now()
	w.calmAt, w.whole = began, false
	if len(w.unhealed) > 0 {
		w.calmAt = simnet.Never
	}
	w.changes++
	changes := w.changes
	var count func()
	count = func() {
		if w.changes != changes {
			return
		}
		if w.net.Now() > began+calmWithin {
			w.checkSteady(began)
		}
		w.markMeters()
		w.net.After(calmFor, count)
	}
	w.net.After(calmWithin, count)
}

// checkSteady judges the calmFor since the mark.
func (w *world) checkSteady(changedAt time.Duration) {
	since := fmt.Sprintf("%v after the change at %v", w.net.Now()-changedAt, changedAt.Round(ms))
	for _, m := range w.meters {
		if len(w.unhealed) > 0 {
			w.checkRate(m, since)
		} else {
			w.checkCalm(m, m.idle, since)
		}
	}
	if len(w.unhealed) == 0 {
		w.Calms, w.unsettled = w.Calms+1, 0
	}
}

func (w *world) checkRate(m *meter, since string) {
	carried := m.total.since(m.mark)
	extra, costs := carried.control()/calmFor.Seconds()-m.idle, &w.Costs[m.class]
	costs.Extra = max(costs.Extra, extra/m.budget.Extra)
	if extra > m.budget.Extra {
		w.miss(m.class.check(), "%s carried %v in the %v up to %s, which is %.0f kbit/s over the idle %.1f; the budget is %.0f",
			m.name, carried, calmFor, since, extra/kbit, m.idle/kbit, m.budget.Extra/kbit)
	}
}

func (w *world) checkCalm(m *meter, idle float64, since string) {
	carried, limit := m.total.since(m.mark), 2*idle*calmFor.Seconds()+m.budget.Tail
	costs := &w.Costs[m.class]
	costs.Tail = max(costs.Tail, carried.control()/limit)
	if carried.control() > limit {
		w.miss(Recovery, "%s carried %v in the %v up to %s; idle is %.1f kB, and the limit %.1f",
			m.name, carried, calmFor, since, idle*calmFor.Seconds()/kB, limit/kB)
	}
}

// checkWhole times the return of leases and seals, and requires that they stay.
func (w *world) checkWhole() {
	took := w.net.Now() - w.calmAt
	if took < 0 {
		return
	}
	head := w.org.Head.Header.Position
	unleased := slices.IndexFunc(w.seats, func(s *Seat) bool { return !s.device.Leased() })
	behind := slices.IndexFunc(w.seats, func(s *Seat) bool { return s.device.Position() < head })
	if whole := unleased < 0 && behind < 0; !w.whole && (whole || took > wholeWithin) {
		w.whole = true
		w.Recoveries.add(took, took <= wholeWithin)
	}
	if took <= wholeWithin {
		return
	}
	if unleased >= 0 {
		w.miss(Leased, "%s had no lease %v after the calm at %v", w.seats[unleased], took.Round(ms), w.calmAt.Round(ms))
	}
	if behind >= 0 {
		s := w.seats[behind]
		w.miss(Sealed, "%s had accepted %d of %d entries %v after the calm at %v", s, s.device.Position(), head, took.Round(ms), w.calmAt.Round(ms))
	}
}
