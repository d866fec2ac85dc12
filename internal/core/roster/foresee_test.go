package roster_test

import (
	"testing"

	"qmesh/internal/core/roster"
)

func TestToolsRefuseExactlyWhatALogWouldMisapply(t *testing.T) {
	for _, format := range []uint64{4, roster.MergeFormat} {
		for name, c := range hardCases(t, format) {
			if after, err := c.r.Foresee(c.change); c.holds(after) != (err == nil) {
				t.Errorf("in format %d, %s holds: %v, and the tools say %v", format, name, c.holds(after), err)
			}
		}
	}
}
