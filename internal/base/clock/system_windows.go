package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

var unbiasedTime = windows.NewLazySystemDLL("kernel32.dll").NewProc("QueryUnbiasedInterruptTime")

func sinceBoot() time.Duration { return windows.DurationSinceBoot() }

func slept(boot time.Duration, _ time.Time) time.Duration {
	var awake uint64 // in units of 100 ns
	_, _, _ = unbiasedTime.Call(uintptr(unsafe.Pointer(&awake)))
	return boot - time.Duration(awake)*100
}

// Machine implements Clock. It claims nothing, so a stored lease never counts.
func (System) Machine() Machine { return Machine{} }
