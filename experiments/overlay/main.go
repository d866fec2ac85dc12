// Command overlay runs the shipped overlay and two rivals through the same simulated faults, over the
// shipped routes, and counts their control traffic. journal/reaching-the-last-device.md has the results.
//
//	go run ./experiments/overlay -seeds 300 -size small
//	go run ./experiments/overlay -traffic 5m
package main

import (
	"flag"
	"fmt"
	"time"

	"qmesh/internal/overlay"
	"qmesh/internal/sim/reach"
)

func main() {
	seeds := flag.Uint64("seeds", 0, "how many seeds of faults to run")
	size := flag.String("size", "small", "tiny, small, medium, wide or co-op")
	traffic := flag.Duration("traffic", 0, "how long to count control traffic")
	threads := flag.Int("threads", 4, "")
	flag.Parse()

	for _, d := range []struct {
		name    string
		newCore func(overlay.Config, time.Duration) reach.Core
	}{
		{"links and checks", func(c overlay.Config, now time.Duration) reach.Core { return overlay.New(c, now) }},
		{"push to the exposed", newPusher},
		{"poll only", newPoller},
	} {
		fmt.Printf("== %s\n", d.name)
		// All three are held to the promise alone.
		design := reach.Design{Start: reach.Over(d.newCore), Bound: func(reach.Case) time.Duration { return overlay.Promise }}
		if *seeds > 0 {
			fmt.Println(reach.Batch(0, *seeds, *threads, reach.Options{Design: design, Size: reach.Size(*size)}, func(reach.Result) {}))
		}
		for _, busy := range []bool{false, true} {
			if *traffic > 0 {
				fmt.Printf("busy: %v\n%v", busy, reach.Measure(1, reach.Options{Design: design}, reach.Load{Reachable: 0.1, Busy: busy, For: *traffic}))
			}
		}
	}
}
