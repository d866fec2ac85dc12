// Command collect compares two ways for 140 vouchers to gather a quorum, in
// virtual time: everyone to everyone, which the product uses, and rotating
// collectors, which it does not. journal/collecting-votes.md has the outcome.
//
//	go run ./experiments/collect
package main

import (
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"
)

const runs = 40

// A design starts its work on a network, and calls done for each honest voucher that finishes.
type design struct {
	name  string
	start func(n *network, done func(voucher int))
	// alone is true if only voucher 0 needs an outcome.
	alone bool
}

var designs = []design{
	{name: "seal: all to all", start: allToAll},
	{name: "seal: 1 collector", start: collectors{width: 1, phases: 2}.start},
	{name: "seal: 3 collectors", start: collectors{width: 3, phases: 2}.start},
	{name: "seal: 1 collector, tree", start: collectors{width: 1, phases: 2, fanOut: 6}.start},
	{name: "confirm all: all to all", start: askers(vouchers)},
	{name: "confirm all: 1 collector", start: collectors{width: 1, phases: 2, confirm: true}.start},
	{name: "confirm one: all to all", start: askers(1), alone: true},
}

func main() {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(out, "uplink\tfaults\tdesign\tmedian\tworst\tmean kB\tbusiest kB")
	for _, c := range []conditions{{mbit: 100}, {mbit: 100, dead: 14, liars: 6}, {mbit: 1}, {mbit: 1, dead: 14, liars: 6}} {
		for _, d := range designs {
			_, _ = fmt.Fprintf(out, "%d Mbit/s\t%d dead, %d lying\t%s\t%s\n", c.mbit, c.dead, c.liars, d.name, measure(c, d))
		}
	}
	if err := out.Flush(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// measure times the last honest voucher, and counts IP bytes in both directions.
func measure(c conditions, d design) string {
	var times []time.Duration
	var total, busiest int
	for seed := range uint64(runs) {
		n := newNetwork(c, seed)
		waiting := map[int]bool{}
		for v := range vouchers {
			if n.honest(v) && (v == 0 || !d.alone) {
				waiting[v] = true
			}
		}
		d.start(n, func(v int) { delete(waiting, v) })
		start := n.Now
		n.bytes = [vouchers]int{}
		n.Until(10*time.Minute, func() bool { return len(waiting) == 0 })
		times = append(times, (n.Now - start).Round(time.Millisecond))
		n.Run(time.Minute)
		for _, b := range n.bytes {
			total += b
		}
		busiest += slices.Max(n.bytes[:])
	}
	slices.Sort(times)
	return fmt.Sprintf("%v\t%v\t%.1f\t%d", times[runs/2], times[runs-1], float64(total)/runs/vouchers/1000, busiest/runs/1000)
}
