package roster_test

import (
	"bytes"
	"slices"
	"testing"
	"unsafe"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// checkMetered finds the longest list of empty values that the decoder takes, if each counts as a size.
func checkMetered[T any](t *testing.T, size int) {
	t.Helper()
	list := func(n int) []byte { return slices.Concat(wire.ArrayHead(n), bytes.Repeat(wire.MapHead(0), n)) }
	most := (16<<20 + 16*len(wire.ArrayHead(16<<20/size))) / (size - 16)
	if wire.Measure[[]T](list(most)) != nil || wire.Measure[[]T](list(most+1)) == nil {
		t.Errorf("a %T no longer counts as %d bytes: tag its new fields meter:\"-\"", *new(T), size)
	}
}

// The sizes are those of release 66a9f5b0. With any other, two releases would differ over which entries they can read.
func TestANewFieldMakesNoEntryUnreadable(t *testing.T) {
	if unsafe.Sizeof(0) != 8 {
		t.Skip("the sizes are those of 64-bit machines")
	}
	checkMetered[roster.Change](t, 600)
	checkMetered[roster.Note](t, 624)
	checkMetered[roster.Member](t, 288)
	checkMetered[roster.Rule](t, 280)
	checkMetered[roster.Delegation](t, 168)
	checkMetered[roster.MemberEdit](t, 232)
	checkMetered[roster.NetworkEdit](t, 136)
}
