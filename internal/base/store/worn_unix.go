//go:build unix

package store

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// reopenForWriting makes f writable in place. Its lock stays with the file that is returned.
func reopenForWriting(f *os.File) (lock *os.File, err error) {
	writable, err := os.OpenFile(f.Name(), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer writable.Close() //nolint:errcheck // nothing was written through it
	was, wasErr := f.Stat()
	is, isErr := writable.Stat()
	if err = errors.Join(wasErr, isErr); err != nil {
		return nil, err
	} else if !os.SameFile(was, is) {
		return nil, ErrRewound
	}
	held, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	lock = os.NewFile(uintptr(held), f.Name())
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if err := unix.Dup2(int(writable.Fd()), int(f.Fd())); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	unix.CloseOnExec(int(f.Fd()))
	return lock, nil
}
