package clock

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const suspendClock = unix.CLOCK_BOOTTIME

// Machine implements Clock. A file that cannot be read leaves the safe answer.
func (System) Machine() Machine {
	read := func(name string) string {
		text, _ := os.ReadFile(name)
		return strings.TrimSpace(string(text))
	}
	return Machine{
		BootID:  read("/proc/sys/kernel/random/boot_id"),
		Battery: read("/sys/class/rtc/rtc0/hctosys") == "1",
	}
}
