package store

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// syncData leaves out the file's times, which would cost a commit of the file system's journal.
func syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }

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

func onOverlay(name string) bool {
	var s unix.Statfs_t
	return unix.Statfs(name, &s) == nil && s.Type == unix.OVERLAYFS_SUPER_MAGIC
}
