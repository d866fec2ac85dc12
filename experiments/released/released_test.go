// Package released runs internal/path and internal/gossip as they were released, with their
// goroutines, QUIC and TLS, through the simulator's networks, faults and oracle. They use the
// clock of testing/synctest, so a seed repeats the faults but not every packet.
//
//	go test ./experiments/released -v -timeout 0 -seeds 0:300
package released

import (
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/sim/reach"
)

var (
	seeds = flag.String("seeds", "0:0", "the range of seeds")
	size  = flag.String("size", "", "only organisations of this size")
	trace = flag.Bool("trace", false, "print each run's trace")
)

func TestSeeds(t *testing.T) {
	var first, end uint64
	if _, err := fmt.Sscanf(*seeds, "%d:%d", &first, &end); err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	var total reach.Summary
	t.Cleanup(func() { t.Log(total) })
	for seed := first; seed < end; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(*testing.T) {
				b := &bubble{}
				o := reach.Options{Size: reach.Size(*size), Design: reach.Design{
					Start: b.start,
					// The release promises no more than this.
					Bound: func(reach.Case) time.Duration { return 30 * time.Second },
				}}
				if *trace {
					o.Trace = os.Stdout
				}
				r := reach.Run(seed, o)
				b.close()
				mu.Lock()
				defer mu.Unlock()
				if total.Merge(r.Summary()); r.Miss != "" {
					fmt.Println(r)
				}
			})
		})
	}
}
