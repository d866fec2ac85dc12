package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
		err = windows.MoveFileEx(source, target, flags|windows.MOVEFILE_WRITE_THROUGH)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return nil
}

// SyncDir does nothing, as every rename here is written through.
func SyncDir(string) error { return nil }

// private grants the user, the system and administrators everything, and inherits nothing: what 0700 means elsewhere.
func private(inheritance string) (*windows.SECURITY_DESCRIPTOR, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	return windows.SecurityDescriptorFromString(fmt.Sprintf("D:P(A;%s;FA;;;%s)(A;%[1]s;FA;;;SY)(A;%[1]s;FA;;;BA)", inheritance, user.User.Sid))
}

// Seclude closes a directory, and all that is or will be in it, to other users.
func Seclude(dir string) error {
	descriptor, err := private("OICI")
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
	descriptor, descriptorErr := private("")
	wide, nameErr := windows.UTF16PtrFromString(name)
	if err := errors.Join(descriptorErr, nameErr); err != nil {
		return nil, err
	}
	attributes := windows.SecurityAttributes{SecurityDescriptor: descriptor}
	attributes.Length = uint32(unsafe.Sizeof(attributes))
	h, err := windows.CreateFile(wide, windows.GENERIC_WRITE, 0, &attributes, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
	if err != nil {
		return nil, &os.PathError{Op: "create", Path: name, Err: err}
	}
	return os.NewFile(uintptr(h), name), nil
}

// fileID tells a file from its copies, by an index that counts the reuses of its record.
func fileID(name string) (string, error) {
	f, err := os.Open(name)
	if err != nil {
		return "", err
	}
	var info windows.ByHandleFileInformation
	err = windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &info)
	return fmt.Sprintf("%d %d %d", info.VolumeSerialNumber, info.FileIndexHigh, info.FileIndexLow), errors.Join(err, f.Close())
}
