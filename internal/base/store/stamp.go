//go:build !js

package store

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A stamp is an empty file beside the database, which records the identity that the file system gave it.
// No copy has that identity. And as the stamp is replaced from time to time, a database that is
// written over with an older one names a stamp that is gone.
//
// A new stamp is durable before the commit that names it, and the old one is removed after,
// so no crash makes a database look copied.
const stampKey, stampPrefix = "stamp", "stamp-"

// Renaming the old stamp takes one sync where a new one takes two, and needs no room. The commit then records its identity, its old
// name and its new one, and the renaming follows. The new name has another prefix, so it vouches for no record of the identity alone.
const renamedPrefix = "stamp+"

// A stamp that Outrun has set aside bears this before its name. No earlier release takes it for a stamp.
const outrunPrefix = "outrun-"

// vouches reports whether a stamp is the one in a record, and whether it has yet to be renamed.
func vouches(stamp string, record []byte) (ok, stale bool) {
	id, err := fileID(stamp)
	fields, name := strings.Split(string(record), "/"), strings.TrimPrefix(filepath.Base(stamp), outrunPrefix)
	switch {
	case err != nil || id != fields[0]:
		return false, false
	case len(fields) == 1:
		return strings.HasPrefix(name, stampPrefix), false
	}
	return slices.Contains(fields[1:], name), name == fields[1]
}

// An Origin is what a database's stamp says of it.
type Origin int

// A Copy was last stamped somewhere else, has gone back past a Restamp, or is on a worn disk.
// One that is Outrun holds all that was ever saved, but its last run knew more.
const (
	Unstamped Origin = iota
	Original
	Copy
	Outrun
)

// Origin compares the stamp that the database names with those beside it. If a crash has left
// others, which would vouch for an older state, the next commit replaces them all.
func (db *DB) Origin() (Origin, error) {
	if db.worn {
		return Copy, nil
	}
	named, err := db.Get(stampKey)
	stamps, listErr := db.stamps()
	if err = errors.Join(err, listErr); named == nil && len(stamps) == 0 {
		return Unstamped, err
	}
	if db.reborn() {
		return Copy, err
	}
	if len(stamps) > 1 {
		db.Restamp()
	}
	for _, name := range stamps {
		if ok, stale := vouches(name, named); ok {
			if stale {
				db.Restamp()
			}
			return Original, err
		}
	}
	for _, name := range db.setAside() {
		if ok, _ := vouches(name, named); ok {
			return Outrun, err
		}
	}
	return Copy, err
}

// openNewest opens the database for writing. An overlay then makes a new file of one in its read-only layer.
// An earlier upper layer, as in memory, may have held a later state. So that database is a Copy, and loses its stamps.
func (db *DB) openNewest(name string, flag int, mode fs.FileMode) (*os.File, error) {
	before, _ := fileID(name) // the opening reports what is wrong
	var f *os.File
	err := whenFree(func() (err error) { f, err = os.OpenFile(name, flag, mode); return err })
	if after, _ := fileID(name); err == nil && after != before && onOverlay(name) {
		db.removeStamps()
	}
	return f, err
}

// bornKey holds when the database's own file was made, as of the newest stamp.
const bornKey = "stamp/born"

// reborn reports whether an overlay has made a new file of the database before it was opened, as at a chmod.
func (db *DB) reborn() bool {
	born, _ := db.Get(bornKey) // Open has verified every record
	return born != nil && string(born) != db.born() && onOverlay(db.name)
}

func (db *DB) born() string { return Born(db.name).UTC().String() }

// Restamp has the next commit replace the stamp, so that every earlier state of the database is a Copy.
func (db *DB) Restamp() { db.restamp.Store(true) }

// Disown is Restamp for a batch, already written, without which the stored state must not be trusted. If the
// disk refuses that batch, the old stamp goes all the same, which takes no room, and the database is a Copy.
func (db *DB) Disown() {
	db.Restamp()
	db.disown.Store(true)
}

// Outrun is Disown, except that the database is then Outrun, if the disk lets its stamp be renamed.
func (db *DB) Outrun() {
	db.Restamp()
	db.outrun.Store(true)
}

