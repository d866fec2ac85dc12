package wallet

import (
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// A Device is a member, as an admin would recognise it.
type Device struct {
	Name     string   `json:"name"`
	Owner    string   `json:"owner,omitempty"`
	Key      wire.Key `json:"key"`
	Networks []string `json:"networks"`
	Tags     []string `json:"tags"`
}

// DeviceOf describes a member, or a device that has been removed.
func DeviceOf(r *roster.Roster, key wire.Key) Device {
	d := Device{Name: signer.DeviceName(r, key), Key: key}
	if m, ok := r.Member(key); ok {
		d.Owner, d.Networks, d.Tags = m.Owner, m.Networks, m.Tags
	} else if place, ok := r.Place(key); ok {
		d.Networks, d.Tags = place.Networks, place.Tags
	}
	return d
}
