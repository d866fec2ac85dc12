//go:build unix

package store

import (
	"os"
	"syscall"
)

// ShareOwner gives files that root wrote under sudo to the owner of another, whose
// next command without sudo could not read them otherwise.
func ShareOwner(like string, files ...string) {
	info, err := os.Stat(like)
	if err != nil || os.Geteuid() != 0 {
		return
	}
	owner := info.Sys().(*syscall.Stat_t)
	for _, file := range files {
		_ = os.Lchown(file, int(owner.Uid), int(owner.Gid)) // a USB stick's file system may have no owners
	}
}
