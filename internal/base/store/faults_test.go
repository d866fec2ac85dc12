package store

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
)

// A modelDisk is a file as Linux keeps it. A sync that fails may lose any of its pages, which the cache goes on showing.
// A power cut leaves each page that was being written old, new or garbled. No page is changed in place, so copies share them.
type modelDisk struct {
	cached, durable   map[int64][]byte
	dirty             map[int64]bool
	size, durableSize int64
	random            *rand.Rand
	// before comes ahead of each write, truncation and sync, and may fail it.
	before func() error
}

var garbled = bytes.Repeat([]byte{0xa5}, page)

func newModelDisk(content []byte, random *rand.Rand) *modelDisk {
	d := (&modelDisk{durable: map[int64][]byte{}, random: random}).powerCut()
	_, _ = d.WriteAt(content, 0)
	_ = d.Sync()
	return d
}

func (d *modelDisk) ReadAt(into []byte, at int64) (n int, err error) {
	if clear(into); at+int64(len(into)) > d.size {
		into, err = into[:max(0, d.size-at)], io.EOF
	}
	for ; n < len(into); n += int(page - (at+int64(n))%page) {
		if data := d.cached[(at+int64(n))/page]; data != nil {
			copy(into[n:], data[(at+int64(n))%page:])
		}
	}
	return len(into), err
}

func (d *modelDisk) WriteAt(data []byte, at int64) (int, error) {
	err := d.before()
	if err != nil {
		data = data[:d.random.IntN(len(data)+1)/page*page]
	}
	for rest := data; len(rest) > 0; {
		changed := make([]byte, page)
		copy(changed, d.cached[at/page])
		n := copy(changed[at%page:], rest)
		d.cached[at/page], d.dirty[at/page] = changed, true
		rest, at = rest[n:], at+int64(n)
		d.size = max(d.size, at)
	}
	return len(data), err
}

func (d *modelDisk) Truncate(size int64) error {
	err := d.before()
	if err == nil {
		d.size = size
		maps.DeleteFunc(d.cached, func(i int64, _ []byte) bool { return i*page >= size })
	}
	return err
}

func (d *modelDisk) Sync() error {
	err := d.before()
	if err != nil {
		d.durable = d.powerCut().durable
	} else {
		for i := range d.dirty {
			d.durable[i] = d.cached[i]
		}
		d.durableSize = d.size
	}
	clear(d.dirty)
	return err
}

func (d *modelDisk) DropCache() { d.cached = maps.Clone(d.durable) }

func (d *modelDisk) powerCut() *modelDisk {
	left := maps.Clone(d.durable)
	for _, i := range slices.Sorted(maps.Keys(d.dirty)) {
		left[i] = [][]byte{left[i], d.cached[i], garbled}[d.random.IntN(3)]
	}
	size := []int64{d.size, d.durableSize}[d.random.IntN(2)]
	return &modelDisk{left, maps.Clone(left), map[int64]bool{}, size, size, d.random, func() error { return nil }}
}

// open is DB.load, with snapshots far more often. It reports whether all that it found is durable.
func (d *modelDisk) open() (j *journal, durable bool, err error) {
	j = &journal{reader: d, file: d, size: d.size, allowance: 100 << 10, newSalt: d.random.Int64}
	err = j.load()
	return j, err == nil && j.resolve() == nil, err
}

func (j *journal) all() (Batch, error) {
	found := Batch{}
	return found, j.each(j.reader, "", nil, func(key string, value []byte) error { found[key] = bytes.Clone(value); return nil })
}

// A crashTrial commits batches to a model disk, and tries power cuts ahead of each step.
type crashTrial struct {
	*testing.T
	disk *modelDisk
	// allowed holds the last state that was reported saved, and each that has been tried since.
	allowed []Batch
}

func (c *crashTrial) find(state Batch) int {
	return slices.IndexFunc(c.allowed, func(b Batch) bool { return maps.EqualFunc(b, state, bytes.Equal) })
}

// inspect fails unless a disk holds an allowed state. If a page has been spoiled, naming that will do.
func (c *crashTrial) inspect(d *modelDisk, spoiled bool) {
	c.Helper()
	j, _, err := d.open()
	if spoiled && isDamage(err) {
		return
	}
	check(c.T, err)
	found, err := j.all()
	if err != nil || c.find(found) < 0 {
		c.Fatalf("it holds %d records, of a state that was never saved or is older than one that was: %v", len(found), err)
	}
}

