// Package signer holds an admin's rules, and the planner that turns what the
// admin approved into signatures. It is pure: the caller stores the record and
// carries the signatures, so the simulator runs the same code as the commands.
package signer

import "qmesh/internal/wire"

// A Record is what one admin must remember about one log.
type Record struct {
	Log wire.Hash `cbor:"1,keyasint"`
}
