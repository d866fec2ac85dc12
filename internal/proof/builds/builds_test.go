package builds

import (
	"os/exec"
	"testing"
)

// This also leaves the programs in Go's cache, so that no test which goes by the clock runs beside their compiler.
func TestTheProgramsBuild(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles every release")
	}
	for name, releases := range map[string][]Release{"qmesh": {First, Second, Fourth, Sixth, Previous}, "qmesh-lab": {Sixth, Previous}} {
		for _, release := range releases {
			t.Run(name+" of "+release.Commit, func(t *testing.T) {
				t.Parallel()
				check(t, exec.CommandContext(t.Context(), release.Build(t, name), "--help").Run())
			})
		}
	}
}
