package clock

import "time"

// Windows and macOS do not say where the time came from at a boot. After a flat battery it may be
// a time that they saved, so that days without power look like seconds. These rules judge that.

// ranWhileOff reports whether a hardware clock that has counted so far had power long before this boot.
// A count that began again after a flat battery shows only how long the machine then lay on its charger.
func ranWhileOff(count, sinceBoot time.Duration) bool {
	const onCharger = 7 * 24 * time.Hour
	return count-sinceBoot >= onCharger
}

// bootedAfter reports whether the clock shows some time between the last shutdown and this boot.
// A clock that carries on from the shutdown shows none, and no machine restarts that fast.
func bootedAfter(shutdown time.Time, now Time) bool {
	const firmware = 2 * time.Second
	return now.Wall.Add(-now.Boot).Sub(shutdown) >= firmware
}

// Counted reports whether Boot and Wall agree on the length of a sleep between two readings.
// They do not if the hardware clock lost power or was set back meanwhile, and then nothing shows how long it was.
func Counted(before, after Time) bool {
	const slack = time.Minute
	wall := after.Wall.Round(0).Sub(before.Wall) // rounding drops Go's own monotonic reading
	return (wall - (after.Boot - before.Boot)).Abs() <= slack
}
