package words

import (
	"strings"
	"time"
)

// dateLayouts holds only those that cannot be misread, which 01/03/2027 could.
var dateLayouts = []string{
	time.DateOnly, "2006-01-02 15:04", "2006-01-02T15:04", time.DateTime, "2006-01-02T15:04:05", time.RFC3339, "2006-01-02T15:04Z07:00",
	"2006/01/02", "2006/01/02 15:04", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "Jan 2, 2006", "January 2, 2006",
}

// ParseDate reads a time or the start of a day, in a zone unless it names its own.
func ParseDate(text string, zone *time.Location) (when time.Time, wholeDay, ok bool) {
	for _, layout := range dateLayouts {
		if when, err := time.ParseInLocation(layout, text, zone); err == nil {
			return when, !strings.Contains(layout, "15"), true
		}
	}
	return when, false, false
}
