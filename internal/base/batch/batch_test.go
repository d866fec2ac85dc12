package batch

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// serve runs a stream in simulated time, checks its order, and returns how many batches were ever worked on at once.
func serve(t *testing.T, read, work time.Duration) (most int32) {
	const batches = 500
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(maxWorkers))
	synctest.Test(t, func(t *testing.T) {
		var order Order
		var working atomic.Int32
		var written atomic.Int32
		var last [3]int
		dice, issued := rand.New(rand.NewPCG(1, 1)), 0
		Serve(func() Read {
			return func() (func(), bool) {
				if time.Sleep(read); issued == batches {
					return nil, false
				}
				n, ticket, takes := issued+1, order.Take(AllFlows), work/2+time.Duration(dice.Int64N(int64(work)))
				flows := Flows(1 + dice.IntN(7))
				issued, most = issued+1, max(most, working.Add(1))
				return func() {
					time.Sleep(takes)
					working.Add(-1)
					order.Finish(ticket, flows, func() {
						time.Sleep(takes / 3)
						for flow := range last {
							if flows>>flow&1 == 0 {
								continue
							}
							if n < last[flow] {
								t.Errorf("in flow %d, batch %d was written after %d", flow, n, last[flow])
							}
							last[flow] = n
						}
						written.Add(1)
					})
				}, true
			}
		})
		if written.Load() != batches {
			t.Errorf("%d of %d batches were written", written.Load(), batches)
		}
	})
	return most
}

func TestOnlyAHeavyStreamIsShared(t *testing.T) {
	if most := serve(t, time.Microsecond, 100*time.Microsecond); most < 2 || most > maxWorkers {
		t.Errorf("a heavy stream had %d workers", most)
	}
	if most := serve(t, time.Millisecond, 100*time.Microsecond); most != 1 {
		t.Errorf("a light stream had %d workers", most)
	}
}

func TestBatchesInFlightAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order Order
		var taken atomic.Int32
		inFlight := int32(perWorker * workers())
		first := order.Take(1)
		go func() {
			for range 2 * inFlight {
				order.Finish(order.Take(2), 2, func() { taken.Add(1) })
			}
		}()
		if synctest.Wait(); taken.Load() != inFlight-1 {
			t.Errorf("%d batches of another flow went ahead of one that is stuck", taken.Load())
		}
		order.Finish(first, 1, func() {})
		if synctest.Wait(); taken.Load() != 2*inFlight {
			t.Errorf("only %d batches followed", taken.Load())
		}
	})
}
