package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"qmesh/internal/core/roster"
	"qmesh/internal/people/words"
)

const expiresHelp = "end their access at `WHEN`: the start of a day such as 2027-03-01, a time such as '2027-03-01 18:00', a time from now such as 14d or 8h, or never"

// parseExpiry reads when access ends. A date with no zone is in that of now. Empty text gives 0.
func parseExpiry(text string, now time.Time) (roster.Expiry, error) {
	expires, err := readExpiry(text, now)
	if err == nil && text != "" && expires.Time().Before(now.Truncate(time.Second)) {
		return 0, fmt.Errorf("expiry %.40q is past: it is now %s", text, now.Format("2006-01-02 15:04 MST"))
	}
	return expires, err
}

// readExpiry is parseExpiry for an end that may be past.
func readExpiry(text string, now time.Time) (roster.Expiry, error) {
	switch strings.ToLower(text) {
	case "":
		return 0, nil
	case "never":
		return roster.Never, nil
	}
	when, err := parseWhen(text, now)
	if err != nil {
		return 0, fmt.Errorf("expiry %.40q: %w", text, err)
	}
	return roster.Expiry(max(when.Unix(), 1)), nil
}

func parseWhen(text string, now time.Time) (time.Time, error) {
	if when, _, ok := words.ParseDate(text, now.Location()); ok {
		return when, nil
	}
	if wait, ok := parseSpan(text); ok {
		return now.Add(wait), nil
	}
	return now, errors.New("write a date as YEAR-MONTH-DAY, such as 2027-03-01, a time from now such as 14d or 8h, or never")
}

// parseSpan reads a length of time, such as 14d or 8h.
func parseSpan(text string) (time.Duration, bool) {
	if count, ok := strings.CutSuffix(text, "d"); ok {
		days, err := strconv.ParseUint(count, 10, 16)
		return time.Duration(days) * 24 * time.Hour, err == nil
	}
	// Go reads a bare 0 as a duration, and a spreadsheet saves that for a formula on an empty cell.
	length, err := time.ParseDuration(text)
	return length, err == nil && !strings.HasSuffix(text, "0")
}

// firstExpiry is readExpiry for a new device, for which never needs no saying.
func firstExpiry(text string, now time.Time) (roster.Expiry, error) {
	expires, err := readExpiry(text, now)
	if expires == roster.Never {
		return 0, nil
	}
	return expires, err
}
