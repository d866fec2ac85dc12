package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/wire"
)

// Loans race with the background sync, and ask for keys in runs and at random.
func TestLendReadsLikeMemory(t *testing.T) {
	db, err := openDB(filepath.Join(t.TempDir(), DatabaseFile))
	check(t, err)
	db.journal.allowance = 3 * page
	var model Memory
	random := rand.New(rand.NewPCG(1, 2))
	key := func(n int) string { return fmt.Sprintf("%02d", n) }
	for seq := range uint64(2000) {
		var b Batch
		b.Put(key(random.IntN(50)), bytes.Repeat([]byte{byte(seq)}, 1+random.IntN(900)))
		b.Delete(key(random.IntN(50)))
		model.Write(b)
		db.Write(b, seq)
		db.Sync()
		i := 0
		check(t, db.Lend(func(get Getter) (bool, error) {
			k := key(i)
			if i++; i > 50 {
				k = key(random.IntN(50))
			}
			want, _ := model.Get(k)
			if got, err := get(k); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("step %d, key %s: got %.4x, want %.4x: %v", seq, k, got, want, err)
			}
			return i < 100, nil
		}))
	}
	check(t, db.Close())
}

func TestALongLoanLetsACommitThrough(t *testing.T) {
	var synced atomic.Bool
	db, err := Open(filepath.Join(t.TempDir(), DatabaseFile), 0, func(_ uint64, err error) { synced.Store(err == nil) })
	check(t, err)
	db.Write(Batch{"entry": {1}}, 1)
	begin, deadline := sync.OnceFunc(db.Sync), time.Now().Add(time.Minute)
	check(t, db.Lend(func(Getter) (bool, error) {
		if begin(); time.Now().After(deadline) {
			return false, errors.New("the commit still waits")
		}
		return !synced.Load(), nil
	}))
	check(t, db.Close())
}

func TestLendNamesDamage(t *testing.T) {
	name := filepath.Join(t.TempDir(), DatabaseFile)
	db, err := openDB(name)
	check(t, err)
	db.Write(Batch{"entry": []byte("marker")}, 1)
	check(t, db.Close())
	whole, err := os.ReadFile(name)
	check(t, err)
	db, err = openDB(name)
	check(t, err)
	_, err = db.file.WriteAt(bytes.ReplaceAll(whole, []byte("marker"), []byte("marked")), 0)
	check(t, err)
	if err := db.Lend(func(get Getter) (bool, error) { _, err := get("entry"); return false, err }); !errors.Is(err, wire.ErrDamaged) {
		t.Error(err)
	}
	db.Write(Batch{"entry": []byte("made from what was read")}, 2)
	if err := db.Close(); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("a write after the damage gave %v", err)
	}
}
