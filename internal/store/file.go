package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
)

// WriteFile replaces a file that only its owner can read. A crash leaves the
// old contents or the new, and when it returns nil the new ones are durable.
func WriteFile(name string, data []byte) error { return CopyToFile(name, bytes.NewReader(data)) }

// CopyToFile is WriteFile for contents that are still arriving.
func CopyToFile(name string, data io.Reader) error { return publish(name, data, os.Rename) }

// CreateFile is like WriteFile, but fails with fs.ErrExist instead of replacing a file.
func CreateFile(name string, data []byte) error { return publish(name, bytes.NewReader(data), claim) }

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

func publish(name string, data io.Reader, place func(temp, name string) error) error {
	dir := filepath.Dir(name)
	f, err := os.CreateTemp(dir, "."+filepath.Base(name)+".*")
	if err != nil {
		return err
	}
	_, err = io.Copy(f, data)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = place(f.Name(), name)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return SyncDir(dir)
}

// SyncDir makes the names in a directory durable.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" { // a directory opened for reading cannot be flushed there
		return nil
	}
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
