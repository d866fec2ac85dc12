//go:build unix

package device

import (
	"os"
	"syscall"
)

// input is the standard input, read without blocking a thread. Go 1.26 can overlook a thread that begins to block just as a
// collection stops the world. The process then stands still until its next timer, and one that is starting has none for a
// minute. See journal/bugs/lab-daemon-stood-still-as-it-started.md.
func input() (*os.File, error) {
	if err := syscall.SetNonblock(syscall.Stdin, true); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(syscall.Stdin), "stdin"), nil
}
