package daemon

import (
	"io/fs"
	"math"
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
	groups, _ := os.ReadFile("/proc/self/cgroup")
	_, group, _ := strings.Cut(string(groups), "0::")
	return min(int64(info.Totalram)*int64(info.Unit), groupMemory(os.DirFS("/sys/fs/cgroup"), strings.TrimSpace(group))) //nolint:gosec // no machine has that much
}

// groupMemory returns the least limit of a control group and those above it.
func groupMemory(groups fs.FS, group string) int64 {
	most := int64(math.MaxInt64)
	for group = path.Join("/", group); ; group = path.Dir(group) {
		text, _ := fs.ReadFile(groups, path.Join(".", group, "memory.max"))
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil { // it is "max" if there is none
			most = min(most, limit)
		}
		if group == "/" {
			return most
		}
	}
}
