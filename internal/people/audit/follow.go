package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
)

// A Source is the part of api.Service that a follower needs.
type Source interface {
	Log(ctx context.Context, q api.LogQuery) ([]api.Entry, error)
	Watch(ctx context.Context, each func(view.Event) error) error
}

const (
	followPage = 200
	// lookAgain is how soon to ask without an event, as when the daemon is being restarted.
	lookAgain = time.Second
)

// News returns a function that waits until a daemon has had an event since the last call, or a second has passed. It fails only when ctx has ended.
func News(ctx context.Context, s Source) (next func() error) {
	news := make(chan struct{}, 1)
	go func() {
		for {
			_ = s.Watch(ctx, func(view.Event) error { wait.Signal(news); return nil }) // the caller looks for itself anyway
			if wait.For(ctx, lookAgain) != nil {
				return
			}
		}
	}()
	return func() error {
		select {
		case <-news:
		case <-time.After(lookAgain):
		case <-ctx.Done():
		}
		return ctx.Err()
	}
}

// ErrGap means that a device does not hold an entry that a follower must not miss.
var ErrGap = errors.New("this device does not hold all of those entries")

// Follow hands each accepted entry from a position on to each, once and in order, until ctx ends or each fails.
// It waits out a daemon that has stopped, and tells away each time that begins.
func Follow(ctx context.Context, s Source, q api.LogQuery, each func(api.Entry) error, away func(error)) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	next, wasAway := News(ctx, s), false
	var last *api.Entry
	for q.Limit = followPage; ctx.Err() == nil; {
		entries, err := continuation(ctx, s, q, last)
		isAway := DaemonAway(err)
		if err != nil && !isAway {
			return err
		} else if isAway && !wasAway {
			away(err)
		}
		for _, e := range entries {
			if e.Position != q.From {
				return fmt.Errorf("%w: it lacks entry %d; follow the log at a voucher", ErrGap, q.From)
			}
			if err := each(e); err != nil {
				return err
			}
			q.From, last = q.From+1, &e
		}
		if wasAway = isAway; len(entries) < followPage {
			_ = next() // the loop sees its end
		}
	}
	return ctx.Err()
}

// continuation returns the entries that a query finds, unless the daemon now has another entry in the place of the last one seen.
func continuation(ctx context.Context, s Source, q api.LogQuery, last *api.Entry) ([]api.Entry, error) {
	entries, err := s.Log(ctx, q)
	if err != nil || len(entries) == 0 || last == nil {
		return entries, err
	}
	held, err := s.Log(ctx, api.LogQuery{From: last.Position, Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(held) > 0 && held[0].Position == last.Position && held[0].Hash != last.Hash {
		return nil, fmt.Errorf("%w: this device now holds another log, which differs at entry %d", wire.ErrForeign, last.Position)
	}
	return entries, nil
}

// DaemonAway reports whether a call failed only because the daemon is stopped or paused.
func DaemonAway(err error) bool {
	cutShort := (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) && wire.Reason(err) == ""
	return cutShort || errors.Is(err, api.ErrNotRunning) || errors.Is(err, api.ErrSilent) || errors.As(err, new(*net.OpError))
}
