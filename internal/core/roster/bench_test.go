package roster_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// BenchmarkRoster times what a start and one entry cost at 9,800 members.
func BenchmarkRoster(b *testing.B) { chaintest.InBothFormats(b, benchRoster) }

func benchRoster(b *testing.B, format uint64) {
	r := chaintest.Region(format, 140, 9_800).Head.Roster
	parts := r.AllParts()
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			a := roster.Assemble(r.Root(), r.Manifest(), nil)
			if err := a.Add(parts...); err != nil {
				b.Fatal(err)
			}
			if _, err := a.Roster(); err != nil {
				b.Fatal(err)
			}
		}
	})
	for name, change := range map[string]roster.Change{
		"add":    {Add: []roster.Member{member("new", "clinic-1")}},
		"remove": {Remove: []wire.Key{chaintest.Key(1, "clinic-1-device-1").Public()}},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_ = slices.Collect(apply(b, r, change).PartsSince(r)) // as the ledger stores it
			}
		})
	}
	b.Run("removed", func(b *testing.B) { // as a hub asks about each of its callers
		callers := slices.Collect(r.Keys())
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(callers), reflect.Swapper(callers))
		callers = callers[:2000]
		for _, key := range callers {
			r.Member(key)
		}
		for i := 0; b.Loop(); i++ {
			r.Removed(callers[i%len(callers)])
		}
	})
	b.Run("anchors", func(b *testing.B) {
		self := key("clinic-1-device-1")
		for b.Loop() {
			r.Anchors(self)
		}
	})
}

// BenchmarkAHubsLookUps asks after a third of 100,000 members at random, as a wide hub does for its packets.
func BenchmarkAHubsLookUps(b *testing.B) {
	v := &view.View{Roster: chaintest.Region(roster.MaxFormat, 1400, 100_000).Head.Roster}
	keys := slices.Collect(v.Roster.Keys())
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(keys), reflect.Swapper(keys))
	for _, count := range []int{10, 200, 33_000} {
		b.Run(strconv.Itoa(count), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if key := keys[i%count]; v.IsBarred(key) || !v.Known(key) {
					b.Fatal("a member is missing")
				}
			}
		})
	}
}
