package daemon

import (
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// machineMemory returns the bytes that this process may have, or 0 if that is not known.
func machineMemory() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	most := int64(info.Totalram) * int64(info.Unit) //nolint:gosec // no machine has that much
	groups, _ := os.ReadFile("/proc/self/cgroup")
	_, group, _ := strings.Cut(string(groups), "0::")
	text, _ := os.ReadFile(path.Join("/sys/fs/cgroup", strings.TrimSpace(group), "memory.max"))
	if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil { // it is "max" if there is none
		most = min(most, limit)
	}
	return most
}
