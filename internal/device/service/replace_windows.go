package service

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Windows replaces no program while it runs. So a command that stays in a user's background waits on an event, which the uninstaller sets.
var replacing = windows.StringToUTF16Ptr(`Global\qmesh-replacing`)

// Replacing returns a channel that is closed when the uninstaller wants this process to end. It is nil if the event cannot be had.
func Replacing() <-chan struct{} {
	access, err := windows.SecurityDescriptorFromString("D:(A;;GA;;;SY)(A;;GA;;;BA)(A;;0x100000;;;WD)") // everyone may wait on it
	if err != nil {
		return nil
	}
	attributes := windows.SecurityAttributes{Length: uint32(unsafe.Sizeof(windows.SecurityAttributes{})), SecurityDescriptor: access}
	const manualReset = 1
	event, _ := windows.CreateEventEx(&attributes, replacing, manualReset, windows.SYNCHRONIZE) // it is also an error that another made it
	if event == 0 {
		return nil
	}
	set := make(chan struct{})
	go func() { // the handle stays open, since the event's end is how EndWaiters sees that of the process
		if _, err := windows.WaitForSingleObject(event, windows.INFINITE); err == nil {
			close(set)
		}
	}()
	return set
}

// EndWaiters asks the processes that called Replacing to end, and gives them a few seconds.
func EndWaiters() error {
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		event, err := windows.OpenEvent(windows.EVENT_MODIFY_STATE, false, replacing)
		if errors.Is(err, windows.ERROR_FILE_NOT_FOUND) {
			return nil
		} else if err != nil {
			return err
		}
		if err := errors.Join(windows.SetEvent(event), windows.CloseHandle(event)); err != nil {
			return err
		}
	}
	return errors.New("a page for staff is still open, so Windows may ask to restart")
}
