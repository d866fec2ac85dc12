//go:build unix

package adminkey

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer/safety"
)

// shorten cuts a patience short until the test ends, or it is restored.
func shorten(t *testing.T, patience *time.Duration) (restore func()) {
	was := *patience
	*patience, restore = 50*time.Millisecond, func() { *patience = was }
	t.Cleanup(restore)
	return restore
}

func TestAHeldLockIsGivenUpOnAndTheRoundIsUnrecorded(t *testing.T) {
	k, path := newKey(t)
	unlock, err := lock(path)
	must(t, err)
	restore, rounds := shorten(t, &lockPatience), 0
	step := func(r *safety.Record) error { rounds++; r.Seen.Step++; return nil }
	if err := k.Update(wire.Hash{1}, step); !errors.Is(err, ErrUnrecorded) || !errors.Is(err, ErrLocked) || rounds != 1 {
		t.Fatalf("it gave %v after %d rounds", err, rounds)
	}
	if _, err := k.Recover(wire.Hash{1}, step); !errors.Is(err, ErrLocked) || rounds != 1 {
		t.Fatalf("recovering gave %v after %d rounds", err, rounds)
	}
	restore()
	unlock()
	must(t, k.Update(wire.Hash{1}, step)) // so those that gave up have let the lock go
	if r, err := k.Record(wire.Hash{1}); err != nil || r.Seen.Step != 1 {
		t.Fatalf("the record was written without its lock: %+v, %v", r, err)
	}
}

// A pipe with no writer stands in for a disk that hangs.
func TestAKeyOrARecordThatCannotBeReadIsGivenUpOn(t *testing.T) {
	k, path := newKey(t)
	shorten(t, &readPatience)
	for _, name := range []string{RecordPath(path), path} {
		must(t, errors.Join(os.Remove(name), syscall.Mkfifo(name, 0o600)))
		if _, err := Open(path, "", nil); !errors.Is(err, store.ErrHung) {
			t.Errorf("with %s hung, opening gave %v", name, err)
		}
	}
	if _, err := k.Record(wire.Hash{1}); !errors.Is(err, store.ErrHung) {
		t.Errorf("reading the record gave %v", err)
	}
}

// A read-only disk refuses the lock's file as a directory in its place does.
func TestARoundIsUnrecordedIfItsLockCannotBeMade(t *testing.T) {
	k, path := newKey(t)
	must(t, errors.Join(os.RemoveAll(RecordPath(path)+".lock"), os.Mkdir(RecordPath(path)+".lock", 0o700)))
	rounds := 0
	if err := k.Update(wire.Hash{1}, func(*safety.Record) error { rounds++; return nil }); !errors.Is(err, ErrUnrecorded) || rounds != 1 {
		t.Errorf("it gave %v after %d rounds", err, rounds)
	}
}

func TestNoOtherUserCanOpenARecordsLock(t *testing.T) {
	_, key := newKey(t)
	name := RecordPath(key) + ".lock"
	must(t, os.WriteFile(name, nil, 0o600))
	must(t, os.Chmod(name, 0o644)) // as an earlier release left it
	unlock, err := lock(key)
	must(t, err)
	unlock()
	if info, err := os.Stat(name); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the lock is %v: %v", info, err)
	}
}

func TestALockThatDoesNotOpenIsGivenUpOn(t *testing.T) {
	_, key := newKey(t)
	name := RecordPath(key) + ".lock"
	_ = os.Remove(name)                  // there may be none
	must(t, syscall.Mkfifo(name, 0o600)) // whose opening hangs, as on a frozen disk
	shorten(t, &readPatience)
	if _, err := lock(key); !errors.Is(err, store.ErrHung) {
		t.Errorf("it says %v", err)
	}
	released, err := os.OpenFile(name, os.O_RDWR, 0)
	must(t, errors.Join(err, released.Close()))
}
