// Package side starts the services that a daemon can do without, such as its metrics or a forwarded port.
//
// A daemon that exited because one of those could not start would drop every tunnel, and miss every removal.
package side

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wait"
)

// RetryEvery is how often a service that could not start is tried again.
const RetryEvery = 2 * time.Second

// Services remembers which have yet to start. The zero value is ready, and logs nothing.
type Services struct {
	Logger *slog.Logger

	mu   sync.Mutex
	down map[string]error
}

// Start calls start, and if that fails goes on trying in one of running's goroutines, until ctx ends.
// Only an address that is miswritten is an error, since no later try could succeed.
func (s *Services) Start(ctx context.Context, running *sync.WaitGroup, name string, start func() error) error {
	err := start()
	if _, miswritten := errors.AsType[*net.AddrError](err); miswritten {
		return fmt.Errorf("%s: %w", name, err)
	} else if err == nil {
		return nil
	}
	logger := cmp.Or(s.Logger, slog.New(slog.DiscardHandler))
	logger.Warn("cannot start a service, and will keep trying", "service", name, "cause", err)
	s.note(name, err)
	running.Go(func() {
		for err != nil && wait.For(ctx, RetryEvery) == nil {
			err = start()
			s.note(name, err)
		}
		if err == nil {
			logger.Info("a service has started", "service", name)
		}
	})
	return nil
}

func (s *Services) note(name string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.down == nil {
		s.down = map[string]error{}
	}
	if s.down[name] = err; err == nil {
		delete(s.down, name)
	}
}

// Warnings has a line for each service that has yet to start.
func (s *Services) Warnings() (lines []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.down)) {
		lines = append(lines, fmt.Sprintf("%s has not started, and the daemon keeps trying: %v", name, s.down[name]))
	}
	return lines
}
