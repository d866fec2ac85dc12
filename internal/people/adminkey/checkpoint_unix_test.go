//go:build unix

package adminkey

import (
	"os"
	"path/filepath"
	"testing"

	"qmesh/internal/base/wire"
)

func TestACopyOfTheLogThatCannotBeReadIsNotWrittenOver(t *testing.T) {
	k, log := &Key{path: filepath.Join(t.TempDir(), "key")}, wire.Hash{1}
	path := k.checkpointPath(log)
	if err := os.Symlink(path, path); err != nil { // which not even root can read
		t.Fatal(err)
	}
	err := k.KeepCheckpoint(log, 1, func() []byte { return []byte("older") })
	if _, gone := os.Readlink(path); err == nil || gone != nil {
		t.Errorf("it was replaced, or gave %v", err)
	}
}
