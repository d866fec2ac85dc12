package store

import (
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADatabaseOnAReadOnlyDiskIsACopy(t *testing.T) {
	dir := stamped(t)
	name := filepath.Join(dir, DatabaseFile)
	if err := unix.Mount(dir, dir, "", unix.MS_BIND, ""); err != nil {
		t.Skipf("nothing can be mounted: %v", err)
	}
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	remount := func(flags uintptr) { check(t, unix.Mount("", dir, "", unix.MS_REMOUNT|unix.MS_BIND|flags, "")) }
	wantLocked := func() {
		t.Helper()
		if _, err := openDB(name); !errors.Is(err, ErrBusy) {
			t.Errorf("a second opening gave %v", err)
		}
	}

	remount(unix.MS_RDONLY)
	attempts := make(chan error, 1000)
	db, err := Open(name, 0, func(_ uint64, err error) { attempts <- err })
	check(t, err)
	if origin, err := db.Origin(); origin != Copy || err != nil {
		t.Errorf("its origin is %d (%v)", origin, err)
	}
	wantLocked()
	db.Write(Batch{"key": []byte("value")}, 1)
	if db.Sync(); !Worn(<-attempts) {
		t.Error("a commit did not fail for the disk")
	}

	remount(0)
	for err := range attempts {
		if !Worn(err) {
			check(t, err)
			break
		}
	}
	wantLocked()
	check(t, db.Close())
	db, err = openDB(name)
	check(t, err)
	if value, _ := db.Get("key"); string(value) != "value" {
		t.Errorf("the mended disk holds %q", value)
	}
	check(t, db.Close())
}
