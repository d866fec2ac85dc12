//go:build unix

package wan

import (
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

const tableSize = unsafe.Sizeof(table{})

func mapTable(dir string, create bool) (*table, error) {
	flags := os.O_RDWR
	if create {
		flags |= os.O_CREATE | os.O_EXCL
	}
	file, err := os.OpenFile(filepath.Join(dir, tableFile), flags, 0o600)
	if err != nil {
		return nil, fmt.Errorf("opening the lab's network: %w", err)
	}
	defer file.Close()
	if err := file.Truncate(int64(tableSize)); err != nil {
		return nil, fmt.Errorf("sizing the lab's network: %w", err)
	}
	memory, err := unix.MmapPtr(int(file.Fd()), 0, nil, tableSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping the lab's network: %w", err)
	}
	return (*table)(memory), nil
}

func unmapTable(t *table) error { return unix.MunmapPtr(unsafe.Pointer(t), tableSize) }
