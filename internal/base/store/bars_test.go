package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"qmesh/internal/base/wire"
)

func TestBarsKeepTheNewestKeysPastTearsAndRestarts(t *testing.T) {
	name, log := filepath.Join(t.TempDir(), BarsFile), wire.Hash{1}
	var all []wire.Key
	run := func(log wire.Hash, more int) (found []wire.Key) {
		bars, found, err := OpenBars(name, log)
		if err != nil {
			t.Fatal(err)
		}
		bars.Start()
		for range more {
			all = append(all, wire.Key(wire.Digest("test/1", len(all))))
			bars.Add(all[len(all)-1])
		}
		if err := bars.Close(); err != nil {
			t.Fatal(err)
		}
		return found
	}
	for _, more := range []int{0, 3, KeptBars - 2, 5, 2 * KeptBars, 0} {
		want := slices.Clone(all[max(0, len(all)-KeptBars):])
		if found := run(log, more); !slices.Equal(found, want) {
			t.Fatalf("it found %d keys, or others than the newest %d", len(found), len(want))
		}
	}
	data, err := os.ReadFile(name)
	if err != nil || len(data) != KeptBars*barSize {
		t.Fatalf("the file has %d bytes: %v", len(data), err)
	}
	data[barSize+10] ^= 1
	if err := os.WriteFile(name, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if torn, foreign := run(log, 0), run(wire.Hash{2}, 0); len(torn) != KeptBars-1 || len(foreign) > 0 {
		t.Errorf("it found %d keys after one was torn, and %d for another log", len(torn), len(foreign))
	}
}

// The bubble's clock stands still, so a key that waited for any timer would still be waiting.
func TestABarIsSyncedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bars, _, err := OpenBars(filepath.Join(t.TempDir(), BarsFile), wire.Hash{1})
		check(t, err)
		bars.Start()
		bars.Add(wire.Key{1})
		synctest.Wait()
		if bars.count != 1 {
			t.Error("the key is not synced")
		}
		check(t, bars.Close())
	})
}
