package errno

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/windows"
)

var unixNames = map[syscall.Errno]syscall.Errno{
	windows.WSAEADDRINUSE:    syscall.EADDRINUSE,
	windows.WSAEADDRNOTAVAIL: syscall.EADDRNOTAVAIL,
	windows.WSAECONNREFUSED:  syscall.ECONNREFUSED,
	windows.WSAECONNRESET:    syscall.ECONNRESET,
	windows.WSAEHOSTUNREACH:  syscall.EHOSTUNREACH,
	windows.WSAEINVAL:        syscall.EINVAL,
	windows.WSAENETUNREACH:   syscall.ENETUNREACH,
	// A socket's overlapped call may end with one of these instead.
	windows.ERROR_CONNECTION_REFUSED:  syscall.ECONNREFUSED,
	windows.ERROR_NETNAME_DELETED:     syscall.ECONNRESET,
	windows.ERROR_HOST_UNREACHABLE:    syscall.EHOSTUNREACH,
	windows.ERROR_NETWORK_UNREACHABLE: syscall.ENETUNREACH,

	windows.ERROR_DISK_FULL:           syscall.ENOSPC,
	windows.ERROR_HANDLE_DISK_FULL:    syscall.ENOSPC,
	windows.ERROR_DISK_QUOTA_EXCEEDED: syscall.EDQUOT,

	windows.ERROR_WRITE_PROTECT:         syscall.EROFS,
	windows.ERROR_CRC:                   syscall.EIO,
	windows.ERROR_IO_DEVICE:             syscall.EIO,
	windows.ERROR_READ_FAULT:            syscall.EIO,
	windows.ERROR_WRITE_FAULT:           syscall.EIO,
	windows.ERROR_DEVICE_HARDWARE_ERROR: syscall.EIO,
}

func unixName(number syscall.Errno) syscall.Errno { return cmp.Or(unixNames[number], number) }
