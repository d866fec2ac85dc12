//go:build !linux

package store

// Release does nothing on this system.
func (db *DB) Release() error { return nil }
