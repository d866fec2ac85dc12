package roster_test

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// BenchmarkRoster times what a start and one entry cost at 9,800 members.
func BenchmarkRoster(b *testing.B) {
	r := chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(140, 70)}).Head.Roster
	var parts []roster.Part
	for i := range roster.Parts {
		parts = append(parts, roster.Part{Index: i, Data: r.Part(i)})
	}
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			a := roster.Assemble(r.Manifest(), nil)
			if _, err := a.Add(parts...); err != nil {
				b.Fatal(err)
			}
			if _, err := a.Roster(); err != nil {
				b.Fatal(err)
			}
		}
	})
	for name, change := range map[string]roster.Change{
		"add":    {Add: []roster.Member{member("new", "clinic-1")}},
		"remove": {Remove: []wire.Key{key("clinic-1-device-1")}},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				next := apply(b, r, change)
				for i, hash := range next.Manifest() { // as the ledger stores it
					if hash != r.Manifest()[i] {
						next.Part(i)
					}
				}
			}
		})
	}
	b.Run("anchors", func(b *testing.B) {
		self := key("clinic-1-device-1")
		for b.Loop() {
			r.Anchors(self)
		}
	})
}
