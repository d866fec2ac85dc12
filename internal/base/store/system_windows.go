package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

func rename(from, to string) error { return move(from, to, windows.MOVEFILE_REPLACE_EXISTING) }

// claim renames a file unless the name is taken.
func claim(temp, name string) error { return move(temp, name, 0) }

// move returns once the new name is on the disk, which os.Rename does not wait for.
func move(from, to string, flags uint32) error {
	source, sourceErr := windows.UTF16PtrFromString(from)
	target, targetErr := windows.UTF16PtrFromString(to)
	err := errors.Join(sourceErr, targetErr)
	if err == nil {
		err = whenFree(func() error { return windows.MoveFileEx(source, target, flags|windows.MOVEFILE_WRITE_THROUGH) },
			windows.ERROR_ACCESS_DENIED) // which is the answer while the target is open
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}

// sharingPatience is how long a virus scanner, an indexer or a backup may keep a file to itself.
const sharingPatience = 2 * time.Second

// heldByAnother reports whether an error says that another program has the file open, and will not share it.
func heldByAnother(err error) bool { return errors.Is(err, windows.ERROR_SHARING_VIOLATION) }

// whenFree repeats an operation for a while, if the file is held by another program or the error is one of those given.
func whenFree(try func() error, passing ...error) error {
	for deadline := time.Now().Add(sharingPatience); ; time.Sleep(10 * time.Millisecond) {
		err := try()
		if again := heldByAnother(err) || slices.Contains(passing, err); !again || time.Now().After(deadline) {
			return err
		}
	}
}

// SyncDir does nothing, as every rename here is written through.
func SyncDir(string) error { return nil }

// private grants the user, the system and administrators everything, and inherits nothing: what 0700 means elsewhere.
// In the service's directory it leaves the user out, since all of an administrator's programs run as that user, elevated or not.
func private(dir, inheritance string) (*windows.SECURITY_DESCRIPTOR, error) {
	if inServiceDir(dir) {
		return windows.SecurityDescriptorFromString(fmt.Sprintf("O:BAD:P(A;%s;FA;;;SY)(A;%[1]s;FA;;;BA)", inheritance))
	}
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	return windows.SecurityDescriptorFromString(fmt.Sprintf("D:P(A;%s;FA;;;%s)(A;%[1]s;FA;;;SY)(A;%[1]s;FA;;;BA)", inheritance, user.User.Sid))
}

// Seclude closes a directory, and all that is or will be in it, to other users.
func Seclude(dir string) error {
	descriptor, err := private(dir, "OICI")
	if err != nil {
		return err
	}
	list, _, err := descriptor.DACL()
	if err == nil {
		err = windows.SetNamedSecurityInfo(dir, windows.SE_FILE_OBJECT,
			windows.DACL_SECURITY_INFORMATION|windows.PROTECTED_DACL_SECURITY_INFORMATION, nil, nil, list, nil)
	}
	if err != nil {
		return &os.PathError{Op: "make private", Path: dir, Err: err}
	}
	return nil
}

// createPrivate makes a file that is private from its first instant, whatever its directory allows.
func createPrivate(dir, prefix string) (*os.File, error) {
	name := filepath.Join(dir, prefix+rand.Text())
	descriptor, descriptorErr := private(dir, "")
	wide, nameErr := windows.UTF16PtrFromString(name)
	if err := errors.Join(descriptorErr, nameErr); err != nil {
		return nil, err
	}
	h, err := windows.CreateFile(wide, windows.GENERIC_WRITE, 0, attributes(descriptor), windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
	if err != nil {
		return nil, &os.PathError{Op: "create", Path: name, Err: err}
	}
	return os.NewFile(uintptr(h), name), nil
}

func attributes(descriptor *windows.SECURITY_DESCRIPTOR) *windows.SecurityAttributes {
	return &windows.SecurityAttributes{Length: uint32(unsafe.Sizeof(windows.SecurityAttributes{})), SecurityDescriptor: descriptor}
}

// fileID tells a file from its copies. It asks for no access to the contents, so no other program can hold it up.
func fileID(name string) (string, error) {
	wide, err := windows.UTF16PtrFromString(name)
	if err != nil {
		return "", err
	}
	const shareAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	h, err := windows.CreateFile(wide, windows.FILE_READ_ATTRIBUTES, shareAll, nil, windows.OPEN_EXISTING, 0, 0)
	if err != nil {
		return "", &os.PathError{Op: "open", Path: name, Err: err}
	}
	var info windows.ByHandleFileInformation
	var abilities uint32
	err = errors.Join(windows.GetFileInformationByHandle(h, &info),
		windows.GetVolumeInformationByHandle(h, nil, 0, nil, nil, &abilities, nil, 0), windows.CloseHandle(h))
	return idOf(info, abilities), err
}

// idOf goes by the file's index, which on NTFS counts the reuses of its record. On FAT the index is only a place in
// the directory, which a restored file can take again, so there it adds the time of birth. FAT keeps that in local time,
// and Windows shifts it by today's zone. All zones differ by quarters of an hour, so those are left out.
func idOf(info windows.ByHandleFileInformation, volume uint32) string {
	id := fmt.Sprintf("%d %d %d", info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow)
	if volume&windows.FILE_SUPPORTS_OPEN_BY_FILE_ID != 0 {
		return id
	}
	return fmt.Sprintf("%s %d", id, info.CreationTime.Nanoseconds()%int64(15*time.Minute))
}
