package store

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// ServiceDir returns the state directory of the Windows service.
var ServiceDir = sync.OnceValue(func() string {
	data, _ := windows.KnownFolderPath(windows.FOLDERID_ProgramData, 0)
	return filepath.Join(cmp.Or(data, `C:\ProgramData`), "qmesh")
})

// ServiceKey is the service's key under HKEY_LOCAL_MACHINE, which only administrators can write.
const ServiceKey = `SOFTWARE\qmesh`

// claimedValue, in ServiceKey, names the directory that ClaimServiceDir has made.
const claimedValue = "State"

// IsServiceDir reports whether a path names ServiceDir. It needs no leave to enter that.
func IsServiceDir(dir string) bool {
	whole, _ := filepath.Abs(dir)
	return strings.EqualFold(whole, ServiceDir())
}

func inServiceDir(dir string) bool {
	whole, _ := filepath.Abs(dir)
	below, err := filepath.Rel(ServiceDir(), whole)
	return err == nil && filepath.IsLocal(below)
}

// ServiceDirClaimed reports whether the service has ever been set up on this machine.
func ServiceDirClaimed() bool {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, ServiceKey, registry.QUERY_VALUE)
	if err != nil {
		return false
	}
	defer key.Close()
	dir, _, err := key.GetStringValue(claimedValue)
	return err == nil && IsServiceDir(dir)
}

// ClaimServiceDir makes sure that ServiceDir has been closed to ordinary users since it was made.
//
// Any user can make a folder in ProgramData, put keys of their own in it and keep it open. A new access list would
// undo none of that. So a folder that was not made here is moved aside, and its new name is returned.
func ClaimServiceDir() (aside string, err error) {
	claimed := ServiceDirClaimed()
	if aside, err = claimDir(ServiceDir(), claimed); err != nil || claimed {
		return aside, err
	}
	key, _, err := registry.CreateKey(registry.LOCAL_MACHINE, ServiceKey, registry.QUERY_VALUE|registry.SET_VALUE)
	if err != nil {
		return aside, err
	}
	return aside, errors.Join(key.SetStringValue(claimedValue, ServiceDir()), flushKey(key), key.Close())
}

func claimDir(dir string, claimed bool) (aside string, err error) {
	info, err := os.Lstat(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return "", makePrivateDir(dir)
	} else if err != nil {
		return "", err
	}
	if claimed && info.Mode().Type() == fs.ModeDir { // and not a link or a junction
		// An administrator may have deleted the first one since.
		if ours, err := ownedByUs(dir); err != nil {
			return "", err
		} else if ours {
			return "", Seclude(dir)
		}
	}
	aside = dir + ".untrusted-" + rand.Text()[:8]
	if err := claim(dir, aside); err != nil {
		return "", fmt.Errorf("qmesh did not make %s, and cannot move it aside: %w; restart the machine, or delete the folder", dir, err)
	}
	return aside, makePrivateDir(dir)
}

// ownedByUs reports whether a file belongs to the system, the administrators or this process's user.
func ownedByUs(name string) (bool, error) {
	descriptor, err := windows.GetNamedSecurityInfo(name, windows.SE_FILE_OBJECT, windows.OWNER_SECURITY_INFORMATION)
	if err != nil {
		return false, &os.PathError{Op: "read the owner of", Path: name, Err: err}
	}
	owner, _, ownerErr := descriptor.Owner()
	user, userErr := windows.GetCurrentProcessToken().GetTokenUser()
	if err := errors.Join(ownerErr, userErr); err != nil {
		return false, err
	}
	return owner.IsWellKnown(windows.WinLocalSystemSid) || owner.IsWellKnown(windows.WinBuiltinAdministratorsSid) || owner.Equals(user.User.Sid), nil
}

// makePrivateDir makes a directory that is private from its first instant. It fails if the name is taken.
func makePrivateDir(dir string) error {
	descriptor, descriptorErr := private(dir, "OICI")
	wide, nameErr := windows.UTF16PtrFromString(dir)
	if err := errors.Join(descriptorErr, nameErr); err != nil {
		return err
	}
	if err := windows.CreateDirectory(wide, attributes(descriptor)); err != nil {
		return &os.PathError{Op: "mkdir", Path: dir, Err: err}
	}
	return nil
}

var regFlushKey = windows.NewLazySystemDLL("advapi32.dll").NewProc("RegFlushKey")

// flushKey makes a key durable, or a power cut could leave the device's own keys in a folder that looks foreign.
func flushKey(key registry.Key) error {
	if status, _, _ := regFlushKey.Call(uintptr(key)); status != 0 {
		return windows.Errno(status)
	}
	return nil
}
