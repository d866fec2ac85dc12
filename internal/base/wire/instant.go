package wire

import "time"

// Instant reads a time in Unix milliseconds that another device chose. It returns the zero time for one that is
// absent, or that JSON and RFC 3339 cannot write, so that no such field fails the answer which holds it.
func Instant(milliseconds int64) time.Time {
	if t := time.UnixMilli(milliseconds).UTC(); milliseconds > 0 && t.Year() <= 9999 {
		return t
	}
	return time.Time{}
}
