package safety

import (
	"go/build"
	"slices"
	"testing"
)

// An auditor who reads this package must have read all that decides on a signature.
func TestImportsNeitherThePlannerNorTheOutsideWorld(t *testing.T) {
	allowed := []string{
		"cmp", "errors", "fmt", "iter", "maps", "math", "slices", "strings", "sync",
		"qmesh/internal/core/chain", "qmesh/internal/base/lists", "qmesh/internal/core/removal", "qmesh/internal/core/roster", "qmesh/internal/core/secret", "qmesh/internal/base/wire",
	}
	p, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range p.Imports {
		if !slices.Contains(allowed, path) {
			t.Errorf("imports %s", path)
		}
	}
}
