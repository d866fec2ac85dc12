//go:build unix

package cli

import (
	"errors"
	"os"
	"syscall"
)

// becomeOwner gives up root for the user who owns a directory.
func becomeOwner(dir string) error {
	info, err := os.Stat(dir)
	if err != nil || os.Geteuid() != 0 {
		return nil // there is nothing to give up, or connecting will explain what is missing
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return nil
	}
	return become(int(owner.Uid), int(owner.Gid))
}

func become(user, group int) error {
	return errors.Join(syscall.Setgroups(nil), syscall.Setgid(group), syscall.Setuid(user))
}
