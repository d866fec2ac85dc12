package guard

import (
	"context"
	"errors"
	"fmt"

	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/netmon"
)

// A host here has only routes, which go with the daemon.
type host struct{ *lookout }

func openHost(d Device, monitor *netmon.Monitor, changed func()) (*host, error) {
	l, err := openLookout(d, monitor, changed)
	return &host{l}, err
}

func (h *host) close() error {
	h.unsubscribe()
	return nil
}

func (h *host) standing() netplan.Standing { return netplan.Standing{} }

func (h *host) apply(plan netplan.Plan) []string {
	if _, err := h.device.Configure(plan); err != nil {
		return []string{fmt.Sprintf("the tunnel is off until its routes are in force, and mesh traffic may leave in the clear: %v", err)}
	}
	return nil
}

var errNoGuard = errors.New("only Linux and Windows have guards")

// Raise fails here.
func Raise(netplan.Fence, hostconf.Settings) error { return errNoGuard }

// Watch fails here.
func Watch(context.Context, func() (netplan.Fence, hostconf.Settings), func([]string)) error {
	return errNoGuard
}

// Remove fails here.
func Remove() error { return errNoGuard }
