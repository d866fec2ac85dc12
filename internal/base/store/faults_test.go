package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"go.etcd.io/bbolt"
)

// A lossyDisk keeps its own copy of the meta pages, which a write reaches only
// if the sync that follows it succeeds.
type lossyDisk struct {
	file
	metas, dirty []byte
	failing      bool
}

func (d *lossyDisk) WriteAt(data []byte, offset int64) (int, error) {
	d.dirty = bytes.Clone(d.metas)
	copy(d.dirty[offset:], data)
	return d.file.WriteAt(data, offset)
}

func (d *lossyDisk) Sync() error {
	if d.failing {
		return syscall.EIO
	}
	d.metas = d.dirty
	return nil
}

// The power is cut after each transaction's pages are written, and before its meta page is.
func TestPowerCutAfterFailedSyncs(t *testing.T) {
	name := filepath.Join(t.TempDir(), DatabaseFile)
	db, err := openDB(name)
	check(t, err)
	saved := bytes.Repeat([]byte("saved"), 100)
	db.Write(Batch{"entry": saved}, 1)
	_, err = db.commit()
	check(t, err)

	image := func() []byte {
		data, err := os.ReadFile(name)
		check(t, err)
		return data
	}
	disk := &lossyDisk{file: db.file, metas: image()[:2*db.pageSize]}
	db.file, db.update = disk, func(change func(*bbolt.Tx) error) error {
		check(t, db.bolt.Update(change))
		cut := filepath.Join(t.TempDir(), DatabaseFile)
		check(t, os.WriteFile(cut, append(bytes.Clone(disk.metas), image()[len(disk.metas):]...), 0o600))
		after, err := openDB(cut)
		check(t, err)
		got, err := after.Get("entry")
		if check(t, after.Close()); err != nil || !bytes.Equal(got, saved) {
			t.Fatalf("the power cut left %.20q of a saved record: %v", got, err)
		}
		disk.dirty = image()[:len(disk.metas)]
		return disk.Sync()
	}
	for i := range 12 {
		disk.failing = i%4 != 3
		db.Write(Batch{fmt.Sprint("later/", i): bytes.Repeat([]byte{1}, 3000*i)}, uint64(2+i))
		if _, err := db.commit(); disk.failing != (err != nil) {
			t.Fatalf("commit %d gave %v", i, err)
		}
	}
	if pairs, err := scan(db, "later/"); err != nil || len(pairs) != 12 {
		t.Errorf("%d of 12 records are left: %v", len(pairs), err)
	}
	check(t, db.Close())
}

// A command and a daemon may both find the database missing.
func TestRacingCreatorsShareOneFile(t *testing.T) {
	for range 10 {
		name := filepath.Join(t.TempDir(), DatabaseFile)
		var racers sync.WaitGroup
		for i := range 3 {
			racers.Go(func() {
				db, err := Open(name, 1<<40, func(uint64, error) {})
				if err == nil {
					db.Write(Batch{fmt.Sprint(i): {1}}, 1)
					err = db.Close()
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		racers.Wait()
		db, err := openDB(name)
		check(t, err)
		if pairs, err := scan(db, ""); err != nil || len(pairs) != 3 {
			t.Errorf("%d of 3 saved records are left: %v", len(pairs), err)
		}
		check(t, db.Close())
	}
}
