//go:build !windows

package errno

import "syscall"

func unixName(number syscall.Errno) syscall.Errno { return number }
