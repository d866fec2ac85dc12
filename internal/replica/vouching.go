package replica

import (
	"time"

	"qmesh/internal/clock"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// vouching is where seals, leases, the secret and receipts join the replica. None has yet.
type vouching struct{}

func openVouching(r *Replica, _ clock.Time) error { r.v = &vouching{}; return nil }

func (*vouching) receive(clock.Time, wire.Key, []byte) error      { return wire.ErrMalformed }
func (*vouching) linkUp(clock.Time, wire.Key)                     {}
func (*vouching) linkDown(clock.Time, wire.Key)                   {}
func (*vouching) step(clock.Time) time.Duration                   { return Never }
func (*vouching) fill(*view.View)                                 {}
func (*vouching) importFile(clock.Time, []byte) ([]string, error) { return nil, nil }
func (*vouching) exportFile(clock.Time) []byte                    { return nil }
