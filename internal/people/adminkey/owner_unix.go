//go:build unix

package adminkey

import (
	"os"
	"syscall"
)

// shareOwner gives files that root wrote under sudo to the key's owner, whose
// next command without sudo could not read them otherwise.
func shareOwner(key string, files ...string) {
	info, err := os.Stat(key)
	if err != nil || os.Geteuid() != 0 {
		return
	}
	owner := info.Sys().(*syscall.Stat_t)
	for _, file := range files {
		_ = os.Lchown(file, int(owner.Uid), int(owner.Gid)) // a USB stick's file system may have no owners
	}
}
