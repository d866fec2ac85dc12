package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	"go.etcd.io/bbolt"

	"qmesh/internal/base/wire"
)

// someBatch sets and deletes records, of which a few take several pages.
func someBatch(random *rand.Rand) (b Batch) {
	for range 30 {
		key, size := fmt.Sprint("record/", random.IntN(150)), random.IntN(400)
		if random.IntN(40) == 0 {
			size *= 25
		}
		b.Put(key, bytes.Repeat([]byte{byte(random.Uint32())}, size))
	}
	b.Delete(fmt.Sprint("record/", random.IntN(150)))
	return b
}

// opensWhole reports false for damage that is named, and fails unless the database otherwise holds just what was saved.
func opensWhole(t *testing.T, name, what string, saved *Memory) bool {
	t.Helper()
	db, err := openDB(name)
	if errors.Is(err, wire.ErrDamaged) {
		return false
	} else if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
	got, err := scan(db, "record/")
	want, _ := scan(saved, "record/")
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: it opened with %d records, and not the %d that were saved: %v", what, len(got), len(want), err)
	}
	for _, p := range want {
		if value, err := db.Get(p.Key); err != nil || !bytes.Equal(value, p.Value) {
			t.Fatalf("%s: it opened, and cannot find %s: %v", what, p.Key, err)
		}
	}
	check(t, db.Close())
	return true
}

func TestEachSpoiledPageIsNamedOrHarmless(t *testing.T) {
	t.Parallel()
	name, random := filepath.Join(t.TempDir(), DatabaseFile), rand.New(rand.NewPCG(3, 4))
	db, err := openDB(name)
	check(t, err)
	var saved Memory
	for seq := range uint64(8) {
		b := someBatch(random)
		saved.Write(b)
		db.Write(b, seq)
		_, err = db.commit()
		check(t, err)
	}
	check(t, db.Close())
	whole, err := os.ReadFile(name)
	check(t, err)

	const count = 10 // where a page says how much it holds
	flip := func(within int) func([]byte) {
		return func(page []byte) { page[random.IntN(within)] ^= 1 << random.IntN(8) }
	}
	spoilers := []func(page []byte){
		func(page []byte) { clear(page) },
		func(page []byte) {
			binary.NativeEndian.PutUint16(page[count:], binary.NativeEndian.Uint16(page[count:])-1)
		},
		flip(16), flip(16), flip(80), flip(80), flip(80), flip(400), flip(db.pageSize),
	}
	named := 0
	for page := range len(bytes.TrimRight(whole, "\x00"))/db.pageSize + 1 {
		for i, spoil := range spoilers {
			data := bytes.Clone(whole)
			spoil(data[page*db.pageSize:][:db.pageSize])
			check(t, errors.Join(os.Remove(name), os.WriteFile(name, data, 0o600))) // where bbolt panics, it keeps its lock
			if !opensWhole(t, name, fmt.Sprintf("page %d, spoiler %d", page, i), &saved) {
				if named++; page < 2 {
					t.Errorf("the loss of meta page %d stops the start, as a torn write would too", page)
				}
			}
		}
	}
	if named < 50 {
		t.Errorf("only %d cases did any harm", named)
	}
}

// The disk is full from some transaction on, and the process is then killed. Either meta page may be lost too.
func TestAFullDiskAtEachWriteLosesNothingThatWasSynced(t *testing.T) {
	t.Parallel()
	for room := range 9 {
		name, random := filepath.Join(t.TempDir(), DatabaseFile), rand.New(rand.NewPCG(5, 6))
		db, err := openDB(name)
		check(t, err)
		left := room
		db.update = func(change func(*bbolt.Tx) error) error {
			return db.bolt.Update(func(tx *bbolt.Tx) error {
				if left--; left < 0 {
					return errors.Join(change(tx), syscall.ENOSPC)
				}
				return change(tx)
			})
		}
		var synced []string
		for seq := uint64(0); err == nil; seq++ {
			b, mark := someBatch(random), fmt.Sprint("mark/", seq)
			b.Put(mark, nil)
			db.Write(b, seq)
			if _, err = db.commit(); err == nil {
				synced = append(synced, mark)
			}
		}
		killed, err := os.ReadFile(name)
		check(t, err)
		left = 2
		check(t, db.Close())
		for meta := range 2 {
			data := bytes.Clone(killed)
			clear(data[meta*db.pageSize:][:db.pageSize])
			check(t, os.WriteFile(name, data, 0o600))
			after, err := openDB(name)
			check(t, err)
			if marks, err := scan(after, "mark/"); err != nil || len(marks) < len(synced) {
				t.Errorf("with room for %d transactions and without meta page %d, %d of %d synced batches are left: %v", room, meta, len(marks), len(synced), err)
			}
			check(t, after.Close())
		}
	}
}

// An earlier release keeps no tally, and may write between two runs of this one.
func TestAnEarlierReleasesWritesAreNotDamage(t *testing.T) {
	name, random := filepath.Join(t.TempDir(), DatabaseFile), rand.New(rand.NewPCG(7, 8))
	var saved Memory
	for round := range 3 {
		db, err := openDB(name)
		check(t, err)
		b, key := someBatch(random), []byte(fmt.Sprint("record/earlier", round))
		db.Write(b, 1)
		check(t, db.Close())
		saved.Write(b)
		bolt, err := bbolt.Open(name, 0o600, nil)
		check(t, err)
		check(t, bolt.Update(func(tx *bbolt.Tx) error {
			return tx.Bucket(bucket).Put(key, binary.BigEndian.AppendUint32([]byte{1}, checksum(key, []byte{1})))
		}))
		check(t, bolt.Close())
		if saved.Write(Batch{string(key): {1}}); !opensWhole(t, name, fmt.Sprint("round ", round), &saved) {
			t.Fatal("it is called damaged")
		}
	}
}
