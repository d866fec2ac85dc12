package store

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// syncData leaves out the file's times, which would cost a commit of the file system's journal.
func syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }

func dropCache(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) } // it fails only on a pipe

// fileID tells a file from its copies. Inode numbers are reused at once, so it adds the time of birth,
// or on a file system that keeps none, that of the inode's last change. No program can set either.
func fileID(name string) (string, error) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &s)
	if s.Mask&unix.STATX_BTIME == 0 {
		s.Btime = s.Ctime
	}
	return fmt.Sprintf("%d %d.%09d", s.Ino, s.Btime.Sec, s.Btime.Nsec), err
}

// Born returns when a file was made, or zero if the system does not say.
func Born(name string) time.Time {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(s.Btime.Sec, int64(s.Btime.Nsec))
}

// keepsID reports whether a file is sure to keep its fileID when it is renamed. FAT and its like
// number a file by its place in the directory, and a network file system may do anything.
func keepsID(name string) bool {
	var s unix.Statfs_t
	if unix.Statfs(name, &s) != nil || Born(name).IsZero() {
		return false
	}
	return slices.Contains([]uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC}, uint32(s.Type))
}

func onOverlay(name string) bool {
	var s unix.Statfs_t
	return unix.Statfs(name, &s) == nil && s.Type == unix.OVERLAYFS_SUPER_MAGIC
}
