package cli

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestADaemonThatHangsAsItStartsLogsItsStacksAndExits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		logger, waiting, began := slog.New(slog.NewTextHandler(&log, nil)), make(chan struct{}), time.Now()
		started, cancel := context.WithTimeout(t.Context(), startPatience/2)
		defer cancel()
		watchStart(started, logger, nil, func() { t.Error("a start that ended was taken for a hang") })

		go func() { // for a command that has the database open
			for range 10 {
				time.Sleep(startPatience / 2)
				waiting <- struct{}{}
			}
		}()
		var exited time.Duration
		watchStart(t.Context(), logger, waiting, func() { exited = time.Since(began) })
		if exited != 13*startPatience/2 || !strings.Contains(log.String(), "goroutine ") {
			t.Errorf("it exited after %v, and logged %.200q", exited, log.String())
		}
	})
}
