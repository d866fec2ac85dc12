package self

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// stirs holds the silent hubs that have sent this hub something in the second since some time.
// A message may be a replay, so it only has the links check them, and at most once in that second.
type stirs struct {
	hubs  []wire.Key
	since time.Duration
}

// HeardHub follows a message that came straight from a key, and that the links will not see.
func (r *Record) HeardHub(key wire.Key) {
	ev := r.ev
	if !ev.Silent[key] || !ev.IsHub() || !r.ways.IsHub(key) {
		return
	}
	if !ev.Within(time.Second, r.stirs.since) {
		r.stirs = stirs{since: ev.Now}
	}
	if !slices.Contains(r.stirs.hubs, key) {
		r.stirs.hubs, ev.Out.Changed = append(r.stirs.hubs, key), true
	}
}

// Stirring is directory.Surroundings.Stirring.
func (r *Record) Stirring() []wire.Key {
	if !r.ev.Within(time.Second, r.stirs.since) {
		return nil
	}
	return slices.Clone(r.stirs.hubs)
}
