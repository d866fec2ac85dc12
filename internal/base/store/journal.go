//go:build !js

package store

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

// A journal is the database's file: a snapshot of every record, and then each batch since.
//
//	| header | header | ... | snapshot | batch | batch | ... |
//
// A commit appends its batch, and then moves the end in one header and in the other, with a sync after each of the three.
// So a power cut spoils at most one header, and either header alone vouches for all that was saved.
// A bad frame below the end is damage, and one above it is a torn write.
//
// One goroutine writes. It holds mu only to change the index, so no read waits for a write to the disk.
type journal struct {
	reader io.ReaderAt

	mu sync.RWMutex
	index
	// attempted is the highest turn that this process has begun to write.
	attempted atomic.Int64

	// The rest belongs to the goroutine that writes.
	file   file
	size   int64
	header header
	// kept is the page whose header is known to be durable, and header.Turn is that one's.
	kept int64
	// doubted holds what the kernel's cache may show and the disk may lack. headersDue counts the headers of which that is so.
	// Linux does not repeat a write that failed, so each is written again before anything that rests on it.
	doubted    []span
	headersDue int
	// adopted means that the last batch was found above the end in the headers, so the size of the file may not be durable.
	adopted bool
	// bolt is the size of a page if the file still has bbolt's layout, and otherwise 0.
	bolt int64
	// Tests replace these. allowance is leastAppended.
	allowance int64
	newSalt   func() int64
	// snapshotAfter puts off a snapshot that has failed.
	snapshotAfter int64
}

// A file is what a journal writes to. Tests replace it.
type file interface {
	io.WriterAt
	Truncate(size int64) error
	Sync() error
	// DropCache has later reads come from the disk, where the kernel may show what a failed write never put there.
	DropCache()
}

// A span is some bytes and their place in the file.
type span struct {
	data []byte
	at   int64
}

// growth is how much further the file is extended at a time.
const growth = 128 << 10

// save makes a batch durable. If it fails, the next must hold that batch too.
func (j *journal) save(batch Batch) error {
	if err := j.resolve(); err != nil {
		return err
	}
	if j.snapshotDue(batch) {
		err := j.snapshot(batch)
		if err == nil {
			return j.resolve()
		} else if j.bolt != 0 || isDamage(err) {
			return err
		}
		j.snapshotAfter = j.header.End + j.allowance/4 // the batch alone may still fit
		if err := j.resolve(); err != nil {
			return err
		}
	}
	return j.append(batch)
}

func (j *journal) append(batch Batch) error {
	f, at := frameOf(batch), j.header.End
	if err := j.check(f.writeTo(io.NewOffsetWriter(j.file, at), j.header.Salt+at)); err != nil {
		return err
	}
	end := at + wholePages(f.size)
	if err := j.syncTo(end); err != nil {
		return err
	}
	j.mu.Lock()
	f.index(j.changed, at)
	j.mu.Unlock()
	j.header.End, j.headersDue = end, 2
	return j.resolve()
}

// room is what a batch takes in the file.
func (f frame) room() int64 { return wholePages(int64(len(f))) }

// resolve makes the disk agree with the journal, if that is in doubt. It syncs
// after each write, so that a power cut spoils at most one of two copies.
func (j *journal) resolve() error {
	for ; len(j.doubted) > 0; j.doubted = slices.Delete(j.doubted, 0, 1) {
		if err := j.write(j.doubted[0].data, j.doubted[0].at); err != nil {
			return err
		}
		if err := j.sync(); err != nil {
			return err
		}
	}
	if j.adopted {
		if err := j.syncTo(j.header.End); err != nil {
			return err
		}
		j.adopted = false
	}
	for ; j.headersDue > 0 && j.bolt == 0; j.headersDue-- {
		if err := j.syncHeader(); err != nil {
			return err
		}
	}
	return nil
}

// syncHeader replaces the header that is not kept, which then is.
func (j *journal) syncHeader() error {
	next := j.header
	next.Turn++
	j.attempted.Store(next.Turn)
	if err := j.write(next.encode(), (1-j.kept)*page); err != nil {
		return err
	}
	if err := j.sync(); err != nil {
		return err
	}
	j.kept, j.header = 1-j.kept, next
	return nil
}

func (j *journal) write(data []byte, at int64) error {
	_, err := j.file.WriteAt(data, at)
	return j.check(err)
}

// syncTo syncs frames that reach an end.
func (j *journal) syncTo(end int64) error {
	if j.size < end {
		if err := j.file.Truncate(end + growth); err != nil {
			return j.check(err)
		}
		j.size = end + growth
	}
	return j.sync()
}

func (j *journal) sync() error { return j.check(j.file.Sync()) }

// check notes that a failure may have cost the header that was last written.
func (j *journal) check(err error) error {
	if err != nil {
		j.headersDue = 2
	}
	return err
}
