//go:build unix

package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// checkApart refuses a key whose files the desk's user could read or replace. That user owns the state directory.
func (a *app) checkApart(keyFile string) error {
	state, err := os.Stat(a.state)
	if err != nil {
		return err
	}
	desks := state.Sys().(*syscall.Stat_t).Uid
	if desks == 0 {
		a.notef("WARNING: root owns %s, so the desk runs as root, and whoever breaks into it can read this key. The package gives it a user of its own.", a.state)
		return nil
	}
	path, err := realPath(keyFile)
	for depth := 0; err == nil; depth, path = depth+1, filepath.Dir(path) {
		var info fs.FileInfo
		if info, err = os.Stat(path); err != nil {
			break
		}
		if info.Sys().(*syscall.Stat_t).Uid == desks || exposed(info.Mode(), depth) {
			return withNext(fmt.Errorf("the desk's user, who owns %s, could get at the key by way of %s", a.state, path),
				"run the agent with sudo, with the key and its record in a folder of root's that has mode 700")
		}
		if path == filepath.Dir(path) {
			break
		}
	}
	return err
}

// exposed reports whether others could misuse a key (at depth 0), its folder, or one above that.
func exposed(mode fs.FileMode, depth int) bool {
	if depth == 0 {
		return mode&0o077 != 0
	}
	onlyOwnEntries := depth > 1 && mode&fs.ModeSticky != 0
	return mode&0o022 != 0 && !onlyOwnEntries
}
