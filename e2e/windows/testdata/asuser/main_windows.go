// Asuser runs a command without the administrators' group, as an ordinary user's are run.
package main

import (
	"log"
	"os"
	"os/exec"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

func main() {
	admins, err := windows.CreateWellKnownSid(windows.WinBuiltinAdministratorsSid)
	if err != nil {
		log.Fatal(err)
	}
	var own, restricted windows.Token
	if err := windows.OpenProcessToken(windows.CurrentProcess(), windows.TOKEN_ALL_ACCESS, &own); err != nil {
		log.Fatal(err)
	}
	if ok, _, err := windows.NewLazySystemDLL("advapi32.dll").NewProc("CreateRestrictedToken").Call(uintptr(own), 0,
		1, uintptr(unsafe.Pointer(&windows.SIDAndAttributes{Sid: admins})), 0, 0, 0, 0, uintptr(unsafe.Pointer(&restricted))); ok == 0 {
		log.Fatal(err)
	}
	cmd := exec.Command(os.Args[1], os.Args[2:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Token: syscall.Token(restricted)}
	if err := cmd.Run(); err != nil {
		log.Fatal(err)
	}
}
