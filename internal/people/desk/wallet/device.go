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

func device(r *roster.Roster, key wire.Key) Device {
	d := Device{Name: signer.DeviceName(r, key), Key: key}
	if m, ok := r.Member(key); ok {
		d.Owner, d.Networks, d.Tags = m.Owner, m.Networks, m.Tags
	}
	return d
}

// Describe is for a search's results.
func Describe(r *roster.Roster, key wire.Key) Device { return device(r, key) }
