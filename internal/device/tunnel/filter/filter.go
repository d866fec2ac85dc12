// Package filter is how every part of a tunnel asks package policy what is allowed at this moment.
package filter

import (
	"net/netip"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
)

// A Filter is a device's gate, with the view and the clock that it judges by.
type Filter struct {
	Gate  *policy.Gate
	View  func() *view.View
	Clock clock.Clock
}

// Pass judges by the view in force now.
func (f *Filter) Pass() policy.Pass { return f.Gate.Begin(f.View(), f.Clock.Now()) }

// Layout returns where addresses lie now.
func (f *Filter) Layout() *policy.Layout { return f.Gate.Layout(f.View()) }

// Self returns this device's address, which is zero before admission.
func (f *Filter) Self() netip.Addr {
	v := f.View()
	if m, ok := v.Roster.Member(v.Self); ok {
		return m.Addr
	}
	return netip.Addr{}
}

// Refuses says why this device may not have a tunnel to peer now, or "".
func (f *Filter) Refuses(peer wire.Key) wire.Refusal {
	return policy.Tunnel(f.View(), f.Clock.Now(), peer)
}

// Final reports whether a refusal is worth ending a session for. A lapse, a quarantine
// or an expiry is not: the gate already holds the packets back, and its end may be near.
func Final(refusal wire.Refusal) bool {
	return refusal != "" && refusal != policy.ErrLapsed && refusal != policy.ErrQuarantined && refusal != policy.ErrExpired
}
