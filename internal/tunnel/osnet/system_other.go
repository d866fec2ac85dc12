//go:build darwin || windows

package osnet

import (
	"errors"
	"net"
	"net/netip"
	"slices"
)

func (i *Interface) watch() {}

// guard has nothing to do on Windows, which accepts a packet only on the interface
// that has its address. On macOS it is missing.
func (i *Interface) guard(netip.Addr) error { return nil }

// surveyRoutes protects the first host of each network, where its router usually is.
func (i *Interface) surveyRoutes(n *Neighbourhood, _ []net.Interface) error {
	for _, local := range n.Networks {
		n.Vital = append(n.Vital, local.Prefix.Addr().Next())
	}
	return nil
}

// setRoutes applies the difference from the last plan. Routes go with the interface.
func (i *Interface) setRoutes(plan Plan) (err error) {
	if plan.Address != i.applied.Address {
		err = i.setAddress(plan)
	}
	for _, prefix := range plan.Routes {
		if !slices.Contains(i.applied.Routes, prefix) {
			err = errors.Join(err, i.route("add", prefix))
		}
	}
	for _, prefix := range i.applied.Routes {
		if !slices.Contains(plan.Routes, prefix) {
			err = errors.Join(err, i.route("delete", prefix))
		}
	}
	return err
}

func forwardingProblems(plan Plan) []string {
	if len(plan.Served) == 0 {
		return nil
	}
	return []string{"this device has subnet routes: make sure that IP forwarding is on, or use --userspace"}
}
