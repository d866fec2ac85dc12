package cli

import (
	"runtime"
	"unsafe"

	"github.com/spf13/cobra"
	"golang.org/x/sys/windows"

	"qmesh/internal/device/service"
)

const hasPage = true

func replacing() <-chan struct{} { return service.Replacing() }

// Cobra would otherwise refuse to run any command that the Start menu has started.
func init() { cobra.MousetrapHelpText = "" }

// openInBrowser also closes the console that the menu's shortcut came with. One that a shell shares stays.
func openInBrowser(link string) error {
	runtime.LockOSThread() // for COM, which a browser's handler may use
	defer runtime.UnlockOSThread()
	if windows.CoInitializeEx(0, windows.COINIT_APARTMENTTHREADED|windows.COINIT_DISABLE_OLE1DDE) == nil {
		defer windows.CoUninitialize()
	}
	if err := windows.ShellExecute(0, nil, windows.StringToUTF16Ptr(link), nil, nil, windows.SW_SHOWNORMAL); err != nil {
		return err
	}
	kernel := windows.NewLazySystemDLL("kernel32.dll")
	var first uint32
	if sharers, _, _ := kernel.NewProc("GetConsoleProcessList").Call(uintptr(unsafe.Pointer(&first)), 1); sharers == 1 {
		_, _, _ = kernel.NewProc("FreeConsole").Call() // at worst the window stays
	}
	return nil
}
