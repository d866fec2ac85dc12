package replica_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/replica"
	"qmesh/internal/proof/mangle"
)

var faultyFor = flag.Duration("faulty", 0, "how `long` TestAlteredPackedLists goes on with further seeds")

// While long lists are removed, a member sends each device altered copies of the packed, cut and abridged messages, just ahead of the real ones.
// Every device must bar those keys, and no other.
func TestAlteredPackedLists(t *testing.T) {
	finds := &mangle.Finds{T: t}
	finds.Run(0, 2, *faultyFor, func(seed uint64) {
		defer finds.Recover(seed)
		faults, m := mangle.New(seed), newMesh(t, 3, 401)
		hub, thief := m.start(gateway(1)), m.start(laptop(2, 1))
		all := []*device{hub, m.start(laptop(1, 1)), m.start(laptop(1, 2)), m.start(gateway(2)), m.start(gateway(3))}
		m.link(hub, all[1:]...)
		m.link(thief, all...)
		m.tamper = func(from, to *device, body []byte) []byte {
			if kind := kindOf(body); to != thief && (kind != kind.Unpacked() || kind == replica.KindUrgent || kind == replica.KindUnread) {
				faults.Learn("", body)
				for range 10 {
					finds.Sent.Add(1)
					_ = to.Receive(to.time(), thief.key, faults.Alter("", body)) // most are refused
				}
			}
			return body
		}
		left, _ := m.leavers(3, 401)
		for _, size := range []int{10, 40, 140, 140} {
			faults.Rand.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
			keys := lists.SortedSet(left[:size])
			left = left[size:]
			m.decide(all[faults.Rand.IntN(len(all))], keys)
			barred := every(func(d *device) bool { return d.atHead() && lists.Every(keys, d.view.IsBarred) }, all...)
			if !m.run(10*time.Second, barred) || slices.ContainsFunc(all, func(d *device) bool { return slices.ContainsFunc(left, d.view.IsBarred) }) {
				t.Errorf("seed %d: a removal of %d is late, or has barred another key", seed, size)
				return
			}
			m.run(time.Minute, nil) // so that the thief is heard again
		}
	})
}
