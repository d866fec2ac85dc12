package store

import (
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

type flakyReader struct {
	io.ReaderAt
	failing atomic.Bool
}

func (f *flakyReader) ReadAt(p []byte, at int64) (int, error) {
	if f.failing.Load() {
		return 0, syscall.EIO
	}
	return f.ReaderAt.ReadAt(p, at)
}

func TestAFailedReadStopsCommitsOnlyUntilItWorks(t *testing.T) {
	results := make(chan error, 100)
	db, err := Open(filepath.Join(t.TempDir(), DatabaseFile), 0, func(_ uint64, err error) { results <- err })
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	disk := &flakyReader{ReaderAt: db.journal.reader}
	db.journal.reader = disk
	db.Keep(Batch{"a": {1}})
	<-results //nolint:errcheck // only its end matters
	disk.failing.Store(true)
	if _, err := db.Get("a"); !errors.Is(err, syscall.EIO) || isDamage(err) {
		t.Errorf("the read gave %v", err)
	}
	if db.Keep(Batch{"b": {2}}); <-results == nil {
		t.Error("it saves to a file that would not open again")
	}
	disk.failing.Store(false)
	for deadline := time.Now().Add(5 * time.Second); <-results != nil; {
		if time.Now().After(deadline) {
			t.Fatal("it saves nothing on a sound disk")
		}
	}
}

func TestAStackNeedsNoDiskForAFewRecords(t *testing.T) {
	s := Stack{Dir: filepath.Join(t.TempDir(), "missing")}
	defer s.Close()
	if err := errors.Join(s.Push([]byte("a")), s.Push([]byte("b")), s.Push([]byte("c"))); err != nil {
		t.Fatal(err)
	}
	got, err := s.Pop()
	err = errors.Join(err, s.Drain(func(record []byte) error { got = append(got, record...); return nil }))
	if err != nil || string(got) != "cab" {
		t.Errorf("it gave %q, %v", got, err)
	}
}
