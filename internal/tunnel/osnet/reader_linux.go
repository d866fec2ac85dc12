package osnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"qmesh/internal/tunnel/offload"
)

// A Read stops at batchBytes, so that the next large frame has a batch to itself.
const batchBytes = 16 << 10

// A reader is a TUN interface with offloads, whose Read can be interrupted.
type reader struct {
	file    *os.File
	raw     syscall.RawConn
	joinUDP bool

	// Read owns these.
	frame    []byte
	splitter *offload.Splitter
}

func createTUN(name string, _ int) (reader, string, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return reader{}, "", err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return reader{}, "", fmt.Errorf("open /dev/net/tun: %w", err)
	}
	const offloads = unix.TUN_F_CSUM | unix.TUN_F_TSO4
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, offloads)
	}
	if err != nil {
		unix.Close(fd)
		return reader{}, "", err
	}
	r := reader{file: os.NewFile(uintptr(fd), "/dev/net/tun"), frame: make([]byte, offload.HeaderSize+1<<16), splitter: new(offload.Splitter)}
	r.joinUDP = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, offloads|unix.TUN_F_USO4|unix.TUN_F_USO6) == nil // since Linux 6.2
	r.raw, err = r.file.SyscallConn()
	return r, request.Name(), err
}

// call is for a system call that never blocks, which Go's scheduler need not hear of.
func call[T any](trap, fd uintptr, items []T) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&items[0])), uintptr(len(items)))
	return int(n), errno
}

// Read waits for a packet, and takes those that are ready behind it. It returns none after Wake.
func (r reader) Read(bufs [][]byte, sizes []int, offset int) (n int, err error) {
	var errno syscall.Errno
	err = r.raw.Read(func(fd uintptr) bool {
		for total := 0; n < len(bufs); {
			if r.splitter.More() {
				sizes[n] = r.splitter.Next(bufs[n][offset:])
				total, n = total+sizes[n], n+1
				continue
			}
			if total >= batchBytes {
				break
			}
			var size int
			if size, errno = call(unix.SYS_READ, fd, r.frame); errno != 0 {
				break
			}
			r.splitter.Reset(r.frame[:size])
		}
		return n > 0 || errno != unix.EAGAIN
	})
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, r.file.SetReadDeadline(time.Time{})
	case err == nil && n == 0:
		err = errno
	case err == nil:
		return n, nil
	}
	return 0, &fs.PathError{Op: "read", Path: r.file.Name(), Err: err}
}

// Write hands over the first packet and those that it can join to it, and returns how many.
func (r reader) Write(bufs [][]byte, offset int) (int, error) {
	var parts [offload.MaxJoined][]byte
	var vectors [offload.MaxJoined]unix.Iovec
	n := len(offload.Join(parts[:0], bufs, offset, r.joinUDP))
	for i, part := range parts[:n] {
		vectors[i].Base = &part[0]
		vectors[i].SetLen(len(part))
	}
	return n, r.raw.Control(func(fd uintptr) { _, _ = call(unix.SYS_WRITEV, fd, vectors[:n]) }) // what the kernel refuses is lost
}

// Wake makes Read return.
func (r reader) Wake() {
	_ = r.file.SetReadDeadline(time.Unix(1, 0)) // it fails only once closed
}

func (reader) BatchSize() int { return offload.MaxJoined }
func (r reader) Close() error { return r.file.Close() }
