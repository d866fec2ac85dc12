//go:build !linux && !windows && !js

package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fileID tells a file from its copies, by its inode and the time of that inode's last change.
func fileID(name string) (string, error) {
	var s unix.Stat_t
	err := unix.Stat(name, &s)
	return fmt.Sprintf("%d %d", s.Ino, s.Ctim.Nano()), err
}
