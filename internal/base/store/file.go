package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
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

func tempPrefix(name string) string { return "." + filepath.Base(name) + "." }

// RemoveLeftovers deletes what killed processes left of their writes to a file. Nothing may be writing it meanwhile.
func RemoveLeftovers(name string) {
	entries, _ := os.ReadDir(filepath.Dir(name)) // what stays costs only its room
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), tempPrefix(name)) {
			_ = os.Remove(filepath.Join(filepath.Dir(name), e.Name()))
		}
	}
}

func publish(name string, data io.Reader, place func(temp, name string) error) error {
	dir := filepath.Dir(name)
	f, err := createPrivate(dir, tempPrefix(name))
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		failed.Path = name // the temporary name is new at each try, and means nothing to a reader
	}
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

type rewritable interface {
	io.WriterAt
	Truncate(size int64) error
	Sync() error
}

// page is the most that a torn write or a bad block is taken to destroy. Nothing is
// written into a page that holds the only copy of something saved.
const page = 4096

func wholePages(size int64) int64 { return (size + page - 1) / page * page }

// rewriteLine makes a file of some size hold one line, without replacing the file. It first puts the line in a page
// past the end, so after a crash the last whole line is the old or the new. Lines must carry a checksum.
func rewriteLine(f rewritable, size int, line []byte) error {
	put := func(data []byte, at int64) error {
		_, err := f.WriteAt(data, at)
		return errors.Join(err, f.Sync())
	}
	first := fillPages(line)
	if err := put(fillPages(append([]byte{'\n'}, line...)), wholePages(int64(max(size, len(first))))); err != nil {
		return err
	}
	if err := put(first, 0); err != nil {
		return err
	}
	return errors.Join(f.Truncate(int64(len(first))), f.Sync())
}

// fillPages pads a line with spaces, since to cut or extend a file within a page rewrites that page.
func fillPages(line []byte) []byte {
	return fmt.Appendf(nil, "%-*s\n", wholePages(int64(len(line)))-1, bytes.TrimSuffix(line, []byte{'\n'}))
}
