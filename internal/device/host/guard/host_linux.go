package guard

import (
	"fmt"
	"sync/atomic"

	mdl "github.com/mdlayher/netlink"

	"qmesh/internal/device/host/linuxfw"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/router"
	"qmesh/internal/network/netmon"
)

// A host is this machine's two guards, each of which is enough alone: routing, and the packet filter.
type host struct {
	// device is nil where no daemon runs.
	device      Device
	filter      *linuxfw.Filter
	unsubscribe func()
	interest    atomic.Pointer[interest]
	// natErr concerns only guests, so it is no obstacle.
	natErr atomic.Pointer[error]
	// news is set by each announcement that is of interest.
	news       atomic.Bool
	neighbours neighbourWatch
}

// openHost calls changed whenever another program may have changed what the guards depend on.
func openHost(d Device, monitor *netmon.Monitor, changed func()) (_ *host, err error) {
	h := &host{device: d, filter: linuxfw.ForWatch()}
	if d != nil {
		if h.filter = linuxfw.ForDaemon(d.Name(), d.MTU()); linuxfw.Held(linuxfw.Daemon) {
			return nil, errSecondDaemon
		}
	}
	stir := func() {
		h.news.Store(true)
		changed()
	}
	if h.unsubscribe, err = monitor.Subscribe(func(m mdl.Message) bool { return h.interest.Load().concerns(m) }, stir); err != nil {
		return nil, fmt.Errorf("listen for changes of the network: %w", err)
	}
	h.filter.Listen(stir)
	h.neighbours.changed = changed
	return h, nil
}

// stirred reports whether anything of interest has been announced since the last call, or the interface is broken.
func (h *host) stirred() bool { return h.news.Swap(false) || h.device != nil && h.device.Failed() }

func (h *host) generation() int {
	if h.device == nil {
		return 0
	}
	return h.device.Generation()
}

func (h *host) leftover() netplan.Leftover {
	s := router.Leftover()
	s.Suffix = linuxfw.LeftoverSuffix()
	return s
}

func (h *host) dropped() []string {
	warnings := h.filter.Dropped()
	if err := h.natErr.Load(); err != nil && *err != nil {
		warnings = append(warnings, fmt.Sprintf("containers cannot call this device's mesh address, and a restart ends their connections (%.200v): load the nft_nat and nft_redir modules", *err))
	}
	return warnings
}

func (h *host) inspect() []string { return h.filter.DroppedByOthers() }

func (h *host) close() error {
	if h.unsubscribe != nil {
		h.unsubscribe()
	}
	h.neighbours.close()
	return h.filter.Close()
}

func forwards() bool { return router.Forwards() }

func endFlows(plan netplan.Plan, left []netplan.Network) error { return linuxfw.EndFlows(plan, left) }

// apply compares the plan with what the kernel holds, so it also repairs, and clears up after a crash.
func (h *host) apply(plan netplan.Plan) (problems []string) {
	if !plan.Address.IsValid() && !plan.Off {
		return nil // whatever stands is left standing
	}
	h.neighbours.follow(plan.Proved)
	if h.device != nil && !h.filter.Holds() && linuxfw.Held(linuxfw.Daemon) {
		return []string{errSecondDaemon.Error()}
	}
	report := func(err error, format string) {
		if err != nil {
			problems = append(problems, fmt.Sprintf(format, err))
		}
	}
	if h.device != nil { // so that a new guest's first connection is noted
		_ = h.filter.Translate(plan) // the call below tries again, and tells of a failure
	}
	filtered, err := h.filter.Apply(plan)
	if !filtered {
		plan.Off = true
		report(err, "cannot set the packet filter (%v), so the tunnel is off: load the nf_tables and nft_reject_ipv4 modules, or use --userspace")
	} else {
		report(err, "cannot set the packet filter that outlasts the daemon: %v")
	}
	var tunnel int
	if h.device != nil {
		h.natErr.Store(new(h.filter.Translate(plan)))
		tunnel, err = h.device.Configure(plan)
		report(err, "cannot configure the tunnel's interface: %v")
	}
	report(router.CheckSourcesByMark(plan, tunnel), "cannot set src_valid_mark: %v")
	report(router.SetRules(plan, h.device != nil), "routing rules: %v")
	report(router.SetRoutes(plan, tunnel), "cannot set the mesh's routes: %v")
	return problems
}

// forwardingProblems leaves the choice of making this machine a router to its owner.
func forwardingProblems(serves bool) []string {
	if !serves || forwards() {
		return nil
	}
	return []string{"this device has subnet routes, but the kernel does not forward: run sysctl -w net.ipv4.ip_forward=1"}
}
