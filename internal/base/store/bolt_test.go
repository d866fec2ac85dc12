package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/bbolt"
)

// An earlierRelease writes as the first three did, or with fourth set as the fourth.
type earlierRelease struct {
	fourth   bool
	pageSize int
}

var earlierReleases = []earlierRelease{{false, page}, {true, page}, {true, 16 << 10}}

func (r earlierRelease) write(t *testing.T, batches ...Batch) (name string, content []byte, saved *Memory) {
	name, saved = filepath.Join(t.TempDir(), DatabaseFile), new(Memory)
	bolt, err := bbolt.Open(name, 0o600, &bbolt.Options{PageSize: r.pageSize, NoSync: true})
	check(t, err)
	var id int
	for _, batch := range batches {
		saved.Write(batch)
		check(t, bolt.Update(func(tx *bbolt.Tx) error { id = tx.ID(); return r.put(tx, batch) }))
	}
	check(t, bolt.Close())
	content, err = os.ReadFile(name)
	if check(t, err); r.fourth { // which keeps the newest transaction in both meta pages
		copy(content[(1-id%2)*r.pageSize+8:], content[id%2*r.pageSize+8:][:boltMetaSize])
	}
	check(t, os.WriteFile(name, content, 0o600))
	return name, content, saved
}

func (r earlierRelease) put(tx *bbolt.Tx, batch Batch) error {
	b, err := tx.CreateBucketIfNotExists([]byte(boltBucket))
	for name, value := range batch {
		if key := []byte(name); value == nil {
			err = errors.Join(err, b.Delete(key))
		} else {
			err = errors.Join(err, b.Put(key, binary.BigEndian.AppendUint32(slices.Clip(value), checksum(key, value))))
		}
	}
	if !r.fourth {
		return err
	}
	var sum uint32
	_ = b.ForEach(func(_, stored []byte) error { sum += binary.BigEndian.Uint32(stored[len(stored)-4:]); return nil })
	return errors.Join(err, b.SetSequence(uint64(tx.ID())<<32|uint64(sum)))
}

func someBatches(random *rand.Rand, count int) (batches []Batch) {
	for range count {
		batches = append(batches, someBatch(random))
	}
	return batches
}

func TestAnEarlierReleasesDatabaseOpensWholeAndIsConvertedByItsFirstCommit(t *testing.T) {
	for _, r := range earlierReleases {
		for _, batches := range [][]Batch{{{}}, {{"record/small": {}}}, someBatches(rand.New(rand.NewPCG(7, 8)), 9)} {
			name, content, saved := r.write(t, batches...)
			what := fmt.Sprintf("%+v, with %d batches", r, len(batches))
			whole := opensWhole(t, name, what, saved)
			if after, _ := os.ReadFile(name); !whole || r.fourth && !bytes.Equal(after, content) {
				t.Fatalf("%s: reading it changed it, or called it damaged", what)
			}
			db, err := openDB(name)
			check(t, err)
			if _, err := bbolt.Open(name, 0, &bbolt.Options{Timeout: 1}); err == nil {
				t.Fatal("an earlier release can open it meanwhile")
			}
			db.Keep(Batch{"record/new": {1}})
			saved.Write(Batch{"record/new": {1}})
			if check(t, db.Close()); !opensWhole(t, name, what, saved) {
				t.Fatalf("%s: it is damaged once it is converted", what)
			}
			if _, err := bbolt.Open(name, 0, nil); err == nil {
				t.Fatalf("%s: an earlier release would go on from the old records", what)
			}
		}
	}
}

func TestAPowerCutAtAnyStepOfAConversionLosesNothing(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(9, 10))
	for _, r := range earlierReleases {
		for _, transactions := range []int{3, 4} { // the newest is in either meta page
			_, content, saved := r.write(t, someBatches(random, transactions)...)
			state := Batch{}
			for p, err := range saved.Scan("") {
				check(t, err)
				state[p.Key] = p.Value
			}
			for trial := range 12 {
				c := crashTrial{t, newModelDisk(content, random), []Batch{state}}
				c.run(1, []int{1 << 30, 6}[trial%2])
			}
		}
	}
}

func TestEachSpoiledPageOfAnEarlierReleaseIsNamedOrHarmless(t *testing.T) {
	t.Parallel()
	_, content, saved := earlierRelease{true, page}.write(t, someBatches(rand.New(rand.NewPCG(3, 4)), 8)...)
	spoilEachPage(t, content, saved)
}
