//go:build unix

// Package mapped shares a value among the processes of one machine, through a file.
package mapped

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Open maps a file as a T, which must hold no pointers. The file is sparse, so only what is written takes room.
func Open[T any](name string, create bool) (value *T, err error) {
	flags := os.O_RDWR
	if create {
		flags |= os.O_CREATE | os.O_EXCL
	}
	file, err := os.OpenFile(name, flags, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := unsafe.Sizeof(*value)
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.MmapPtr(int(file.Fd()), 0, nil, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", name, err)
	}
	return (*T)(memory), nil
}

// Close releases what Open returned.
func Close[T any](value *T) error {
	return unix.MunmapPtr(unsafe.Pointer(value), unsafe.Sizeof(*value))
}
