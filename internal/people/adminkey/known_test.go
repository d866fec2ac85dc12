package adminkey

import (
	"os"
	"path/filepath"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer/safety"
)

// This is expected to fail: it passes while the bug shows. Such a backup is, byte for byte, a record that has only been upgraded.
func TestKnownIssueABackupFromBeforeTheUpgradePassesForTheOriginal(t *testing.T) {
	_, path := newKey(t)
	backup, err := os.ReadFile(RecordPath(path))
	must(t, err)
	elsewhere := filepath.Join(t.TempDir(), filepath.Base(path))
	must(t, os.Rename(path, elsewhere))
	must(t, os.WriteFile(RecordPath(elsewhere), unstamped(t, backup), 0o600))
	k, err := Open(elsewhere, "", nil)
	must(t, err)
	if must(t, k.Update(wire.Hash{1}, func(*safety.Record) error { return nil })); k.Copied() {
		t.Error("the bug is gone: it is taken for a copy")
	}
}
