package adminkey

import (
	"os"
	"path/filepath"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer/safety"
)

// This shows a limit. A snapshot brings back the very file that is the stamp, as moving it aside and back does.
func TestLimitARecordFromASnapshotPassesForTheOriginal(t *testing.T) {
	k, path := newKey(t)
	stamps, _ := filepath.Glob(RecordPath(path) + ".stamp-*")
	if store.Born(stamps[0]).IsZero() {
		t.Skip("without times of birth, a file that is moved may count as another")
	}
	snapshot, err := os.ReadFile(RecordPath(path))
	must(t, err)
	aside := filepath.Join(filepath.Dir(path), "aside")
	must(t, os.Rename(stamps[0], aside))
	must(t, k.Update(wire.Hash{1}, func(r *safety.Record) error { r.Seen.Step++; return nil }))
	must(t, store.DropStamps(RecordPath(path)))
	must(t, os.Rename(aside, stamps[0]))
	must(t, os.WriteFile(RecordPath(path), snapshot, 0o600))
	must(t, k.Update(wire.Hash{1}, func(r *safety.Record) error {
		if k.Copied() || r.Seen.Step > 0 {
			t.Error("the bug is gone: the key would not sign that slot again")
		}
		return nil
	}))
}
