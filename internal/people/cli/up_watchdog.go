package cli

import (
	"context"
	"log/slog"
	"runtime"
	"time"
)

// startPatience is far more than any start needs. Among 200,000 members one takes under a second of processor time.
const startPatience = 3 * time.Minute

// watchStart logs every stack and calls exit, unless ctx ends in time. A daemon that hangs hears no removal, and its service restarts one that exits.
// It counts seconds, so that a machine that was paused is not taken for a hang. Each value on waiting starts the count again.
func watchStart(ctx context.Context, logger *slog.Logger, waiting <-chan struct{}, exit func()) {
	for stood := time.Duration(0); stood < startPatience; {
		select {
		case <-ctx.Done():
			return
		case <-waiting:
			stood = 0
		case <-time.After(time.Second):
			stood += time.Second
		}
	}
	stacks := make([]byte, 48<<10)
	logger.Error("the daemon has hung as it started, and exits; please report this", "stacks", string(stacks[:runtime.Stack(stacks, true)]))
	exit()
}
