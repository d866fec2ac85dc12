package audit

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/wire"
)

// deferredChecks gathers signatures, and verifies them beside other work. Unlike wire.CheckAside it never holds its callers up, and any number may call.
type deferredChecks struct {
	mu      sync.Mutex
	batches [][]wire.Claim
	verdict chan bool
}

// take is a wire.Scheme that says yes. Nothing may call it after start.
func (d *deferredChecks) take(claims []wire.Claim) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.batches = append(d.batches, slices.Clone(claims))
	return true
}

func (d *deferredChecks) start() {
	d.verdict = make(chan bool, 1)
	go func() {
		var workers errgroup.Group
		workers.SetLimit(max(runtime.GOMAXPROCS(0)-1, 2))
		for _, claims := range d.batches {
			workers.Go(func() error {
				if !(wire.Scope{}).Verify(claims...) {
					return wire.ErrForged
				}
				return nil
			})
		}
		d.verdict <- workers.Wait() == nil
	}()
}

// passed waits for the checks. It is false if they were never started.
func (d *deferredChecks) passed() bool { return d.verdict != nil && <-d.verdict }
