//go:build !windows

package store

import (
	"errors"
	"os"
)

func rename(from, to string) error { return os.Rename(from, to) }

// Only on Windows can a program keep a file to itself by opening it.

func heldByAnother(error) bool { return false }

func whenFree(try func() error) error { return try() }

// claim renames a file unless the name is taken.
func claim(temp, name string) error {
	if os.Link(temp, name) == nil {
		return os.Remove(temp)
	}
	// The FAT of a USB stick has no hard links, so there two callers can race.
	if _, err := os.Lstat(name); err == nil {
		return &os.PathError{Op: "create", Path: name, Err: os.ErrExist}
	}
	return os.Rename(temp, name)
}

// SyncDir makes the names in a directory durable.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Seclude closes a directory to other users.
func Seclude(dir string) error { return os.Chmod(dir, 0o700) }

func createPrivate(dir, prefix string) (*os.File, error) { return os.CreateTemp(dir, prefix+"*") }
