//go:build !js

package store

import (
	"bytes"
	"iter"
)

// queued finds a key among the writes that are not durable yet.
func (db *DB) queued(key string) (value []byte, ok bool) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if value, ok = db.pending[key]; !ok {
		value, ok = db.syncing[key]
	}
	return value, ok
}

// get misses no batch, because a commit puts each in the index before it takes it off the queue.
func (db *DB) get(key string, held *heldBlock) ([]byte, error) {
	if value, ok := db.queued(key); ok {
		return value, nil
	}
	j := &db.journal
	j.mu.RLock()
	defer j.mu.RUnlock()
	value, err := j.get(j.reader, key, held)
	return value, db.spoil(err)
}

// Get implements Reader.
func (db *DB) Get(key string) ([]byte, error) {
	value, err := db.get(key, new(heldBlock))
	return detach(value), err
}

// detach keeps a small value from holding its whole block in memory.
func detach(value []byte) []byte {
	if len(value) < blockSize/2 {
		return bytes.Clone(value)
	}
	return value
}

// Lend implements Lender.
func (db *DB) Lend(step func(Getter) (more bool, err error)) (err error) {
	var held heldBlock
	get := func(key string) ([]byte, error) { return db.get(key, &held) }
	for more := true; more && err == nil; {
		more, err = step(get)
	}
	return err
}

// Scan implements Reader. It reads every match into memory first.
func (db *DB) Scan(prefix string) iter.Seq2[Pair, error] {
	found, unsynced, j := Batch{}, Batch{}, &db.journal
	db.mu.Lock()
	db.syncing.within(prefix, unsynced)
	db.pending.within(prefix, unsynced)
	db.mu.Unlock()
	j.mu.RLock()
	defer j.mu.RUnlock()
	err := j.each(j.reader, prefix, unsynced, func(key string, value []byte) error {
		found[key] = bytes.Clone(value)
		return nil
	})
	if db.spoil(err) != nil {
		return func(yield func(Pair, error) bool) { yield(Pair{}, err) }
	}
	return found.pairs
}
