package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// A second mount stands for a mount namespace that is slow to end.
func TestADiskWorksAfterAPowerLossThoughItsOldMountLingers(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	d, err := Mount(filepath.Join(dir, "image"), filepath.Join(dir, "disk"), 16<<20)
	if errors.Is(err, ErrUnavailable) {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = d.Unmount() })
	if err := syscall.Mount(d.dir, copied, "", syscall.MS_BIND, ""); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	err = d.PowerLoss(func() {
		time.AfterFunc(time.Second, func() { ended <- (&Disk{dir: copied}).Unmount() })
	})
	if err := errors.Join(err, os.WriteFile(filepath.Join(d.dir, "file"), nil, 0o600), <-ended); err != nil {
		t.Error(err)
	}
}
