package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// overwrite copies files in place, so that those which exist keep their inodes.
func overwrite(t *testing.T, to, from, pattern string) {
	names, err := filepath.Glob(filepath.Join(from, pattern))
	check(t, err)
	for _, name := range names {
		data, err := os.ReadFile(name)
		check(t, err)
		check(t, os.WriteFile(filepath.Join(to, filepath.Base(name)), data, 0o600))
	}
}

func TestAStampTellsADatabaseFromItsCopies(t *testing.T) {
	for name, c := range map[string]struct {
		copied bool
		do     func(t *testing.T, dir, backup string) (opened string)
	}{
		"left alone": {false, func(_ *testing.T, dir, _ string) string { return dir }},
		"renamed": {false, func(t *testing.T, dir, _ string) string {
			check(t, os.Rename(dir, dir+"2"))
			return dir + "2"
		}},
		"a crash left a new stamp unnamed": {false, func(t *testing.T, dir, _ string) string {
			check(t, os.WriteFile(filepath.Join(dir, stampPrefix+"2"), nil, 0o600))
			return dir
		}},
		"the backup is opened": {true, func(_ *testing.T, _, backup string) string { return backup }},
		"the newest state is copied": {true, func(t *testing.T, dir, _ string) string {
			check(t, os.CopyFS(dir+"2", os.DirFS(dir)))
			return dir + "2"
		}},
		"removed and restored": {true, func(t *testing.T, dir, backup string) string {
			check(t, os.RemoveAll(dir))
			check(t, os.CopyFS(dir, os.DirFS(backup)))
			return dir
		}},
		"restored in place": {true, func(t *testing.T, dir, backup string) string {
			overwrite(t, dir, backup, "*")
			return dir
		}},
		"the database alone is restored in place": {true, func(t *testing.T, dir, backup string) string {
			overwrite(t, dir, backup, DatabaseFile)
			return dir
		}},
	} {
		t.Run(name, func(t *testing.T) {
			dir, backup := t.TempDir(), t.TempDir()
			run := func(dir string) (copied bool) {
				db, err := openDB(filepath.Join(dir, DatabaseFile))
				check(t, err)
				origin, err := db.Origin()
				check(t, err)
				db.Restamp()
				check(t, db.Close())
				return origin == Copy
			}
			if run(dir) {
				t.Error("a database that was never stamped passes for a copy")
			}
			overwrite(t, backup, dir, "*")
			run(dir)
			opened := c.do(t, dir, backup)
			if got := run(opened); got != c.copied {
				t.Errorf("taken for a copy: %t", got)
			}
			if files, _ := os.ReadDir(opened); run(opened) || len(files) != 2 {
				t.Errorf("once stamped again it is still a copy, or has old stamps: %v", files)
			}
		})
	}
}

func TestAStampThatACrashLeftVouchesForNothingAfterTheNextStart(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	run := func(changes bool) Origin {
		db, err := openDB(filepath.Join(dir, DatabaseFile))
		check(t, err)
		origin, err := db.Origin()
		check(t, err)
		if changes {
			db.Restamp()
		}
		check(t, db.Close())
		return origin
	}
	run(true)
	overwrite(t, backup, dir, DatabaseFile)
	old, _ := filepath.Glob(filepath.Join(dir, stampPrefix+"*"))
	kept := filepath.Join(dir, "kept")
	check(t, os.Link(old[0], kept))
	run(true)
	check(t, os.Rename(kept, old[0]))
	if run(false) != Original {
		t.Error("the crash made it look copied")
	}
	if overwrite(t, dir, backup, DatabaseFile); run(false) != Copy {
		t.Error("the old database passes for the original")
	}
}

func TestARestoreIsNoticedWhenNoStampCouldBeMade(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	run := func(inodes bool) Origin {
		db, err := openDB(filepath.Join(dir, DatabaseFile))
		check(t, err)
		origin, err := db.Origin()
		check(t, err)
		if !inodes {
			db.writeFile = func(string, []byte, os.FileMode) error { return errors.New("no inode is free") }
		}
		db.Write(Batch{"entry": {1}}, 1)
		db.Restamp()
		check(t, db.Close())
		return origin
	}
	run(true)
	overwrite(t, backup, dir, DatabaseFile)
	run(false)
	if overwrite(t, dir, backup, DatabaseFile); run(true) != Copy {
		t.Error("the old database passes for the original")
	}
}

// runFull opens a database on a disk where no file can be made, as on a full XFS one, and logs a change.
func runFull(t *testing.T, dir string) Origin {
	db, err := openDB(filepath.Join(dir, DatabaseFile))
	check(t, err)
	origin, err := db.Origin()
	check(t, err)
	db.writeFile = func(string, []byte, os.FileMode) error { return errors.New("no space left") }
	db.Write(Batch{"entry": {1}}, 1)
	db.Restamp()
	check(t, db.Close())
	return origin
}

