package clock

import "time"

// A browser runs only the signer, which holds no lease.

var began = time.Now()

func sinceBoot() time.Duration { return time.Since(began) }

func slept(time.Duration, time.Time) time.Duration { return 0 }

// Machine implements Clock.
func (System) Machine() Machine { return Machine{} }
