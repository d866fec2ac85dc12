package adminkey

import (
	"context"
	"os"
	"time"

	"github.com/gofrs/flock"

	"qmesh/internal/base/store"
)

// An agent holds two locks beside the vote record for as long as it runs, and the system ends them with the process.
// An agent of release 9ee9c0cb, which an upgrade may leave running, holds only the second.
const confirmsNotices, runs = ".confirms", ".agent"

func (k *Key) agentLock(name string, flag int) *flock.Flock {
	return flock.New(RecordPath(k.path)+name, flock.SetFlag(flag))
}

// Attend shows other commands that an agent runs with this key, until ctx ends. A second agent takes over when the first stops.
func (k *Key) Attend(ctx context.Context) error {
	for _, name := range []string{confirmsNotices, runs} {
		lock := k.agentLock(name, os.O_RDWR|os.O_CREATE)
		if _, err := lock.TryLockContext(ctx, 100*time.Millisecond); err != nil {
			return err
		}
		defer func() { _ = lock.Unlock() }() // the end of the process would do as well
		store.ShareOwner(k.path, lock.Path())
	}
	<-ctx.Done()
	return nil
}

// Attended reports whether an agent is known to run with this key.
func (k *Key) Attended() bool { return k.locked(runs) }

// HasOldAgent reports whether the agent that runs with this key would never put a vote in the place of a notice.
func (k *Key) HasOldAgent() bool { return k.Attended() && !k.locked(confirmsNotices) }

func (k *Key) locked(name string) bool {
	lock := k.agentLock(name, os.O_RDONLY)
	free, err := lock.TryRLock()
	_ = lock.Unlock() // the end of the process would do as well
	return err == nil && !free
}
