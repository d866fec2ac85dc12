package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestReleaseUnmapsPagesAndLosesNothing(t *testing.T) {
	name, value := filepath.Join(t.TempDir(), DatabaseFile), bytes.Repeat([]byte("log"), 1<<20)
	db, err := openDB(name)
	check(t, err)
	db.Write(Batch{"key": value}, 1)
	check(t, db.Close())
	db, err = openDB(name)
	check(t, err)
	defer db.Close()
	mappedKiB := func() (n int) {
		maps, err := os.ReadFile("/proc/self/smaps")
		check(t, err)
		_, rest, _ := bytes.Cut(maps, []byte(name))
		_, rest, _ = bytes.Cut(rest, []byte("\nRss:"))
		_, err = fmt.Sscan(string(rest), &n)
		check(t, err)
		return n
	}
	for range 2 {
		if got, err := db.Get("key"); err != nil || !bytes.Equal(got, value) {
			t.Fatalf("read %d bytes: %v", len(got), err)
		}
		before := mappedKiB()
		check(t, db.Release())
		if after := mappedKiB(); before < len(value)>>10 || after > 0 {
			t.Errorf("%d KiB were mapped, and %d still are", before, after)
		}
	}
}
