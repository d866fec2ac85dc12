package wan

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"qmesh/internal/network/udp"
)

// unreadFor returns how long ago the kernel received the datagram that was read last.
func unreadFor(conn *udp.Conn) (unread time.Duration) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails only once closed
			var stamp unix.Timespec
			if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&stamp))); errno == 0 {
				unread = max(0, time.Since(time.Unix(stamp.Unix())))
			}
		})
	}
	return unread
}
