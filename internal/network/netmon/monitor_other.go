//go:build !linux

package netmon

import "context"

// A Monitor has nothing to share here, since only Linux's announcements are read.
type Monitor struct{}

// Follow calls survey every second, until ctx ends.
func (*Monitor) Follow(ctx context.Context, survey func() bool) { poll(ctx, survey) }
