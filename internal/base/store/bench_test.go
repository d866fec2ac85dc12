package store

import (
	"fmt"
	"path/filepath"
	"runtime"
	"testing"
)

// region fills a database as a roster of 100,000 members does.
func region(b testing.TB) (name string, db *DB) {
	name = filepath.Join(b.TempDir(), DatabaseFile)
	db, err := openDB(name)
	if err != nil {
		b.Fatal(err)
	}
	for i := range 8000 {
		db.Write(Batch{fmt.Sprint("cp", i): make([]byte, 1750)}, 0)
	}
	if _, err := db.commit(); err != nil {
		b.Fatal(err)
	}
	return name, db
}

// Each byte that a start allocates is a page fault, and raises the daemon's peak.
func TestAScanAllocatesItsValuesOnlyOnce(t *testing.T) {
	_, db := region(t)
	defer db.Close()
	var before, after runtime.MemStats
	var size uint64
	runtime.ReadMemStats(&before)
	for pair, err := range db.Scan("cp") {
		if size += uint64(len(pair.Value)); err != nil {
			t.Fatal(err)
		}
	}
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; size == 0 || took > size*3/2 {
		t.Errorf("a scan of %d bytes allocated %d", size, took)
	}
}

// BenchmarkCommit saves what an entry does: a head, the entry, and 25 of the roster's parts. Snapshots are included.
func BenchmarkCommit(b *testing.B) {
	_, db := region(b)
	defer db.Close()
	for i := 0; b.Loop(); i++ {
		batch := Batch{"ch": make([]byte, 1500), fmt.Sprint("cr", i): make([]byte, 1500)}
		for part := range 25 {
			batch[fmt.Sprint("cp", (i*7919+part*317)%8000)] = make([]byte, 350)
		}
		db.Write(batch, 0)
		if _, err := db.commit(); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkGet(b *testing.B) {
	_, db := region(b)
	defer db.Close()
	for i := 0; b.Loop(); i++ {
		if value, err := db.Get(fmt.Sprint("cp", i*7919%8000)); value == nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkOpen(b *testing.B) {
	name, db := region(b)
	for err := db.Close(); b.Loop(); err = db.Close() {
		if err == nil {
			db, err = openDB(name)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