// run fails one step in failEvery, and now and then ends the process or cuts the power.
func (c *crashTrial) run(commits, failEvery int) (snapshots map[bool]int) {
	random, snapshots := c.disk.random, map[bool]int{}
	before := func() error {
		c.inspect(c.disk.powerCut(), false)
		if random.IntN(failEvery) == 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	for commits > 0 {
		c.disk.before = before
		j, durable, err := c.disk.open()
		check(c.T, err)
		state, err := j.all()
		if check(c.T, err); durable { // a batch whose commit failed may still turn up, until another takes its place
			c.allowed = c.allowed[c.find(state):]
		}
		for queued := (Batch{}); random.IntN(6) > 0; commits-- {
			queued.Merge(someBatch(random))
			state = maps.Clone(state)
			maps.Copy(state, queued)
			maps.DeleteFunc(state, func(_ string, value []byte) bool { return value == nil })
			c.allowed = append(c.allowed, state)
			if was := j.header; j.save(queued) == nil {
				c.allowed, queued = []Batch{state}, Batch{}
				c.spoilAfterACut(max(was.End, j.header.End-16*page), j.header.End)
				if was.Salt != j.header.Salt {
					snapshots[j.header.Start == firstFrame]++
				}
			}
		}
		if random.IntN(2) == 0 {
			c.disk = c.disk.powerCut()
		}
	}
	return snapshots
}

// spoilAfterACut loses either header, which must do no harm, and then the newest batch too, a page at a time.
func (c *crashTrial) spoilAfterACut(from, to int64) {
	for _, spoiled := range [][]byte{garbled, nil} {
		for header := range int64(2) {
			d := c.disk.powerCut()
			d.durable[header] = spoiled
			c.inspect(d.powerCut(), false)
			for at := to - page; at >= from; at -= page {
				d.durable[at/page] = spoiled
				c.inspect(d.powerCut(), true)
			}
		}
	}
	for at := from; at < to; at += page {
		d := c.disk.powerCut()
		d.durable[at/page] = garbled
		c.inspect(d.powerCut(), true)
	}
}

var crashSeeds = flag.Uint64("crash-seeds", 3, "how many histories of power cuts to try")

func TestAPowerCutAtAnyStepLosesNothingThatWasSaved(t *testing.T) {
	for name, failEvery := range map[string]int{"on a good disk": 1 << 30, "after failed writes and syncs": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			places := map[bool]int{}
			for seed := range *crashSeeds {
				c := crashTrial{t, newModelDisk(emptyJournal(), rand.New(rand.NewPCG(seed, 1))), []Batch{{}}}
				maps.Copy(places, c.run(120, failEvery))
			}
			if len(places) != 2 {
				t.Error("snapshots did not go both to the front of the file and to its end")
			}
		})
	}
}

func TestACommitTakesThreeSyncsAndLeavesNothingUnsynced(t *testing.T) {
	d := newModelDisk(emptyJournal(), rand.New(rand.NewPCG(1, 1)))
	j, _, err := d.open()
	check(t, err)
	check(t, j.save(Batch{"first": {1}}))
	steps := 0
	d.before = func() error { steps++; return nil }
	if check(t, j.save(Batch{"order": make([]byte, 1000)})); steps != 6 || len(d.dirty) != 0 {
		t.Errorf("it took %d steps and left %d pages unsynced, and not three writes with a sync each", steps, len(d.dirty))
	}
}

// A command and a daemon may both find the database missing.
func TestRacingCreatorsShareOneFile(t *testing.T) {
	for range 10 {
		name := filepath.Join(t.TempDir(), DatabaseFile)
		var racers sync.WaitGroup
		for i := range 3 {
			racers.Go(func() {
				db, err := Open(name, 1<<40, func(uint64, error) {})
				if err == nil {
					db.Write(Batch{fmt.Sprint(i): {1}}, 1)
					err = db.Close()
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		racers.Wait()
		db, err := openDB(name)
		check(t, err)
		if pairs, err := scan(db, ""); err != nil || len(pairs) != 3 {
			t.Errorf("%d of 3 saved records are left: %v", len(pairs), err)
		}
		check(t, db.Close())
	}
}
