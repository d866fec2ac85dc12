package roster

import (
	"time"

	"qmesh/internal/base/wire"
)

// Proposed returns Made as a time, or the zero time if it is none that can be written.
func (c *Change) Proposed() time.Time { return wire.Instant(c.Made) }