// stamped returns the directory of a database with a stamp that keeps its identity when it is renamed.
func stamped(t *testing.T) (dir string) {
	dir = t.TempDir()
	if Born(dir).IsZero() {
		t.Skip("files here have no time of birth")
	}
	db, err := openDB(filepath.Join(dir, DatabaseFile))
	check(t, err)
	db.Restamp()
	check(t, db.Close())
	return dir
}

func TestAChangeOnAFullDiskLeavesTheDatabaseItsOwn(t *testing.T) {
	dir := stamped(t)
	for changes := range 4 {
		if runFull(t, dir) != Original {
			t.Fatalf("after %d changes it passes for a copy", changes)
		}
	}
	if files, _ := os.ReadDir(dir); len(files) != 2 {
		t.Errorf("it has old stamps: %v", files)
	}
}

func TestARestoreIsNoticedOnAFullDisk(t *testing.T) {
	for _, restored := range []string{"*", DatabaseFile} {
		for earlier := range 3 {
			dir, backup := stamped(t), t.TempDir()
			for range earlier {
				runFull(t, dir)
			}
			overwrite(t, backup, dir, "*")
			runFull(t, dir)
			if overwrite(t, dir, backup, restored); runFull(t, dir) != Copy || runFull(t, backup) != Copy {
				t.Errorf("a backup of %s from after %d changes passes for the original", restored, earlier)
			}
		}
	}
}

func TestACrashBeforeAStampIsRenamedIsMadeUpForAtTheNextStart(t *testing.T) {
	dir, backup := stamped(t), t.TempDir()
	overwrite(t, backup, dir, DatabaseFile)
	old, _ := filepath.Glob(filepath.Join(dir, "stamp*"))
	runFull(t, dir)
	renamed, _ := filepath.Glob(filepath.Join(dir, "stamp*"))
	if len(renamed) != 1 {
		t.Fatalf("it has the stamps %v", renamed)
	}
	check(t, os.Rename(renamed[0], old[0]))
	db, err := openDB(filepath.Join(dir, DatabaseFile))
	check(t, err)
	if origin, _ := db.Origin(); origin != Original {
		t.Error("the crash made it look copied")
	}
	check(t, db.Close())
	if overwrite(t, dir, backup, DatabaseFile); runFull(t, dir) != Copy {
		t.Error("the old database passes for the original")
	}
}

func TestNothingIsCommittedOnTopOfABackupThatWasWrittenOverAnOpenDatabase(t *testing.T) {
	dir, backup, synced := t.TempDir(), t.TempDir(), make(chan error, 100)
	db, err := Open(filepath.Join(dir, DatabaseFile), 0, func(_ uint64, err error) { synced <- err })
	check(t, err)
	commit := func() error {
		db.Write(Batch{"key": {1}}, 1)
		db.Sync()
		return <-synced
	}
	check(t, commit())
	overwrite(t, backup, dir, DatabaseFile)
	if check(t, commit()); db.Rewound() {
		t.Error("its own commit counts as a restore")
	}
	overwrite(t, dir, backup, DatabaseFile)
	if err := commit(); !db.Rewound() || !errors.Is(err, ErrRewound) {
		t.Errorf("rewound is %t, and a commit gave %v", db.Rewound(), err)
	}
	_ = db.Close()
}

func TestABackupWithMoreCommitsIsNoticedToo(t *testing.T) {
	open := func(dir string, commits int) *DB {
		synced := make(chan error, 1)
		db, err := Open(filepath.Join(dir, DatabaseFile), 0, func(_ uint64, err error) { synced <- err })
		check(t, err)
		for range commits {
			db.Keep(Batch{"key": {1}})
			check(t, <-synced)
		}
		return db
	}
	dir, backup := t.TempDir(), t.TempDir()
	check(t, open(backup, 2).Close())
	rebuilt := open(dir, 1)
	defer rebuilt.Close()
	if overwrite(t, dir, backup, DatabaseFile); !rebuilt.Rewound() {
		t.Error("it takes the backup for its own file")
	}
}

func TestAnOutrunDatabaseIsToldFromItsBackup(t *testing.T) {
	refuse := func(dir string, marks ...func(*DB)) {
		db, err := openDB(filepath.Join(dir, DatabaseFile))
		check(t, err)
		db.Hold(errors.New("no space left"))
		db.Write(Batch{"entry": {2}}, 1)
		for _, mark := range marks {
			mark(db)
		}
		_ = db.Close() // which fails as the disk does
	}
	dir, backup := stamped(t), t.TempDir()
	refuse(dir, (*DB).Outrun)
	overwrite(t, backup, dir, "*")
	if got := runFull(t, dir); got != Outrun {
		t.Errorf("its origin is %d", got)
	}
	if overwrite(t, dir, backup, DatabaseFile); runFull(t, dir) != Copy || runFull(t, backup) != Copy {
		t.Error("a backup passes for the database that was outrun")
	}
	dir = stamped(t)
	refuse(dir, (*DB).Outrun)
	if refuse(dir, (*DB).Disown); runFull(t, dir) != Copy {
		t.Error("it is no copy after it was disowned")
	}
}
