package clock

import (
	"crypto/rand"
	"encoding/binary"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

var unbiasedTime = windows.NewLazySystemDLL("kernel32.dll").NewProc("QueryUnbiasedInterruptTime")

// sinceBoot counts sleep and hibernation. Fast Startup is a hibernation, and no new boot.
func sinceBoot() time.Duration { return windows.DurationSinceBoot() }

func slept(boot time.Duration, _ time.Time) time.Duration {
	var awake uint64 // in units of 100 ns
	_, _, _ = unbiasedTime.Call(uintptr(unsafe.Pointer(&awake)))
	return boot - time.Duration(awake)*100
}

// Machine implements Clock. Windows sets the hardware clock whenever it sets the time, so there is no Lag.
// It keeps that clock in local time, which can miss a change to summer time.
func (s System) Machine() Machine {
	return Machine{BootID: bootID(), Battery: bootedAfter(lastShutdown(), s.Now()), Missed: time.Hour}
}

// bootKey is a volatile key, which Windows never writes to the disk. So a value in it lasts for one boot at most.
const bootKey, bootValue = `SOFTWARE\qmesh-boot`, "ID"

// bootID prefers the machine's key, which only an administrator can make. A user's own ends when that user signs out.
func bootID() string {
	for _, root := range []registry.Key{registry.LOCAL_MACHINE, registry.CURRENT_USER} {
		if id := readBootID(root); id != "" {
			return id
		}
		if writeBootID(root) == nil {
			return readBootID(root)
		}
	}
	return ""
}

// NewBoot gives this run of the machine another id, so that no earlier reading of Boot compares with a later one.
// It needs an administrator.
func NewBoot() error { return writeBootID(registry.LOCAL_MACHINE) }

func readBootID(root registry.Key) string {
	key, err := registry.OpenKey(root, bootKey, registry.QUERY_VALUE)
	if err != nil {
		return ""
	}
	defer key.Close()
	id, _, _ := key.GetStringValue(bootValue)
	return id
}

// Package registry cannot make a volatile key.
var createKey = windows.NewLazySystemDLL("advapi32.dll").NewProc("RegCreateKeyExW")

func writeBootID(root registry.Key) error {
	const volatile = 1
	var key registry.Key
	if status, _, _ := createKey.Call(uintptr(root), uintptr(unsafe.Pointer(windows.StringToUTF16Ptr(bootKey))),
		0, 0, volatile, registry.SET_VALUE, 0, uintptr(unsafe.Pointer(&key)), 0); status != 0 {
		return windows.Errno(status)
	}
	defer key.Close()
	return key.SetStringValue(bootValue, rand.Text())
}

// lastShutdown returns when Windows last shut down in full, or zero if it never has.
func lastShutdown() time.Time {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, `SYSTEM\CurrentControlSet\Control\Windows`, registry.QUERY_VALUE)
	if err != nil {
		return time.Time{}
	}
	defer key.Close()
	var at windows.Filetime
	value, _, _ := key.GetBinaryValue("ShutdownTime")
	if _, err := binary.Decode(value, binary.LittleEndian, &at); err != nil {
		return time.Time{}
	}
	return time.Unix(0, at.Nanoseconds())
}
