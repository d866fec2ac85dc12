package clock

import (
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSuspendClock bypasses the runtime, for the reason that package udp gives.
func readSuspendClock(ts *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(ts)), 0); errno != 0 {
		return errno
	}
	return nil
}

// hardwareSlack allows for the drift between the two clocks since the machine booted.
const hardwareSlack = 5 * time.Second

// Machine implements Clock.
func (System) Machine() Machine { return machine(os.DirFS("/"), time.Now()) }

// machine leaves the safe answer for a file that cannot be read.
//
// The kernel says only that it set the time from a hardware clock, as it does from
// one that has no battery and restarts in 1970. fake-hwclock or systemd-timesyncd then
// move the time on to the last shutdown, so that days without power look like seconds.
// They leave the hardware clock alone, so it has to agree.
func machine(root fs.FS, wall time.Time) Machine {
	read := func(name string) string {
		text, _ := fs.ReadFile(root, name)
		return strings.TrimSpace(string(text))
	}
	hardware, err := strconv.ParseInt(read("sys/class/rtc/rtc0/since_epoch"), 10, 64)
	agrees := err == nil && wall.Sub(time.Unix(hardware, 0)).Abs() <= hardwareSlack
	return Machine{
		BootID:  read("proc/sys/kernel/random/boot_id"),
		Battery: agrees && read("sys/class/rtc/rtc0/hctosys") == "1",
	}
}
