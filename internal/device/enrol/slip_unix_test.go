//go:build unix

package enrol

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"qmesh/internal/base/wire"
)

func TestASlipBelongsToTheDaemonsUser(t *testing.T) {
	const user = 65534
	dir := t.TempDir()
	if os.Chown(dir, user, user) != nil {
		t.Skip("this needs root")
	}
	if err := newSlip(NewCode(wire.Hash{1})).Save(dir); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(filepath.Join(dir, slipFile)); err != nil || info.Sys().(*syscall.Stat_t).Uid != user {
		t.Errorf("the daemon cannot read it: %v", err)
	}
}
