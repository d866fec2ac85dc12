package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/bbolt"
)

func TestACommitThatHangsIsNamedAndHoldsUpNoClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, err := openDB(filepath.Join(t.TempDir(), DatabaseFile))
		check(t, err)
		mended := make(chan struct{})
		db.update = func(change func(*bbolt.Tx) error) error {
			<-mended
			return db.bolt.Update(change)
		}
		db.Keep(Batch{"entry": make([]byte, 4<<20)})
		time.Sleep(HungAfter + time.Second)
		if err := db.Hung(); err != nil {
			t.Errorf("a large write was given no longer than a small one: %v", err)
		}
		if err := db.Close(); !errors.Is(err, ErrHung) || !errors.Is(db.Hung(), ErrHung) {
			t.Errorf("closing gave %v", err)
		}
		close(mended)
		check(t, errors.Join(<-db.done, db.Hung()))
	})
}

// A commit that does not fit the map holds no snapshot, so reads would wait for it.
func TestALargeDatabaseFitsItsMap(t *testing.T) {
	if mapBytes("") < 8<<30 {
		t.Skip("the map is small here")
	}
	const size = 3 << 30
	name := filepath.Join(t.TempDir(), DatabaseFile)
	check(t, errors.Join(create(name), os.Truncate(name, size))) // the hole takes no room
	db, err := openDB(name)
	check(t, err)
	if !db.fitsMap(size, Batch{"entry": make([]byte, 1<<20)}) {
		t.Errorf("it has a map of %d GiB", db.mapped>>30)
	}
	check(t, db.Close())
}
