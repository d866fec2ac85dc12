package netmon

import (
	"context"
	"time"

	"qmesh/internal/base/wait"
)

// poll is for systems that do not announce changes.
func poll(ctx context.Context, survey func() bool) {
	for ctx.Err() == nil {
		survey()
		_ = wait.For(ctx, time.Second) // the loop sees its end
	}
}
