package batch

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// A yielder gives way to goroutines whose sockets have become readable. runtime.Gosched does not: Go asks
// the kernel about those only when nothing else can run, or every 10 ms. So this waits for a file too, one that is ready at once.
type yielder struct{ file *os.File }

func (y *yielder) yield() {
	if y.file == nil {
		fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			return // Go still preempts the worker
		}
		y.file = os.NewFile(uintptr(fd), "yield")
	}
	raw, _ := y.file.SyscallConn() // fails only for a nil file
	signalled := false
	_ = raw.Read(func(fd uintptr) (done bool) {
		if !signalled {
			_, err := unix.Write(int(fd), one[:])
			signalled = true
			return err != nil
		}
		return true
	})
}

// one is added to the file's counter, which is never read: every write is a new event.
var one = func() (b [8]byte) {
	binary.NativeEndian.PutUint64(b[:], 1)
	return b
}()

func (y *yielder) close() { y.file.Close() }
