package reach

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"qmesh/internal/core/roster"
)

// A Load is a steady state whose control traffic is to be counted.
type Load struct {
	// Reachable, Dead and Walled are shares: of gateways that advertise an address, of
	// gateways that have stopped, and of the other sites that have no UDP.
	Reachable, Dead, Walled float64
	// Busy has every device exchange tunnel packets with a neighbour.
	Busy bool
	// For is how long to count, after as long again to settle.
	For time.Duration
}

// Usage holds the control traffic of one class of uplinks, in IP bytes a day and both directions.
type Usage struct {
	Class       string
	Uplinks     int
	Mean, Worst float64
	// Purposes divides the mean.
	Purposes map[string]float64
}

// Usages has one for reachable sites, for sites behind NAT, for those with no UDP, and for lone laptops.
type Usages []Usage

// Measure counts the control traffic on each uplink of 140 sites, or 14 crowded ones, and 14 lone laptops.
func Measure(seed uint64, o Options, load Load) Usages {
	w := newWorld(seed, o)
	s := shape{sites: 140, fewest: 4, most: 7, reachable: max(4, int(140*load.Reachable)), on443: 4, lone: 14, walled: load.Walled}
	if o.Size == Crowded {
		s.sites, s.fewest, s.most, s.reachable = 14, 28, 112, max(4, int(14*load.Reachable))
	}
	s.lease = cmp.Or(o.Lease, roster.DefaultLease)
	w.layOut(s)
	for _, at := range w.sites {
		for i := 0; load.Busy && i < len(at.seats); i++ {
			at.seats[i].peer = at.seats[(i+1)%len(at.seats)]
		}
	}
	w.boot(false)
	// Spread evenly, so that the share holds among the reachable too.
	for i := 1; i < s.sites; i++ {
		if int(float64(i+1)*load.Dead) > int(float64(i)*load.Dead) {
			w.sites[i].seats[0].Host.Stop()
		}
	}
	w.net.Run(warmUp + load.For)
	w.markMeters()
	w.net.Run(warmUp + 2*load.For)
	return w.classify(float64(24*time.Hour) / float64(load.For))
}

// classify scales the counts since the mark.
func (w *world) classify(scale float64) (all Usages) {
	for _, class := range []struct {
		name string
		fits func(*site) bool
	}{
		{"reachable site", (*site).reachable},
		{"site behind NAT", func(s *site) bool { return s.seats[0].Voucher && !s.reachable() && !s.Uplink().NoUDP }},
		{"site with no UDP", func(s *site) bool { return s.Uplink().NoUDP }},
		{"lone laptop", func(s *site) bool { return !s.seats[0].Voucher }},
	} {
		sites := slices.DeleteFunc(slices.Clone(w.sites), func(s *site) bool { return !class.fits(s) })
		u := Usage{Class: class.name, Uplinks: len(sites), Purposes: map[string]float64{}}
		for _, s := range sites {
			m := w.meter(s.Site)
			carried := m.total.since(m.mark)
			total := carried.control() * scale
			for p := range purposes {
				if p != Tunnels && carried[p] > 0 {
					u.Purposes[p.String()] += carried[p] * scale / float64(len(sites))
				}
			}
			u.Mean, u.Worst = u.Mean+total/float64(len(sites)), max(u.Worst, total)
		}
		if len(sites) > 0 {
			all = append(all, u)
		}
	}
	return all
}

func (all Usages) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MB a day\tuplinks\tmean\tworst\tthe mean's parts")
	for _, u := range all {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t", u.Class, u.Uplinks, u.Mean/1e6, u.Worst/1e6)
		for _, purpose := range slices.SortedFunc(maps.Keys(u.Purposes), func(a, b string) int { return cmp.Compare(u.Purposes[b], u.Purposes[a]) }) {
			fmt.Fprintf(table, "%s %.1f; ", purpose, u.Purposes[purpose]/1e6)
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // a strings.Builder never fails
	return text.String()
}
