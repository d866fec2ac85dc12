package cli

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
)

// serviceState is the packaged service's directory.
const serviceState = "/var/lib/qmesh"

// defaultState gives a user who is not root a directory of their own, unless they
// have none and the service has one. Then they most likely forgot sudo, and should
// hear that, instead of being told to join again.
func defaultState() string {
	config, err := os.UserConfigDir()
	own := filepath.Join(config, "qmesh", "state")
	if local, localErr := os.UserCacheDir(); runtime.GOOS == "windows" && localErr == nil { // %LocalAppData%
		return preferService(stopRoaming(own, filepath.Join(local, "qmesh", "state")))
	}
	onlyServiceHasOne := func() bool { return !exists(own) && exists(serviceState) }
	if err != nil || runtime.GOOS == "linux" && (os.Geteuid() == 0 || onlyServiceHasOne()) {
		return serviceState
	}
	return own
}

// stopRoaming moves a device out of a Windows profile's roaming part, which would copy its
// key to each machine that the user signs in to. It stays there while a daemon has it open.
func stopRoaming(roaming, local string) string {
	if exists(local) || !exists(roaming) {
		return local
	}
	if os.MkdirAll(filepath.Dir(local), 0o700) != nil || os.Rename(roaming, local) != nil {
		return roaming
	}
	return local
}

func exists(name string) bool {
	_, err := os.Stat(name)
	return err == nil
}

// giveToCaller hands a private file that root wrote under sudo to the user who
// ran sudo, who could not carry it anywhere otherwise.
func giveToCaller(name string, getenv func(string) string) {
	if uid, err := strconv.Atoi(getenv("SUDO_UID")); err == nil && os.Geteuid() == 0 {
		_ = os.Lchown(name, uid, -1) // a USB stick's file system may have no owners
	}
}
