package api

import (
	"context"

	"qmesh/internal/base/wire"
)

// A Circle says whose word a Confirmer wants.
type Circle string

const (
	// AtVouchers is a quorum of those who seal, without whom no lease is renewed and no entry accepted.
	AtVouchers Circle = "vouchers"
	// AtSite is this site's gateway, which stays on and tells its LAN.
	AtSite Circle = "site"
	// Elsewhere is a device at another site, if the mesh has one.
	Elsewhere Circle = "elsewhere"
	// Everywhere is every other daemon. It takes a Report, and the admin's socket.
	Everywhere Circle = "everywhere"
)

// News is something that this device holds, and the circle that should hold it too.
// With neither a Report nor Barred keys, it is all of the device's withdrawals.
type News struct {
	At     Circle    `json:"at"`
	Report wire.Hash `json:"report,omitzero"`
	// Closed asks that the Report be open no longer, in place of held.
	Closed bool       `json:"closed,omitempty"`
	Barred []wire.Key `json:"barred,omitempty"`
}

// A Confirmer gets the word of other devices, without which nothing may be called done or sent.
type Confirmer interface {
	// Confirm reports whether the circle says within a few seconds that it holds the news. False means only that this is not known.
	Confirm(ctx context.Context, n News) (bool, error)
}

// Confirm implements Service.
func (c *Client) Confirm(ctx context.Context, n News) (bool, error) {
	return call[bool](ctx, c, "confirm", n)
}

func (u user) Confirm(ctx context.Context, n News) (bool, error) { return u.client.Confirm(ctx, n) }
