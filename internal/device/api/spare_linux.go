package api

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// runtimeDir is in memory, and only root or the service can make it.
const runtimeDir = "/run/qmesh"

// SpareDir names the directory that holds the socket of a state directory whose own disk cannot.
func SpareDir(dir string) (string, error) {
	var info unix.Stat_t
	err := unix.Stat(dir, &info)
	return fmt.Sprintf("%s/%x-%x", runtimeDir, info.Dev, info.Ino), os.NewSyscallError("stat", err)
}
