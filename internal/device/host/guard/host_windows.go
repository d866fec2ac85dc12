package guard

import (
	"context"
	"errors"
	"fmt"

	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/osdns"
	"qmesh/internal/device/host/winfw"
	"qmesh/internal/network/netmon"
)

const filterNeeds = "qmesh needs an administrator's rights, and the Base Filtering Engine service"

// A host is this machine's packet filter, which is its only guard, and the routes that go with the daemon.
type host struct {
	*lookout
	filter winfw.Engine
}

func openHost(d Device, monitor *netmon.Monitor, changed func()) (*host, error) {
	if winfw.Held() {
		return nil, errSecondDaemon
	}
	l, err := openLookout(d, monitor, changed)
	return &host{lookout: l}, err
}

func (h *host) close() error {
	h.unsubscribe()
	return h.filter.Close()
}

func (h *host) leftover() netplan.Leftover { return winfw.Leftover() }

// apply compares the plan with what the system holds, so it also repairs. The filter comes first, and without it the tunnel is off.
func (h *host) apply(plan netplan.Plan) (problems []string) {
	if !plan.Address.IsValid() && !plan.Off {
		return nil // whatever stands is left standing
	}
	if err := winfw.Record(plan); err != nil {
		problems = append(problems, fmt.Sprintf("cannot note the guarded addresses in the registry: %v", err))
	}
	tunnel := int(h.tunnel.Load())
	if err := h.filter.Apply(plan, tunnel); err != nil {
		plan.Blackhole = true
		problems = append(problems, fmt.Sprintf("cannot set the packet filter (%v), so the tunnel is off: %s", err, filterNeeds))
	}
	if h.device == nil {
		return problems
	}
	index, err := h.device.Configure(plan)
	if err != nil {
		return append(problems, fmt.Sprintf("the tunnel is off until its routes are in force: %v", err))
	}
	if index != tunnel { // the interface has been made again
		h.tunnel.Store(int64(index))
		return h.apply(plan)
	}
	return problems
}

// Raise puts up the filter with no daemon. It leaves a running daemon's alone.
func Raise(f netplan.Fence, settings hostconf.Settings) error {
	if f.Empty() || winfw.Held() {
		return nil
	}
	h, err := openHost(nil, new(netmon.Monitor), func() {})
	if err != nil {
		return err
	}
	return (&keeper{host: h, names: osdns.ForWatch(winfw.Held)}).raise(f, settings)
}

// Watch fails here.
func Watch(context.Context, func() (netplan.Fence, hostconf.Settings), func([]string)) error {
	return errors.New("--watch is for Linux: Windows keeps the guards by itself")
}

// Remove takes down all that outlives the daemon.
func Remove() error {
	if winfw.Held() {
		return errors.New("the daemon is running, and would put the guards back: stop it first")
	}
	if err := errors.Join(osdns.RemoveRules(), winfw.Remove()); err != nil {
		return fmt.Errorf("cannot take the guards down (%w): %s", err, filterNeeds)
	}
	return nil
}
