package replica

import (
	"time"

	"qmesh/internal/base/wire"
)

// Errands is lease.Keeper.Errands.
func (r *Replica) Errands() map[wire.Key]time.Duration {
	if r.v.keeper == nil {
		return nil
	}
	return r.v.keeper.Errands()
}
