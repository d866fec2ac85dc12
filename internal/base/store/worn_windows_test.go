package store

import (
	"io/fs"
	"testing"

	"golang.org/x/sys/windows"
)

func TestWindowsErrorsShowAWornDisk(t *testing.T) {
	for cause, want := range map[windows.Errno]bool{windows.ERROR_WRITE_PROTECT: true, windows.ERROR_CRC: true, windows.ERROR_DISK_FULL: false} {
		if Worn(&fs.PathError{Err: cause}) != want {
			t.Errorf("whether %q means a worn disk: %t", cause, !want)
		}
	}
}
