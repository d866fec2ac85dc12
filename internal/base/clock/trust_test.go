package clock

import (
	"testing"
	"time"
)

const day = 24 * time.Hour

var noon = time.Unix(1_800_000_000, 0)

func TestAHardwareCountThatBeganAgainIsNotTrusted(t *testing.T) {
	for name, c := range map[string]struct {
		count, sinceBoot time.Duration
		want             bool
	}{
		"a year with power":                 {365 * day, time.Minute, true},
		"a count that cannot be read":       {0, time.Minute, false},
		"a night on the charger":            {12 * time.Hour, time.Minute, false},
		"the same, and then up for a month": {30*day + 12*time.Hour, 30 * day, false},
	} {
		if got := ranWhileOff(c.count, c.sinceBoot); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAClockThatCarriesOnFromTheShutdownIsNotTrusted(t *testing.T) {
	for off, want := range map[time.Duration]bool{10 * time.Second: true, day: true, 0: false, -400 * day: false} {
		if got := bootedAfter(noon, Time{Boot: time.Hour, Wall: noon.Add(off + time.Hour)}); got != want {
			t.Errorf("off for %v: got %v", off, got)
		}
	}
}

func TestASleepCountsOnlyIfTheClocksAgree(t *testing.T) {
	for name, c := range map[string]struct {
		boot, wall time.Duration
		want       bool
	}{
		"a weekend":                         {2 * day, 2 * day, true},
		"and a correction by a time server": {2 * day, 2*day - 9*time.Second, true},
		"a sleep that was called off":       {time.Second, time.Second, true},
		"a flat battery":                    {time.Second, -900 * day, false},
		"a clock that was set back":         {time.Second, -time.Hour, false},
		"a sleep that Boot missed":          {time.Second, 2 * day, false},
	} {
		if got := Counted(Time{Boot: day, Wall: noon}, Time{Boot: day + c.boot, Wall: noon.Add(c.wall)}); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
