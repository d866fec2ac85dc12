package cli

import (
	"testing"
	"time"

	"qmesh/internal/core/roster"
	"qmesh/internal/device/userspace"
)

// FuzzArguments gives one text to each small parser of the command line.
func FuzzArguments(f *testing.F) {
	for _, text := range []string{"14d", "8h", "2099-03-01 18:00", "never", "archive:53/udp", "192.168.1.0/24", "tcp/:8080=archive:80", "udp/80=[::1]:8080", "3"} {
		f.Add(text)
	}
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f.Fuzz(func(t *testing.T, text string) {
		if expiry, err := parseExpiry(text, now); err == nil && text != "" && expiry != roster.Never && expiry.Time().Before(now) {
			t.Errorf("it expires at %v", expiry.Time())
		}
		if q, err := parseFlow(text); err == nil && (q.Port == 0) != (q.Proto == "") {
			t.Errorf("the flow %+v", q)
		}
		if subnet, err := parseSubnet(text); err == nil && (!subnet.IsValid() || subnet != subnet.Masked()) {
			t.Errorf("the subnet %v", subnet)
		}
		if n, err := parseThreshold(text); err == nil && *n < 0 {
			t.Errorf("the threshold %d", *n)
		}
		if forward, err := userspace.ParseForward(text); err == nil && (forward.Port == 0 || forward.Local[0] == ':') {
			t.Errorf("the forward %+v", forward)
		}
		if expose, err := userspace.ParseExpose(text); err == nil && (expose.Port == 0 || expose.Target[0] == ':') {
			t.Errorf("the expose %+v", expose)
		}
	})
}
