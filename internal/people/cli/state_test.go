package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestADeviceLeavesTheRoamingProfile(t *testing.T) {
	profile := t.TempDir()
	roaming, local := filepath.Join(profile, "Roaming", "qmesh", "state"), filepath.Join(profile, "Local", "qmesh", "state")
	if got := stopRoaming(roaming, local); got != local {
		t.Errorf("a new device goes in %s", got)
	}
	if err := os.MkdirAll(filepath.Join(roaming, "identity"), 0o700); err != nil {
		t.Fatal(err)
	}
	if got := stopRoaming(roaming, local); got != local || exists(roaming) || !exists(filepath.Join(local, "identity")) {
		t.Errorf("an old device is in %s, and was not moved whole", got)
	}
}
