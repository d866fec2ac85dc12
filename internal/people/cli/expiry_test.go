package cli

import (
	"testing"
	"time"
)

func TestParseExpiry(t *testing.T) {
	now := time.Date(2027, 1, 6, 12, 0, 0, 0, time.FixedZone("", -6*3600))
	for text, want := range map[string]string{
		"14d": "Wed 2027-01-20 18:00:00 UTC", "20s": "Wed 2027-01-06 18:00:20 UTC", "Never": "Sat 10000-01-01 00:00:00 UTC",
		"2027-03-01": "Mon 2027-03-01 06:00:00 UTC", "2027-03-01 17:30": "Mon 2027-03-01 23:30:00 UTC", "2027-03-01T10:00:00Z": "Mon 2027-03-01 10:00:00 UTC",
		"1 Mar 2027": "Mon 2027-03-01 06:00:00 UTC", "2027/03/01": "Mon 2027-03-01 06:00:00 UTC",
		"2026-03-01": "", "-1h": "", "03/04/2027": "", "14": "", "46000": "", "2027-02-30": "", "999999d": "",
	} {
		if got, err := parseExpiry(text, now); (err != nil) != (want == "") || err == nil && got.String() != want {
			t.Errorf("%s gave %v, %v; want %q", text, got, err, want)
		}
	}
}