func (db *DB) setStampsAside() {
	db.renamable = ""
	stamps, _ := db.stamps()
	for _, name := range stamps {
		if name != db.fresh.name && os.Rename(name, filepath.Join(db.dir, outrunPrefix+filepath.Base(name))) != nil {
			_ = remove(name)
		}
	}
	_ = SyncDir(db.dir) // nothing more can be done on this disk
}

func (db *DB) setAside() []string {
	names, _ := db.glob(outrunPrefix + "*") // one that cannot be found vouches for nothing
	return names
}

func (db *DB) stamps() ([]string, error) { return db.glob(`stamp[+\-]*`) }

func (db *DB) glob(pattern string) ([]string, error) {
	names, err := fs.Glob(os.DirFS(db.dir), pattern)
	for i := range names {
		names[i] = filepath.Join(db.dir, names[i])
	}
	return names, err
}

// A nextStamp is the stamp that the next commit names.
type nextStamp struct {
	name   string
	record []byte
	from   string // the stamp that takes this name after the commit, if no new one could be made
}

// newStamp queues the record of a new stamp, if one is due. A disk that has no room for it and
// none to rename may still take the commit, so the stamp then waits for a later one, and newStamp reports that.
func (db *DB) newStamp() (overdue bool) {
	if db.fresh.name != "" || !db.restamp.Swap(false) {
		return false
	}
	next, err := db.chooseStamp()
	if err != nil {
		db.Restamp()
		return true
	}
	born := db.born()
	db.mu.Lock()
	defer db.mu.Unlock()
	db.pending.Put(stampKey, next.record)
	db.pending.Put(bornKey, []byte(born))
	db.fresh = next
	return false
}

func (db *DB) makeStamp() (nextStamp, error) {
	name := filepath.Join(db.dir, stampPrefix+rand.Text())
	err := db.writeFile(name, nil, 0o600)
	id, idErr := fileID(name)
	if err = errors.Join(err, idErr, SyncDir(db.dir)); err != nil {
		_ = os.Remove(name)
	}
	return nextStamp{name: name, record: []byte(id)}, err
}

// chooseStamp prefers a new stamp to one that an earlier process left, whose name may not be durable.
func (db *DB) chooseStamp() (nextStamp, error) {
	if next, err := db.reuseStamp(db.renamable); err == nil {
		return next, nil
	}
	if next, err := db.makeStamp(); err == nil {
		return next, nil
	}
	stamps, _ := db.stamps()
	if len(stamps) == 0 {
		return nextStamp{}, fs.ErrNotExist
	}
	return db.reuseStamp(stamps[0])
}

func (db *DB) reuseStamp(from string) (nextStamp, error) {
	name := renamedPrefix + rand.Text()
	id, err := fileID(from)
	return nextStamp{name: filepath.Join(db.dir, name), record: []byte(id + "/" + filepath.Base(from) + "/" + name), from: from}, err
}

// dropOldStamps follows a commit. One that it fails to remove goes at the next Restamp.
func (db *DB) dropOldStamps() {
	next := db.fresh
	if next.name == "" {
		return
	}
	if next.from != "" && next.from == db.renamable && os.Rename(next.from, next.name) == nil { // there is no other
		if db.fresh, db.renamable = (nextStamp{}), ""; SyncDir(db.dir) == nil {
			db.renamable = next.name
		}
		return
	}
	if next.from != "" {
		_ = os.Rename(next.from, next.name) // which, where files have no time of birth, changes its identity
		if ok, _ := vouches(next.name, next.record); !ok {
			db.fresh = nextStamp{} // so that it goes too, and frees an inode for a new one
			db.Restamp()
			db.Sync()
		}
	}
	if db.removeStamps() && keepsID(db.fresh.name) {
		db.renamable = db.fresh.name
	}
	db.fresh = nextStamp{}
}

func remove(name string) error { return whenFree(func() error { return os.Remove(name) }) }

// removeStamps leaves only the fresh one, and reports whether the directory was synced.
func (db *DB) removeStamps() bool {
	db.renamable = ""
	stamps, _ := db.stamps()
	for _, name := range append(stamps, db.setAside()...) {
		if name != db.fresh.name {
			_ = remove(name)
		}
	}
	return SyncDir(db.dir) == nil // or a power cut would bring them back
}
