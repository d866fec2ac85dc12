package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestASaverTriesAgainUntilTheDiskTakesTheData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		var state, saved atomic.Int64
		s := NewSaver(func() error {
			if full.Load() {
				return syscall.ENOSPC
			}
			saved.Store(state.Load())
			return nil
		})
		for _, mended := range []func() error{func() error { return s.Flush(time.Minute) }, s.Close} {
			full.Store(true)
			state.Add(1)
			s.Save()
			if err := s.Flush(time.Minute); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("a full disk gave %v", err)
			}
			full.Store(false)
			if err := mended(); err != nil || saved.Load() != state.Load() {
				t.Errorf("with room again it has saved %d of %d: %v", saved.Load(), state.Load(), err)
			}
		}
	})
}

func TestAClosedSaverGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSaver(func() error { return syscall.EROFS })
		s.Save()
		if err := s.Close(); !errors.Is(err, syscall.EROFS) {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestAnUnreadableFileIsNotAnAbsentOne(t *testing.T) {
	dir := t.TempDir()
	if data, err := ReadFile(filepath.Join(dir, "absent")); data != nil || err != nil {
		t.Errorf("an absent file gave %q, %v", data, err)
	}
	if _, err := ReadFile(dir); err == nil {
		t.Error("a directory reads as a file")
	}
}

func TestOneFailedReadLosesNoFile(t *testing.T) {
	name := filepath.Join(t.TempDir(), "file")
	synctest.Test(t, func(t *testing.T) {
		if err := os.Mkdir(name, 0o700); err != nil { // which cannot be read
			t.Fatal(err)
		}
		time.AfterFunc(time.Millisecond, func() { _ = errors.Join(os.Remove(name), WriteFile(name, []byte("kept"))) })
		if data, err := ReadFile(name); string(data) != "kept" {
			t.Errorf("read %q: %v", data, err)
		}
	})
}
