//go:build !js

package store

// Keep writes a batch that belongs to no sequence of Write's, and starts to make it durable.
func (db *DB) Keep(b Batch) {
	db.mu.Lock()
	db.pending.Merge(b)
	db.mu.Unlock()
	db.Sync()
}
