//go:build !js

package store

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A stamp is an empty file beside the database, which records the identity that the file system gave it.
// No copy has that identity. And as the stamp is replaced from time to time, a database that is
// written over with an older one names a stamp that is gone.
//
// A new stamp is durable before the commit that names it, and the old one is removed after,
// so no crash makes a database look copied.
const stampKey, stampPrefix = "stamp", "stamp-"

// An Origin is what a database's stamp says of it.
type Origin int

// A Copy was last stamped somewhere else, or has gone back past a Restamp.
const (
	Unstamped Origin = iota
	Original
	Copy
)

// Origin compares the stamp that the database names with those beside it. If a crash has left
// others, which would vouch for an older state, the next commit replaces them all.
func (db *DB) Origin() (Origin, error) {
	named, err := db.Get(stampKey)
	stamps, listErr := db.stamps()
	if err = errors.Join(err, listErr); named == nil && len(stamps) == 0 {
		return Unstamped, err
	}
	if len(stamps) > 1 {
		db.Restamp()
	}
	for _, name := range stamps {
		if id, idErr := fileID(name); idErr == nil && id == string(named) {
			return Original, err
		}
	}
	return Copy, err
}

// Restamp has the next commit replace the stamp, so that every earlier state of the database is a Copy.
func (db *DB) Restamp() { db.restamp.Store(true) }

// Disown is Restamp for a batch, already written, without which the stored state must not be trusted. If the
// disk refuses that batch, the old stamp goes all the same, which takes no room, and the database is a Copy.
func (db *DB) Disown() {
	db.Restamp()
	db.disown.Store(true)
}

func (db *DB) stamps() ([]string, error) {
	names, err := fs.Glob(os.DirFS(db.dir), stampPrefix+"*")
	for i := range names {
		names[i] = filepath.Join(db.dir, names[i])
	}
	return names, err
}

// newStamp queues the record of a new stamp, if one is due. A disk that has no room
// for it may still take the commit, so the stamp then waits for a later one, and newStamp reports that.
func (db *DB) newStamp() (overdue bool) {
	if db.fresh != "" || !db.restamp.Swap(false) {
		return false
	}
	name := filepath.Join(db.dir, stampPrefix+rand.Text())
	err := db.writeFile(name, nil, 0o600)
	id, idErr := fileID(name)
	if errors.Join(err, idErr, SyncDir(db.dir)) != nil {
		_ = os.Remove(name)
		db.Restamp()
		return true
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	db.pending.Put(stampKey, []byte(id))
	db.fresh = name
	return false
}

// dropOldStamps follows a commit. One that it fails to remove goes at the next Restamp.
func (db *DB) dropOldStamps() {
	if db.fresh != "" {
		db.removeStamps()
		db.fresh = ""
	}
}

// removeStamps leaves only the fresh one.
func (db *DB) removeStamps() {
	stamps, _ := db.stamps()
	for _, name := range stamps {
		if name != db.fresh {
			_ = os.Remove(name)
		}
	}
	_ = SyncDir(db.dir) // or a power cut would bring them back
}
