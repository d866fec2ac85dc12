package store

import (
	"iter"
	"maps"
)

// Memory is a disk for tests and the simulator. Its zero value is empty. It is
// not safe for concurrent use.
type Memory struct {
	synced, pending Batch
}

// Write applies a batch, which a Crash loses until the next Sync.
func (m *Memory) Write(b Batch) { m.pending.Merge(b) }

// Sync makes every write durable.
func (m *Memory) Sync() {
	m.synced.Merge(m.pending)
	m.pending = nil
}

// Crash drops the writes since the last Sync.
func (m *Memory) Crash() { m.pending = nil }

// Backup returns a separate disk that holds what is synced now.
func (m *Memory) Backup() *Memory { return &Memory{synced: maps.Clone(m.synced)} }

// Get implements Reader.
func (m *Memory) Get(key string) ([]byte, error) {
	if value, ok := m.pending[key]; ok {
		return value, nil
	}
	return m.synced[key], nil
}

// Scan implements Reader.
func (m *Memory) Scan(prefix string) iter.Seq2[Pair, error] {
	found := Batch{}
	m.synced.within(prefix, found)
	m.pending.within(prefix, found)
	return found.pairs
}
