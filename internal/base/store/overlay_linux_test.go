package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADatabaseUnderAnOverlayThatLostItsUpperLayerIsACopy(t *testing.T) {
	card, merged := t.TempDir(), t.TempDir()
	run := func(dir string) Origin {
		db, err := openDB(filepath.Join(dir, DatabaseFile))
		check(t, err)
		origin, err := db.Origin()
		check(t, err)
		db.Restamp()
		check(t, db.Close())
		return origin
	}
	var chmod bool // as a boot script may, which brings the file into the upper layer
	boot := func(upper string) Origin {
		for _, dir := range []string{"up", "work"} {
			check(t, os.MkdirAll(filepath.Join(upper, dir), 0o700))
		}
		if err := unix.Mount("overlay", merged, "overlay", 0, fmt.Sprintf("lowerdir=%s,upperdir=%s/up,workdir=%[2]s/work", card, upper)); err != nil {
			t.Skipf("no overlay can be mounted: %v", err)
		}
		defer func() { check(t, unix.Unmount(merged, unix.MNT_DETACH)) }()
		if chmod {
			check(t, os.Chmod(filepath.Join(merged, DatabaseFile), 0o600))
		}
		return run(merged)
	}
	memory := func() string {
		dir := t.TempDir()
		if err := unix.Mount("none", dir, "tmpfs", 0, ""); err != nil {
			t.Skipf("nothing can be mounted: %v", err)
		}
		t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
		return dir
	}
	run(card)
	upper := memory()
	if boot(upper); boot(upper) != Original {
		t.Error("an overlay that kept its upper layer counts as a copy")
	}
	for _, chmod = range []bool{false, true} {
		if boot(memory()) != Copy {
			t.Errorf("with chmod %t, the state that the card held before passes for the newest", chmod)
		}
	}
}
