//go:build unix

package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

// planted reports whether a file is in a folder that others can write, and is neither the caller's nor that folder's owner's.
func (a *app) planted(name string) bool {
	file, err := os.Lstat(name)
	dir, dirErr := os.Stat(filepath.Dir(name))
	if err != nil || dirErr != nil || dir.Mode()&0o022 == 0 {
		return false
	}
	owner := func(info fs.FileInfo) string { return strconv.Itoa(int(info.Sys().(*syscall.Stat_t).Uid)) }
	return !slices.Contains([]string{"0", strconv.Itoa(os.Geteuid()), a.Getenv("SUDO_UID"), owner(dir)}, owner(file))
}
