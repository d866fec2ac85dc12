package cli

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
)

// defaultState is where the packaged service keeps its state for root, and a
// directory of their own for anyone else.
func defaultState() string {
	config, err := os.UserConfigDir()
	if err != nil || (runtime.GOOS == "linux" && os.Geteuid() == 0) {
		return "/var/lib/qmesh"
	}
	return filepath.Join(config, "qmesh", "state")
}

// giveToCaller hands a private file that root wrote under sudo to the user who
// ran sudo, who could not carry it anywhere otherwise.
func giveToCaller(name string, getenv func(string) string) {
	if uid, err := strconv.Atoi(getenv("SUDO_UID")); err == nil && os.Geteuid() == 0 {
		_ = os.Lchown(name, uid, -1) // a USB stick's file system may have no owners
	}
}
