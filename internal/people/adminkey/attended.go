package adminkey

import (
	"context"
	"os"
	"time"

	"github.com/gofrs/flock"

	"qmesh/internal/base/store"
)

// An agent holds a lock beside the vote record for as long as it runs, and the system ends that with the process.

func (k *Key) agentLock(flag int) *flock.Flock {
	return flock.New(RecordPath(k.path)+".agent", flock.SetFlag(flag))
}

// Attend shows other commands that an agent runs with this key, until ctx ends. A second agent takes over when the first stops.
func (k *Key) Attend(ctx context.Context) error {
	lock := k.agentLock(os.O_RDWR | os.O_CREATE)
	if _, err := lock.TryLockContext(ctx, 100*time.Millisecond); err != nil {
		return err
	}
	store.ShareOwner(k.path, lock.Path())
	<-ctx.Done()
	return lock.Unlock()
}

// Attended reports whether an agent is known to run with this key.
func (k *Key) Attended() bool {
	lock := k.agentLock(os.O_RDONLY)
	free, err := lock.TryRLock()
	_ = lock.Unlock() // the end of the process would do as well
	return err == nil && !free
}
