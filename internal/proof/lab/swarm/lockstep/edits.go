//go:build linux

package lockstep

import "qmesh/internal/proof/edit"

// Edits returns what makes a program a follower, given the directory of the runtime's source. They fit Go 1.26.
func Edits(runtime string) []edit.Edit {
	return []edit.Edit{
		{File: runtime + "/time_nofake.go", Old: "return nanotime1()", New: "return lockstepNanotime()"},
		{File: runtime + "/time.go", Old: "return time_now()", New: "mono = nanotime()\n\treturn 1_800_000_000 + mono/1e9, int32(mono % 1e9), mono"},
		{File: runtime + "/netpoll_epoll.go", Old: "func netpoll(delay", New: "func netpollInRealTime(delay"},
		// The runtime's own threads nap until the clock has moved, and would spin while it waits.
		{File: runtime + "/os_linux.go", Old: "ts.setNsec(ns)", New: "ts.setNsec(max(ns, 200e6))"},
		{File: runtime + "/lockstep.go", New: inRuntime},
		{File: "proof/lab/swarm/lockstep/follow.go", New: inPackage},
	}
}

const inRuntime = `package runtime

import "internal/runtime/atomic"

var lockstepNow, lockstepState *int64

func FollowLockstep(now, state *int64) { lockstepNow, lockstepState = now, state }

//go:nosplit
func lockstepNanotime() int64 {
	if lockstepNow == nil {
		return 1e9 // Epoch
	}
	return atomic.Loadint64(lockstepNow)
}

// The scheduler blocks here once it has nothing to run. The conductor wakes it when its next timer is due.
func netpoll(delay int64) (gList, int32) {
	if delay == 0 || lockstepState == nil {
		return netpollInRealTime(delay)
	}
	due := sched.pollUntil.Load()
	if due == 0 {
		due = nanotime() + 3600e9
	}
	atomic.Storeint64(lockstepState, due)
	ready, delta := netpollInRealTime(-1)
	atomic.Casint64(lockstepState, due, -min(due, nanotime()))
	return ready, delta
}
`

const inPackage = `package lockstep

import (
	"runtime"
	"sync/atomic"
	"unsafe"
)

func init() {
	follow = func(now, state *atomic.Int64) {
		runtime.FollowLockstep((*int64)(unsafe.Pointer(now)), (*int64)(unsafe.Pointer(state)))
	}
}
`
