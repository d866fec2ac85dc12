package sightings

import (
	"runtime"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestAPageCostsOnlyItsOwnRows(t *testing.T) {
	allocatedFor := func(rows int) uint64 {
		b := Open(nil, 0)
		see := func(n int) { b.Saw(&roster.Member{Addr: ID(n).addr()}, start, "") }
		for n := range rows {
			see(2 + n)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		read := 0
		for q, more := (Request{}), true; more; {
			p, err := b.Page(wire.Scope{}, wire.KeyFromSeed([32]byte{1}), q)
			if err != nil {
				t.Fatal(err)
			}
			read, more, q.After = read+len(p.Rows), p.More, p.Rows[len(p.Rows)-1].ID
		}
		runtime.ReadMemStats(&after)
		if see(1); read != rows || b.after(0, 1)[0].ID != 1 {
			t.Errorf("read %d rows of %d, and then %v first", read, rows, b.after(0, 1))
		}
		return after.TotalAlloc - before.TotalAlloc
	}
	if small, large := allocatedFor(2000), allocatedFor(20_000); large > 20*small {
		t.Errorf("ten times the rows took %d bytes, against %d", large, small)
	}
}
