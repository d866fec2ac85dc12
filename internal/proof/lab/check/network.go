package check

import (
	"math"
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// A network is who could reach whom, by the lab's faults alone.
type network struct {
	cuts []*cut
	// cutsOf holds the real ones by their two machines, since one that stalls makes hundreds, and the scenario's under planned.
	cutsOf map[[2]int][]*cut
	// groups holds one device of each group.
	groups []*device
	// severed[a][b] is when packets from group a to group b were lost.
	severed [][]periods
	// stranded[a][b] is when they could not talk, even by way of groups with a sound voucher.
	stranded [][]periods
	// cutOff is when a group could reach no quorum of vouchers by any route, and
	// doubtful when it could not reach a quorum of honest ones directly.
	cutOff, doubtful []periods
	// vouchers holds every device that was ever one.
	vouchers []*device
	// seated holds the sealers of each regime.
	seated map[*regime][]*device
}

var planned = [2]int{-1, -1}

// A cut is one partition.
type cut struct {
	period
	fault  *record.Fault
	on, to map[string]bool
}

func set[T comparable](items []T) map[T]bool {
	s := map[T]bool{}
	for _, item := range items {
		s[item] = true
	}
	return s
}

func (w *world) takeCut(t record.Time, f *record.Fault) {
	between := planned
	if len(f.Machines) == 2 {
		between = [2]int(f.Machines)
	}
	if f.Effect == record.Cut {
		c := &cut{period{t, forever}, f, set(f.On), set(f.To)}
		w.cuts, w.cutsOf[between] = append(w.cuts, c), append(w.cutsOf[between], c)
		return
	}
	for _, c := range w.cutsOf[between] {
		same := len(f.On) == len(c.on) && !slices.ContainsFunc(f.On, func(name string) bool { return !c.on[name] })
		if c.period.to == forever && (len(f.On) == 0 || same) {
			c.period.to = t
		}
	}
}

func (c *cut) blocks(from, to *device) bool {
	if m := c.fault.Machines; len(m) == 2 {
		return from.Machine == m[0] && to.Machine == m[1]
	}
	across := func(a, b *device) bool { return c.on[a.Name] && (c.to[b.Name] || len(c.to) == 0 && !c.on[b.Name]) }
	return across(from, to) || !c.fault.OneWay && across(to, from)
}

// apart returns when a cut lay between two devices, in either direction.
func (w *world) apart(a, b *device) periods {
	return slices.Concat(w.severed[a.group][b.group], w.severed[b.group][a.group])
}

// Past mostExactCuts, real cuts are taken to begin and end on a heartbeat, as each moment at which one does takes milliseconds to work out.
const mostExactCuts, heartbeat = 500, record.Time(200 * time.Millisecond)

// coarsenRealCuts only shortens them, so they excuse no more.
func (w *world) coarsenRealCuts() {
	if len(w.cuts)-len(w.cutsOf[planned]) <= mostExactCuts {
		return
	}
	for _, c := range w.cuts {
		if c.fault.Machines == nil {
			continue
		}
		if c.period.to != forever {
			c.period.to -= c.period.to % heartbeat
		}
		c.from = min(c.from+heartbeat-c.from%heartbeat, c.period.to)
	}
}

func (w *world) mapNetwork() {
	w.coarsenRealCuts()
	w.severed, w.stranded = make([][]periods, len(w.groups)), make([][]periods, len(w.groups))
	for a, from := range w.groups {
		w.severed[a], w.stranded[a] = make([]periods, len(w.groups)), make([]periods, len(w.groups))
		for b, to := range w.groups {
			for _, c := range slices.Concat(w.cutsOf[[2]int{from.Machine, to.Machine}], w.cutsOf[planned]) {
				if a != b && c.blocks(from, to) {
					w.severed[a][b] = append(w.severed[a][b], c.period)
				}
			}
		}
	}
	w.cutOff, w.doubtful = make([]periods, len(w.groups)), make([]periods, len(w.groups))
	w.seated = map[*regime][]*device{}
	for _, r := range w.regimes {
		w.seated[r] = w.sealers(r)
	}
	for _, t := range w.turningPoints() {
		w.countVouchers(t)
	}
}

func (w *world) formGroups() {
	type sides struct {
		machine int
		cuts    string
	}
	numbers := map[sides]int{}
	for _, d := range w.devices {
		var marks []byte
		for _, c := range w.cutsOf[planned] {
			switch {
			case c.on[d.Name]:
				marks = append(marks, 'o')
			case c.to[d.Name]:
				marks = append(marks, 't')
			default:
				marks = append(marks, '-')
			}
		}
		key := sides{d.Machine, string(marks)}
		if _, seen := numbers[key]; !seen {
			numbers[key], w.groups = len(w.groups), append(w.groups, d)
		}
		d.group = numbers[key]
	}
}

// turningPoints returns the moments at which the vouchers within anyone's reach may have changed.
func (w *world) turningPoints() []record.Time {
	var all periods
	for _, c := range w.cuts {
		all = append(all, c.period)
	}
	for _, d := range w.vouchers {
		all = append(all, slices.Concat(d.absent(), d.rogue, d.diskFull, periods{{d.stolen, d.leaving}})...)
	}
	for _, r := range w.regimes {
		all = append(all, r.live)
	}
	times := []record.Time{w.run.from}
	for _, p := range all {
		times = append(times, p.from, p.to)
	}
	times = slices.DeleteFunc(times, func(t record.Time) bool { return t < w.run.from || t == forever })
	slices.Sort(times)
	return slices.Compact(times)
}

// countVouchers takes the view that excuses most, while the vouchers are being changed.
func (w *world) countVouchers(t record.Time) {
	open, talk := w.openAt(t)
	live := w.liveAt(t)
	running, sound, relays := make([][]int, len(live)), make([][]int, len(live)), make([][]int, len(live))
	for i, r := range live {
		running[i], sound[i] = w.headcount(w.seated[r], t)
		_, relays[i] = w.headcount(w.named(r.vouchers), t)
	}
	routed := open.reach(func(int) bool { return true })
	relayed := talk.reach(func(via int) bool { return !slices.ContainsFunc(relays, func(n []int) bool { return n[via] == 0 }) })
	for a := range w.groups {
		for b := range w.groups {
			w.stranded[a][b].set(t, !relayed.has(a, b))
		}
		cutOff, doubtful := true, false
		for i, r := range live {
			var near, far int
			for b := range w.groups {
				if talk.has(a, b) {
					near += sound[i][b]
				}
				if routed.has(a, b) && routed.has(b, a) {
					far += running[i][b]
				}
			}
			cutOff, doubtful = cutOff && far < r.q(), doubtful || near < r.q()
		}
		w.cutOff[a].set(t, cutOff)
		w.doubtful[a].set(t, doubtful)
	}
}

// headcount returns how many of some vouchers in each group were running, and how many of those were sound.
func (w *world) headcount(vouchers []*device, t record.Time) (running, sound []int) {
	running, sound = make([]int, len(w.groups)), make([]int, len(w.groups))
	for _, d := range vouchers {
		if !d.down.hold(t) && !d.paused.hold(t) {
			if running[d.group]++; !d.rogue.hold(t) && !d.diskFull.hold(t) && d.honest(t) && t < d.leaving {
				sound[d.group]++
			}
		}
	}
	return running, sound
}

// links holds, for each group, a bit for each that it is linked to. Each machine is a group, so there may be hundreds.
type links [][]uint64

func (l links) has(a, b int) bool { return l[a][b/64]>>(b%64)&1 == 1 }
func (l links) cut(a, b int)      { l[a][b/64] &^= 1 << (b % 64) }

// openAt returns which groups' packets reached which, and which groups that held for both ways.
func (w *world) openAt(t record.Time) (open, talk links) {
	all := slices.Repeat([]uint64{math.MaxUint64}, len(w.groups)/64+1)
	for range w.groups {
		open, talk = append(open, slices.Clone(all)), append(talk, slices.Clone(all))
	}
	for a, row := range w.severed {
		for b, cuts := range row {
			if len(cuts) > 0 && cuts.hold(t) {
				open.cut(a, b)
				talk.cut(a, b)
				talk.cut(b, a)
			}
		}
	}
	return open, talk
}

// reach says which groups are linked, directly or by way of those that pass things on.
func (l links) reach(passesOn func(int) bool) (reached links) {
	for _, row := range l {
		reached = append(reached, slices.Clone(row))
	}
	for via, onward := range reached {
		if !passesOn(via) {
			continue
		}
		for a, row := range reached {
			if reached.has(a, via) {
				for i, bits := range onward {
					row[i] |= bits
				}
			}
		}
	}
	return reached
}
