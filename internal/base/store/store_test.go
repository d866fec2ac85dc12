package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDB(name string) (*DB, error) { return Open(name, 0, func(uint64, error) {}) }

func scan(r Reader, prefix string) (pairs []Pair, err error) {
	for p, err := range r.Scan(prefix) {
		if err != nil {
			return nil, err
		}
		pairs = append(pairs, p)
	}
	return pairs, nil
}

// Reads race with the background sync, and must not be able to tell.
func TestDBReadsLikeMemory(t *testing.T) {
	name := filepath.Join(t.TempDir(), DatabaseFile)
	db, err := openDB(name)
	check(t, err)
	var model Memory
	random := rand.New(rand.NewPCG(1, 2))
	key := func() string { return fmt.Sprintf("%c/%d", 'a'+random.IntN(3), random.IntN(10)) }
	for seq := range uint64(2000) {
		var b Batch
		b.Put(key(), bytes.Repeat([]byte{byte(seq)}, random.IntN(3)))
		b.Delete(key())
		model.Write(b)
		db.Write(b, seq)
		db.Sync()
		if seq%500 == 499 {
			check(t, db.Close())
			db, err = openDB(name)
			check(t, err)
			db.journal.allowance = 3 * page
		}
		k := key()
		got, err := db.Get(k)
		check(t, err)
		gotAll, err := scan(db, k[:1])
		check(t, err)
		want, _ := model.Get(k)
		wantAll, _ := scan(&model, k[:1])
		if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotAll, wantAll) {
			t.Fatalf("step %d, key %s: got %v and %v, want %v and %v", seq, k, got, gotAll, want, wantAll)
		}
	}
	if _, err := openDB(name); !errors.Is(err, ErrBusy) {
		t.Errorf("a second Open gave %v", err)
	}
	check(t, db.Close())
}

func TestDamageIsNamed(t *testing.T) {
	name := filepath.Join(t.TempDir(), DatabaseFile)
	db, err := openDB(name)
	check(t, err)
	db.Write(Batch{"entry": bytes.Repeat([]byte("marker"), 6000)}, 1)
	check(t, db.Close())
	whole, err := os.ReadFile(name)
	check(t, err)
	for damage, data := range map[string][]byte{
		"empty":        {},
		"first page":   whole[:4096],
		"torn tail":    whole[:5*4096],
		"zeroed":       make([]byte, len(whole)),
		"zeroed pages": append(bytes.Clone(whole[:8192]), make([]byte, len(whole)-8192)...),
		"flipped":      bytes.ReplaceAll(whole, []byte("markermarker"), []byte("markermarked")),
	} {
		name := filepath.Join(t.TempDir(), DatabaseFile)
		check(t, os.WriteFile(name, data, 0o600))
		db, err := openDB(name)
		if err == nil {
			_, err = scan(db, "")
			check(t, db.Close())
		}
		if !errors.Is(err, wire.ErrDamaged) {
			t.Errorf("%s: got %v", damage, err)
		}
	}

	// One wrong byte is named too, unless it is in a copy that is not read.
	named := 0
	for page := range slices.Chunk(whole, 4096) {
		at := bytes.Index(page, []byte("marker"))
		if at < 0 {
			continue
		}
		page[at] ^= 1
		check(t, os.WriteFile(name, whole, 0o600))
		page[at] ^= 1
		var got []byte
		db, err := openDB(name)
		if err == nil {
			got, err = db.Get("entry")
			check(t, db.Close())
		}
		if errors.Is(err, wire.ErrDamaged) {
			named++
		} else if err != nil || !bytes.Equal(got, bytes.Repeat([]byte("marker"), 6000)) {
			t.Errorf("one wrong byte gave another value, and %v", err)
		}
	}
	if named == 0 {
		t.Error("one wrong byte is never named")
	}
}

func TestALaterLayoutIsNamed(t *testing.T) {
	name, data := filepath.Join(t.TempDir(), DatabaseFile), emptyJournal()
	copy(data[page:], header{Layout: [8]byte([]byte("qmesh/3\n")), Turn: 2}.encode())
	check(t, os.WriteFile(name, data, 0o600))
	if _, err := openDB(name); !errors.Is(err, wire.ErrNeedsUpgrade) {
		t.Errorf("it gave %v", err)
	}
}

func TestASavedBatchThatIsLostAfterAPowerCutIsNamed(t *testing.T) {
	d := newModelDisk(emptyJournal(), rand.New(rand.NewPCG(1, 1)))
	j, _, err := d.open()
	check(t, errors.Join(err, j.save(Batch{"entry": {1}})))
	for at := int64(firstFrame); at < j.header.End; at += page {
		delete(d.durable, at/page)
	}
	d.DropCache()
	if _, _, err := d.open(); !isDamage(err) {
		t.Errorf("it gave %v", err)
	}
}

func TestAFileThatLacksOnlyItsLastBatchIsCutShort(t *testing.T) {
	d := newModelDisk(emptyJournal(), rand.New(rand.NewPCG(1, 1)))
	j, _, err := d.open()
	check(t, errors.Join(err, j.save(Batch{"entry": {1}})))
	d.cached, d.size = d.durable, firstFrame
	if _, _, err := d.open(); !errors.Is(err, errCutShort) {
		t.Errorf("it gave %v", err)
	}
}

func TestIdentityIsWrittenOnce(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "state")
	if _, err := LoadIdentity(dir); !errors.Is(err, ErrNoIdentity) {
		t.Fatalf("a new directory gave %v", err)
	}
	first, second := NewIdentity("a", nil), NewIdentity("b", nil)
	check(t, first.Create(dir))
	if err := second.Create(dir); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Create gave %v", err)
	}
	if got, err := LoadIdentity(dir); err != nil || got.Seed != first.Seed {
		t.Errorf("the identity changed: %v", err)
	}
	check(t, os.Truncate(filepath.Join(dir, IdentityFile), 0))
	if err := second.Create(dir); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("an empty identity file gave %v", err)
	}
}

// So a caller that only makes sure of a file gets the same answer from a full disk.
func TestCreatingAFileThatExistsWritesNothing(t *testing.T) {
	dir, long := t.TempDir(), time.Unix(1e9, 0)
	name := filepath.Join(dir, "file")
	check(t, errors.Join(CreateFile(name, nil), os.Chtimes(dir, long, long)))
	again := CreateFile(name, []byte("other"))
	info, err := os.Stat(dir)
	if check(t, err); !errors.Is(again, fs.ErrExist) || !info.ModTime().Equal(long) {
		t.Errorf("it gave %v, and the directory changed at %v", again, info.ModTime())
	}
}

func TestALargeBatchIsSavedWithoutACopyOfIt(t *testing.T) {
	const values, size = 500, 4000
	name, b := filepath.Join(t.TempDir(), DatabaseFile), Batch{}
	db, err := openDB(name)
	check(t, err)
	for i := range values {
		b.Put(fmt.Sprint(i), bytes.Repeat([]byte{byte(i)}, size))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	db.Write(b, 1)
	check(t, db.Close())
	runtime.ReadMemStats(&after)
	if made := after.TotalAlloc - before.TotalAlloc; made > values*size/2 {
		t.Errorf("saving %d bytes took %d more", values*size, made)
	}
	db, err = openDB(name)
	check(t, err)
	defer db.Close()
	for i := range values {
		if value, err := db.Get(fmt.Sprint(i)); !bytes.Equal(value, bytes.Repeat([]byte{byte(i)}, size)) {
			t.Fatalf("value %d has changed: %v", i, err)
		}
	}
}
