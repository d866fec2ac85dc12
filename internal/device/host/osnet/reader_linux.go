package osnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"qmesh/internal/device/tunnel/offload"
	"qmesh/internal/device/tunnel/wg"
)

const (
	// A Read stops at batchBytes, so that the next large frame has a batch to itself.
	batchBytes = 16 << 10
	// The calls here never block, so they go round Go's scheduler, whose monitor thread each would wake. But only
	// that thread can take a lone core from a busy reader and give it to a removal order, so after quietBatches it is woken.
	quietBatches = 16
)

// A reader is a TUN interface with offloads, whose Read can be interrupted.
type reader struct {
	file    *os.File
	raw     syscall.RawConn
	joinUDP bool
	*reading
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
	r := reader{file: os.NewFile(uintptr(fd), "/dev/net/tun"), reading: &reading{frame: make([]byte, offload.HeaderSize+1<<16)}}
	r.attempt = r.fill
	r.joinUDP = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, offloads|unix.TUN_F_USO4|unix.TUN_F_USO6) == nil // since Linux 6.2
	r.raw, err = r.file.SyscallConn()
	return r, request.Name(), err
}

// packetsPerSend is how many full packets one segmented UDP send holds, once they are sealed. TCP is asked
// for no more in a frame, or each would leave a remainder that costs a send, a read and a write of its own.
func packetsPerSend(mtu int) int {
	const sendBytes = 65000
	return min(offload.MaxJoined, sendBytes/(mtu+wg.Overhead))
}

// A reading is the state of Read.
type reading struct {
	frame    []byte
	splitter offload.Splitter
	// inARow counts the batches since the interface was last waited for.
	inARow int

	bufs      [][]byte
	sizes     []int
	offset, n int
	errno     syscall.Errno
	attempt   func(fd uintptr) bool // fill, bound once
}

// Read waits for a packet, and takes those that are ready behind it. It returns none after Wake.
func (r reader) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	r.bufs, r.sizes, r.offset, r.n = bufs, sizes, offset, 0
	err := r.raw.Read(r.attempt)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return 0, r.file.SetReadDeadline(time.Time{})
	case err == nil && r.n == 0:
		err = r.errno
	case err == nil:
		return r.n, nil
	}
	return 0, &fs.PathError{Op: "read", Path: r.file.Name(), Err: err}
}

func (r *reading) fill(fd uintptr) (done bool) {
	r.inARow++
	for total, first := 0, true; r.n < len(r.bufs); {
		if r.splitter.More() {
			r.sizes[r.n] = r.splitter.Next(r.bufs[r.n][r.offset:])
			total, r.n = total+r.sizes[r.n], r.n+1
			continue
		}
		if total >= batchBytes || !r.readFrame(fd, first && r.inARow > quietBatches) {
			break
		}
		first = false
	}
	if r.n == 0 && r.errno == unix.EAGAIN {
		r.inARow = 0
		return false
	}
	return true
}

func (r *reading) readFrame(fd uintptr, announce bool) bool {
	var size uintptr
	if announce {
		size, _, r.errno = unix.Syscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&r.frame[0])), uintptr(len(r.frame)))
	} else {
		size, _, r.errno = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&r.frame[0])), uintptr(len(r.frame)))
	}
	if r.errno == 0 {
		r.splitter.Reset(r.frame[:size])
	}
	return r.errno == 0
}

// A writing is the state of one Write.
type writing struct {
	vectors []unix.Iovec
	attempt func(fd uintptr)
}

var writings = sync.Pool{New: func() any {
	w := new(writing)
	w.attempt = func(fd uintptr) { // what the kernel refuses is lost
		_, _, _ = unix.RawSyscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&w.vectors[0])), uintptr(len(w.vectors)))
	}
	return w
}}

// Write hands over the first packet and those that it can join to it, and returns how many.
func (r reader) Write(bufs [][]byte, offset int) (int, error) {
	w := writings.Get().(*writing)
	defer writings.Put(w)
	w.vectors = w.vectors[:0]
	for i, part := range offload.Join(make([][]byte, 0, offload.MaxJoined), bufs, offset, r.joinUDP) {
		w.vectors = append(w.vectors, unix.Iovec{Base: &part[0]})
		w.vectors[i].SetLen(len(part))
	}
	return len(w.vectors), r.raw.Control(w.attempt)
}

// Wake makes Read return.
func (r reader) Wake() {
	_ = r.file.SetReadDeadline(time.Unix(1, 0)) // it fails only once closed
}

func (reader) BatchSize() int { return offload.MaxJoined }
func (r reader) Close() error { return r.file.Close() }
