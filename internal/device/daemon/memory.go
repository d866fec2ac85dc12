package daemon

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/roster"
)

// Work comes in bursts, such as a start, a site's handshakes or a newcomer's fetch
// of the whole log. Go would keep what a burst took until minutes after it.
const (
	// A period in which the process allocates less than calmBytes is calm.
	calmPeriod = 3 * time.Second
	calmBytes  = 512 << 10
	// litterBytes is how much must have been allocated for a trim to be worth its collection.
	// A device that is no voucher waits for muchLitter, or it would pay for fresh pages during each removal.
	litterBytes, muchLitter = 1 << 20, 8 << 20
)

// A trimmer decides from the count of all bytes ever allocated when to give memory back.
type trimmer struct{ seen, trimmed uint64 }

// due is called once in each calmPeriod.
func (s *trimmer) due(allocated, litter uint64) bool {
	calm := allocated-s.seen < calmBytes
	if s.seen = allocated; !calm || allocated-s.trimmed < litter {
		return false
	}
	s.trimmed = allocated
	return true
}

// trimMemory gives spare memory back whenever the device is calm again.
func (d *Daemon) trimMemory() {
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	for s := new(trimmer); ; {
		select {
		case <-d.done:
			return
		case <-time.After(wait.Coalesced(calmPeriod)):
		}
		litter := uint64(muchLitter)
		if v := d.View(); v.IsVoucher(v.Self) {
			litter = litterBytes
		}
		if metrics.Read(allocated); s.due(allocated[0].Value.Uint64(), litter) {
			debug.FreeOSMemory()
		}
	}
}

// limitMemory has the collector keep the process within three quarters of the machine's memory, unless GOMEMLIMIT gives
// another limit, and returns the limit. Go would let the heap double, and a small gateway has no swap.
var limitMemory = sync.OnceValue(func() int64 {
	if all := machineMemory(); all > 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(all / 4 * 3)
	}
	return debug.SetMemoryLimit(-1)
})

// mostGuests gives the links of a hub's callers half of a limit, and always has room for a site.
func mostGuests(limit int64) int {
	const linkBytes, least = 80 << 10, 1000
	return int(max(least, min(limit/2/linkBytes, roster.MaxMembers)))
}
