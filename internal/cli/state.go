package cli

import (
	"os"
	"path/filepath"
	"runtime"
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
