//go:build !js

package store

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// A FileStamp names a stamp beside a single file, as a database's does beside it. Each version
// of the file names a new one, so no copy or earlier version has its stamp.
type FileStamp [16]byte

// Stamp makes a durable stamp beside a file, has store record it, and then drops the others.
// If store fails and has recorded it all the same, the file is a copy, which errs on the safe side.
func Stamp(file string, store func(FileStamp) error) error {
	name := file + "." + stampPrefix + rand.Text()[:8]
	err := os.WriteFile(name, nil, 0o600)
	_ = os.Chmod(name, 0o644) //nolint:gosec // it is empty, and one that root made must not stop a backup. FAT has no modes
	stamp, idErr := stampOf(name)
	if err = errors.Join(err, idErr, SyncDir(filepath.Dir(file))); err == nil {
		err = store(stamp)
	}
	if err != nil {
		_ = os.Remove(name)
		return err
	}
	return dropStampsBut(file, name)
}

// stampOf goes by the time of birth alone where it can, since a USB stick numbers its files anew at each mount.
func stampOf(name string) (FileStamp, error) {
	id, err := fileID(name)
	if born := Born(name); !born.IsZero() {
		id = fmt.Sprint(born.UnixNano())
	}
	sum := sha256.Sum256([]byte(filepath.Ext(name) + id))
	return FileStamp(sum[:]), err
}

func stampsBeside(file string) (names []string) {
	entries, _ := os.ReadDir(filepath.Dir(file)) // a stamp that cannot be found vouches for nothing
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), filepath.Base(file)+"."+stampPrefix) {
			names = append(names, filepath.Join(filepath.Dir(file), e.Name()))
		}
	}
	return names
}

// Beside reports whether the stamp is still beside a file.
func (s FileStamp) Beside(file string) bool {
	info, err := os.Stat(s.find(file))
	return err == nil && info.Size() == 0
}

func (s FileStamp) find(file string) string {
	for _, name := range stampsBeside(file) {
		if found, err := stampOf(name); err == nil && found == s {
			return name
		}
	}
	return ""
}

// Finish does what a process that died in Stamp left undone, so that no earlier version of the file passes for the original.
func (s FileStamp) Finish(file string) error {
	if err := SyncDir(filepath.Dir(file)); err != nil || len(stampsBeside(file)) < 2 {
		return err
	}
	return dropStampsBut(file, s.find(file))
}

// DropStamps makes a file a copy.
func DropStamps(file string) error { return dropStampsBut(file, "") }

func dropStampsBut(file, kept string) (err error) {
	for _, name := range stampsBeside(file) {
		if filepath.Base(name) != filepath.Base(kept) {
			_ = os.Truncate(name, 1) // which spoils it in a backup of hard links too
			err = errors.Join(err, remove(name))
		}
	}
	return errors.Join(err, SyncDir(filepath.Dir(file)))
}
