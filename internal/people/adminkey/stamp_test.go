package adminkey

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer/safety"
)

// unstamped returns a record as an earlier release writes it.
func unstamped(t *testing.T, record []byte) []byte {
	f, err := decodeRecord(record)
	must(t, err)
	f.Verified = []wire.Hash{{1}}
	return f.encode()
}

func TestARecordKnowsThatItIsACopyUntilItIsRecovered(t *testing.T) {
	step := func(r *safety.Record) error { r.Seen.Step++; return nil }
	for name, c := range map[string]struct {
		copied bool
		do     func(t *testing.T, key string, backup []byte) (used string)
	}{
		"left alone": {false, func(_ *testing.T, key string, _ []byte) string { return key }},
		"its folder is renamed": {false, func(t *testing.T, key string, _ []byte) string {
			moved := filepath.Join(t.TempDir(), "moved")
			must(t, os.Rename(filepath.Dir(key), moved))
			return filepath.Join(moved, filepath.Base(key))
		}},
		"written by an earlier release": {true, func(t *testing.T, key string, backup []byte) string {
			must(t, os.WriteFile(RecordPath(key), unstamped(t, backup), 0o600))
			return key
		}},
		"restored in place": {true, func(t *testing.T, key string, backup []byte) string {
			must(t, os.WriteFile(RecordPath(key), backup, 0o600))
			return key
		}},
		"restored from hard links": {true, func(t *testing.T, key string, _ []byte) string {
			backup := t.TempDir()
			files, _ := filepath.Glob(key + "*")
			for _, name := range files {
				must(t, os.Link(name, filepath.Join(backup, filepath.Base(name))))
			}
			k, err := Open(key, "", nil)
			must(t, err)
			must(t, k.Update(wire.Hash{1}, step))
			return filepath.Join(backup, filepath.Base(key))
		}},
		"restored elsewhere": {true, func(t *testing.T, key string, backup []byte) string {
			elsewhere := filepath.Join(t.TempDir(), filepath.Base(key))
			must(t, os.Rename(key, elsewhere))
			must(t, os.WriteFile(RecordPath(elsewhere), backup, 0o600))
			return elsewhere
		}},
	} {
		t.Run(name, func(t *testing.T) {
			k, path := newKey(t)
			backup, err := os.ReadFile(RecordPath(path))
			must(t, err)
			must(t, k.Update(wire.Hash{1}, step))
			path = c.do(t, path, backup)
			k, err = Open(path, "", nil)
			must(t, err)
			for range 2 {
				if must(t, k.Update(wire.Hash{1}, step)); k.Copied() != c.copied {
					t.Fatalf("taken for a copy: %t", k.Copied())
				}
			}
			_, err = k.Recover(wire.Hash{1}, func(*safety.Record) error { return nil })
			must(t, err)
			must(t, k.Update(wire.Hash{1}, step))
			if stamps, _ := filepath.Glob(RecordPath(path) + ".stamp-*"); k.Copied() || len(stamps) != 1 {
				t.Fatalf("once recovered, a copy: %t, with stamps %v", k.Copied(), stamps)
			}
		})
	}
}

func TestARecordIsRecoveredInOneLogAtATime(t *testing.T) {
	step := func(r *safety.Record) error { r.Seen.Step++; return nil }
	for name, lose := range map[string]func(record string) error{"copied": store.DropStamps, "missing": os.Remove} {
		t.Run(name, func(t *testing.T) {
			k, path := newKey(t)
			must(t, k.Update(wire.Hash{2}, step))
			must(t, lose(RecordPath(path)))
			logs := []wire.Hash{{1}, {2}, {3}}
			for recovered, log := range logs {
				_, err := k.Recover(log, step)
				must(t, err)
				k, err = Open(path, "", nil)
				must(t, err)
				for i, log := range logs {
					if must(t, k.Update(log, step)); k.Copied() != (i > recovered) {
						t.Fatalf("with %d logs recovered, a copy in log %d: %t", recovered+1, i+1, k.Copied())
					}
				}
			}
		})
	}
}

func TestAStampThatAKilledCommandLeftPassesNoBackup(t *testing.T) {
	k, path := newKey(t)
	record, nothing := RecordPath(path), func(*safety.Record) error { return nil }
	must(t, k.Update(wire.Hash{1}, nothing))
	backup, err := os.ReadFile(record)
	must(t, err)
	f, err := decodeRecord(backup)
	must(t, err)
	var killed sync.WaitGroup
	killed.Go(func() {
		_ = f.writeAfresh(record, func(name string, data []byte) error {
			defer runtime.Goexit()
			return store.WriteFile(name, data)
		})
	})
	killed.Wait()
	must(t, k.Update(wire.Hash{1}, nothing)) // which sends the killed command's vote
	must(t, os.WriteFile(record, backup, 0o600))
	if must(t, k.Update(wire.Hash{1}, nothing)); !k.Copied() {
		t.Error("the backup passes for the original")
	}
}
