package enrol

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/proof/mangle"
)

var faultyFor = flag.Duration("faulty", 0, "how `long` TestAFaultyHub goes on with further seeds")

// During a roll-out, one hub sends everyone altered copies of what the others say. The roll-out must still pass its checks.
func TestAFaultyHub(t *testing.T) {
	finds := &mangle.Finds{T: t}
	finds.Run(0, 2, *faultyFor, func(seed uint64) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, m := newRollOut(t, 3*seed+1), mangle.New(seed) // the first hub lies
				r.locked(func() {
					r.overhear = func(to *machine, body []byte) {
						m.Learn("", body)
						for _, target := range []*machine{to, r.hubs[1+m.Rand.IntN(3)]} {
							finds.Sent.Add(1)
							altered := m.Alter("", slices.Clone(body))
							time.AfterFunc(5*time.Millisecond, func() { target.deliver(r.hubs[0].key, altered) })
						}
					}
				})
				r.play()
			})
		})
	})
}
