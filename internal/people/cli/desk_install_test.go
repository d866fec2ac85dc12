package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// Each restart of a unit starts what it wants, and a desk restarts every few seconds while the daemon is stopped.
func TestNoUnitStartsADaemonThatWasStopped(t *testing.T) {
	units, err := filepath.Glob("../../../packaging/deb/*.service")
	if err != nil || len(units) == 0 {
		t.Fatalf("no units: %v", err)
	}
	starts := regexp.MustCompile(`(?m)^(Wants|Requires|BindsTo|Upholds)=(.* )?qmesh\.service\b`)
	for _, name := range units {
		if unit, err := os.ReadFile(name); err != nil || starts.Match(unit) {
			t.Errorf("%s starts the daemon, or gave %v", name, err)
		}
	}
}
