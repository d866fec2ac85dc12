package roster

import "time"

// Proposed returns Made as a time, or the zero time if it is none that can be written.
func (c *Change) Proposed() time.Time {
	if t := time.UnixMilli(c.Made).UTC(); c.Made > 0 && t.Year() < 10000 {
		return t
	}
	return time.Time{}
}
