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
func (System) Machine() Machine {
	m := machine(os.DirFS("/"), time.Now())
	m.Synchronised = synchronised()
	m.Unset = !m.Battery && !m.Synchronised
	return m
}

// synchronised reports whether a time server has set the clock. A sandbox may refuse the system call, but not timesyncd's file.
func synchronised() bool {
	if _, err := os.Stat("/run/systemd/timesync/synchronized"); err == nil {
		return true
	}
	state, err := unix.Adjtimex(&unix.Timex{})
	return err == nil && state != unix.TIME_ERROR
}

// machine leaves the safe answer for a file that cannot be read.
//
// The kernel says only that it set the time from a hardware clock, as it does from
// one that has no battery and restarts in 1970. fake-hwclock or systemd-timesyncd then
// move the time on to the last shutdown, so that days without power look like seconds.
// They leave the hardware clock alone, so it has to agree.
func machine(root fs.FS, wall time.Time) Machine {
	m := Machine{BootID: readText(root, "proc/sys/kernel/random/boot_id")}
	// A container may count from a boot of its own, and another at its next start.
	if _, offset, _ := strings.Cut(readText(root, "proc/self/timens_offsets"), "boottime"); m.BootID != "" && strings.Trim(offset, " 0") != "" {
		m.BootID += " " + strings.Join(strings.Fields(offset), " ")
	}
	hardware, ok := hardwareTime(root)
	if !ok {
		return m
	}
	// A clock in local time, as beside Windows, misses a change to summer time while the machine is off.
	if strings.HasSuffix(readText(root, "etc/adjtime"), "LOCAL") {
		_, offset := wall.Zone()
		hardware, m.Missed = hardware.Add(-time.Duration(offset)*time.Second), time.Hour
	}
	lag := wall.Sub(hardware)
	m.Battery, m.Lag = lag.Abs() <= hardwareSlack, max(lag, 0)
	return m
}

// hardwareTime reads the clock from which the kernel set the time, as if it kept UTC.
func hardwareTime(root fs.FS) (time.Time, bool) {
	clocks, _ := fs.Glob(root, "sys/class/rtc/rtc*") // the pattern is sound
	for _, dir := range clocks {
		if readText(root, dir+"/hctosys") == "1" {
			seconds, err := strconv.ParseInt(readText(root, dir+"/since_epoch"), 10, 64)
			return time.Unix(seconds, 0), err == nil
		}
	}
	return time.Time{}, false
}

func readText(root fs.FS, name string) string {
	text, _ := fs.ReadFile(root, name)
	return strings.TrimSpace(string(text))
}
