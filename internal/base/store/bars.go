//go:build !js

package store

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"os"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// BarsFile is where a device notes each key that it bars, ahead of the database.
const BarsFile = "barred"

// The file is a ring of slots, each a count, a key and a checksum. It is written whole when it is
// made, so noting a key takes one write in place, which a full disk allows too.
const (
	// KeptBars is how many of the newest bars the file holds.
	KeptBars = 2048
	barSize  = 4 + len(wire.Key{}) + crc32.Size
)

// Bars makes barred keys durable without waiting for the database, or for room on the disk.
type Bars struct {
	// Written, if it is set before Start or Add, is told of each attempt to sync some keys.
	Written func(keys []wire.Key, err error)

	name string
	log  wire.Hash
	wake chan struct{}
	stop chan struct{}
	done chan error
	once sync.Once // starts the goroutine that writes

	attempt attempt

	// These belong to the goroutine that writes.
	file  *os.File
	count uint32

	mu      sync.Mutex
	waiting []wire.Key
}

type barSlot struct {
	count uint32
	key   wire.Key
}

// readBars passes over the slots that are unused, torn or another log's, and returns the rest, oldest first.
func readBars(name string, log wire.Hash) (slots []barSlot, err error) {
	data, err := ReadFile(name)
	for ; len(data) >= barSize; data = data[barSize:] {
		s := barSlot{count: binary.BigEndian.Uint32(data), key: wire.Key(data[4:])}
		if slices.Equal(data[:barSize], s.encode(log)) {
			slots = append(slots, s)
		}
	}
	lists.Sort(slots, func(a, b barSlot) int { return cmp.Compare(a.count, b.count) })
	return slots, err
}

func (s barSlot) encode(log wire.Hash) []byte {
	data := append(binary.BigEndian.AppendUint32(nil, s.count), s.key[:]...)
	return binary.BigEndian.AppendUint32(data, checksum(log[:], data))
}

// OpenBars returns the keys in a file, which may be missing. Nothing is written until Start or Add.
// If the file cannot be read, the Bars still serve, and their writes fail until it can.
func OpenBars(name string, log wire.Hash) (*Bars, []wire.Key, error) {
	b := &Bars{Written: func([]wire.Key, error) {}, name: name, log: log, wake: make(chan struct{}, 1), stop: make(chan struct{})}
	slots, err := readBars(name, log)
	var keys []wire.Key
	for _, s := range slots {
		keys = append(keys, s.key)
	}
	return b, keys, err
}

// Start makes the file if need be, and begins to write. If the disk refuses, it keeps trying.
// Each key is written and synced at once.
func (b *Bars) Start() { b.start(b.write) }

func (b *Bars) start(first func() error) {
	b.once.Do(func() {
		b.done = make(chan error, 1)
		go b.run(first())
	})
}

// Add returns at once. It needs no Start, so a command that runs without a daemon keeps its bars too.
func (b *Bars) Add(key wire.Key) {
	b.start(func() error { return nil })
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = append(b.waiting, key)
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

func (b *Bars) run(err error) {
	for ; ; err = b.write() {
		var retry <-chan time.Time
		if err != nil {
			retry = time.After(retryPause)
		}
		select {
		case <-b.wake:
		case <-retry:
		case <-b.stop:
			_ = b.write() // the database holds the same, and its Close reports on the disk
			if b.file == nil {
				b.done <- nil
			} else {
				b.done <- b.file.Close()
			}
			return
		}
	}
}

func (b *Bars) open() (err error) {
	if info, missing := os.Stat(b.name); missing != nil || info.Size() == 0 {
		// A copy may leave holes for zeros, and so set no room aside.
		if err := WriteFile(b.name, slices.Repeat([]byte{0xfe}, KeptBars*barSize)); err != nil {
			return err
		}
	}
	slots, err := readBars(b.name, b.log)
	if err != nil {
		return err
	}
	if len(slots) > 0 {
		b.count = slots[len(slots)-1].count + 1
	}
	b.file, err = os.OpenFile(b.name, os.O_WRONLY, 0)
	return err
}

// write leaves the keys waiting unless they are synced, so that a retry writes them again.
func (b *Bars) write() error {
	b.mu.Lock()
	keys := b.waiting
	b.mu.Unlock()
	b.attempt.begin(0)
	err := b.sync(keys)
	if b.attempt.end(); len(keys) > 0 {
		b.Written(keys, err)
	}
	return err
}

func (b *Bars) sync(keys []wire.Key) error {
	if b.file == nil {
		if err := b.open(); err != nil {
			return err
		}
	}
	if len(keys) == 0 {
		return nil
	}
	for i := max(0, len(keys)-KeptBars); i < len(keys); i++ {
		s := barSlot{count: b.count + uint32(i), key: keys[i]}
		if _, err := b.file.WriteAt(s.encode(b.log), int64(s.count%KeptBars)*int64(barSize)); err != nil {
			return err
		}
	}
	if err := syncData(b.file); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting, b.count = b.waiting[len(keys):], b.count+uint32(len(keys))
	return nil
}

// Close writes what is waiting, if the disk allows.
func (b *Bars) Close() error {
	if b.once.Do(func() {}); b.done == nil {
		return nil
	}
	close(b.stop)
	return b.attempt.await(b.done)
}
