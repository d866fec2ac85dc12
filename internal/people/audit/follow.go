package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"qmesh/internal/base/lists"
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

// Follow hands each accepted entry from a position on to each, once and in order, until ctx ends or each fails. After is the
// hash of the entry before that position, or zero. It waits out a daemon that has stopped, and tells away each time that begins.
func Follow(ctx context.Context, s Source, q api.LogQuery, after wire.Hash, each func(api.Entry) error, away func(error)) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	next, wasAway := News(ctx, s), false
	at := bookmark{after: after, made: time.Now()}
	for q.Limit = followPage; ctx.Err() == nil; {
		entries, err := at.continuation(ctx, s, q)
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
			q.From, at = q.From+1, bookmark{after: e.Hash, made: time.Now()}
		}
		if wasAway = isAway; len(entries) < followPage {
			_ = next() // the loop sees its end
		}
	}
	return ctx.Err()
}

// A bookmark is what a follower knows of the entries that its reader has already.
type bookmark struct {
	// after is the hash of the last, if that is known.
	after wire.Hash
	// made is a time by which the reader had them all.
	made time.Time
	// behind means that the device has been seen to lack the last.
	behind bool
}

// continuation returns the entries that a query finds, unless the daemon has others in the place of those that the reader has.
func (b *bookmark) continuation(ctx context.Context, s Source, q api.LogQuery) ([]api.Entry, error) {
	entries, err := s.Log(ctx, q)
	if err != nil || q.From == 0 {
		return entries, err
	}
	last := q.From - 1
	held, err := s.Log(ctx, api.LogQuery{From: last, Limit: 1, Older: q.Older})
	if len(held) == 0 && err == nil {
		b.behind = true
		held, err = s.Log(ctx, api.LogQuery{Last: true, Limit: 1})
		held = lists.Filter(held, func(e api.Entry) bool { return e.Position <= last }) // or it has just caught up, and the next turn checks that
	}
	if err != nil || len(held) == 0 {
		return nil, err
	}
	switch e, hashed := held[0], b.after != (wire.Hash{}); {
	case hashed && e.Position == last && e.Hash != b.after:
		return nil, fmt.Errorf("%w: this device now holds another log, which differs at entry %d or before", wire.ErrForeign, last)
	case hashed && e.Position == last:
	case hashed && e.Position > last:
		return nil, fmt.Errorf("%w: it lacks entry %d; follow the log at a voucher", ErrGap, last)
	case b.behind && e.Position <= last && e.Time.After(b.made):
		return nil, fmt.Errorf("%w: entry %d was signed just now, so the log was restored or never reached %d; read it again from an earlier position", wire.ErrForeign, e.Position, last)
	}
	return entries, nil
}

// DaemonAway reports whether a call failed only because the daemon is stopped or paused.
func DaemonAway(err error) bool {
	cutShort := (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) && wire.Reason(err) == ""
	return cutShort || errors.Is(err, api.ErrNotRunning) || errors.Is(err, api.ErrSilent) || errors.As(err, new(*net.OpError))
}
