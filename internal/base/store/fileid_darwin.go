package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fileID tells a file from its copies, by an inode number that APFS never reuses. The time of birth tells apart
// those on another volume. The time of the last change would not do: Finder and backups change it by adding attributes.
func fileID(name string) (string, error) {
	var s unix.Stat_t
	err := unix.Stat(name, &s)
	return fmt.Sprintf("%d %d", s.Ino, s.Btim.Nano()), err
}
