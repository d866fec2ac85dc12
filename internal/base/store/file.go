package store

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile replaces a file that only its owner can read. A crash leaves the
// old contents or the new, and when it returns nil the new ones are durable.
func WriteFile(name string, data []byte) error { return CopyToFile(name, bytes.NewReader(data)) }

// CopyToFile is WriteFile for contents that are still arriving.
func CopyToFile(name string, data io.Reader) error { return publish(name, data, rename) }

// CreateFile is like WriteFile, but fails with fs.ErrExist instead of replacing a file.
func CreateFile(name string, data []byte) error {
	if _, err := os.Lstat(name); err == nil { // which a full disk must not hide
		return &fs.PathError{Op: "create", Path: name, Err: fs.ErrExist}
	}
	return publish(name, bytes.NewReader(data), claim)
}

func publish(name string, data io.Reader, place func(temp, name string) error) error {
	dir := filepath.Dir(name)
	f, err := createPrivate(dir, "."+filepath.Base(name)+".")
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
