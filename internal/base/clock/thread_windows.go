package clock

import "time"

var began = time.Now()

// ThreadTime is an upper bound here, since Windows counts a thread's time only in ticks of 16 ms.
func ThreadTime() time.Duration { return time.Since(began) }
