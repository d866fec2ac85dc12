// Package wait sleeps in real time, unless a context ends first.
package wait

import (
	"context"
	"time"
)

// For returns after d, or once ctx has ended, with ctx's error.
func For(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err()
}

// Until is For up to a moment.
func Until(ctx context.Context, t time.Time) error { return For(ctx, time.Until(t)) }

// Signal wakes the goroutine that receives from c, and never blocks. c must have room for one, so that signals merge and none is lost.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
