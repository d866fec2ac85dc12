//go:build !linux && !js

package store

// Release does nothing on this system.
func (db *DB) Release() error { return nil }
