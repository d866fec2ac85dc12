package side

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAServiceIsTriedUntilItStartsAndWarnedOfMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Services
		var running sync.WaitGroup
		var free atomic.Bool
		var started atomic.Int32
		ctx, cancel := context.WithCancel(t.Context())
		start := func() error {
			if !free.Load() {
				return syscall.EADDRINUSE
			}
			started.Add(1)
			return nil
		}
		for name, start := range map[string]func() error{"--metrics": start, "--socks5": func() error { return syscall.EACCES }} {
			if err := s.Start(ctx, &running, name, start); err != nil {
				t.Fatal(err)
			}
		}
		if time.Sleep(time.Hour); len(s.Warnings()) != 2 {
			t.Errorf("while both are down: %q", s.Warnings())
		}
		free.Store(true)
		time.Sleep(10 * RetryEvery)
		if w := s.Warnings(); started.Load() != 1 || len(w) != 1 || !strings.HasPrefix(w[0], "--socks5") {
			t.Errorf("it started %d times, and the warnings are %q", started.Load(), w)
		}
		cancel()
		running.Wait()
	})
}

func TestAMiswrittenAddressIsAnError(t *testing.T) {
	var s Services
	for _, address := range []string{"9747", "127.0.0.1:99999"} {
		err := s.Start(t.Context(), new(sync.WaitGroup), "--metrics", func() error {
			_, err := net.Listen("tcp", address)
			return err
		})
		if err == nil || s.Warnings() != nil {
			t.Errorf("%s gave %v and %q", address, err, s.Warnings())
		}
	}
}
