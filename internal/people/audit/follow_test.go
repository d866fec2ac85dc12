package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
)

// A growingLog gains entries between calls, and is sometimes away. It holds none below its floor.
type growingLog struct {
	*rand.Rand
	floor, end uint64
}

func (l *growingLog) Log(_ context.Context, q api.LogQuery) (entries []api.Entry, _ error) {
	if l.IntN(3) == 0 {
		return nil, api.ErrNotRunning
	}
	l.end += l.Uint64N(2 * followPage)
	for p := max(q.From, l.floor); p < l.end && len(entries) < q.Limit; p++ {
		entries = append(entries, api.Entry{Position: p})
	}
	return entries, nil
}

func (l *growingLog) Watch(ctx context.Context, each func(view.Event) error) error {
	for ctx.Err() == nil {
		_ = each(view.Event{})
	}
	return ctx.Err()
}

func TestAFollowerGetsEachEntryOnceOrFails(t *testing.T) {
	enough := errors.New("enough")
	follow := func(from uint64) (seen []uint64, err error) {
		err = Follow(t.Context(), &growingLog{Rand: rand.New(rand.NewPCG(1, 1)), floor: 10}, api.LogQuery{From: from}, wire.Hash{}, func(e api.Entry) error {
			if seen = append(seen, e.Position); len(seen) == 3000 {
				return enough
			}
			return nil
		}, func(error) {})
		return seen, err
	}
	if seen, err := follow(10); !errors.Is(err, enough) || seen[0] != 10 || seen[2999] != 3009 || len(slices.Compact(seen)) != 3000 {
		t.Error(seen, err)
	}
	if seen, err := follow(9); !errors.Is(err, ErrGap) || seen != nil {
		t.Error(seen, err)
	}
}

// A replacedLog is a daemon that comes back in another mesh, once its first three entries have been read.
type replacedLog struct {
	growingLog
	replaced bool
}

func (l *replacedLog) Log(_ context.Context, q api.LogQuery) (entries []api.Entry, _ error) {
	end, mesh := uint64(3), byte(1)
	if l.replaced {
		end, mesh = 9, 2
	}
	for p := q.From; p < end && len(entries) < q.Limit; p++ {
		entries = append(entries, api.Entry{Position: p, Hash: wire.Hash{mesh, byte(p)}})
	}
	l.replaced = true
	return entries, nil
}

func TestAFollowerNeverGoesOnInAnotherLog(t *testing.T) {
	err := Follow(t.Context(), &replacedLog{}, api.LogQuery{}, wire.Hash{}, func(e api.Entry) error {
		if e.Hash[0] != 1 {
			return fmt.Errorf("entry %d is of the second log", e.Position)
		}
		return nil
	}, func(error) {})
	if !errors.Is(err, wire.ErrForeign) {
		t.Error(err)
	}
}

// A restoredLog ends at entry 2, and gains an entry with each call. Those were signed at some time.
type restoredLog struct {
	growingLog
	signed time.Time
}

func (l *restoredLog) Log(_ context.Context, q api.LogQuery) (entries []api.Entry, _ error) {
	l.end++
	end := 3 + l.end/8
	if q.Last {
		q.From = end - 1
	}
	for p := q.From; p < end && len(entries) < q.Limit; p++ {
		entries = append(entries, api.Entry{Position: p, Hash: wire.Hash{1, byte(p)}, Time: l.signed})
	}
	return entries, nil
}

func TestAResumedFollowerFailsIfItsEntriesWereReplaced(t *testing.T) {
	wentOn, before, since := errors.New("it went on"), time.Now().Add(-time.Hour), time.Now().Add(time.Minute)
	for name, c := range map[string]struct {
		signed time.Time
		after  wire.Hash
		want   error
	}{
		"the old entries come back":  {before, wire.Hash{}, wentOn},
		"new ones are signed":        {since, wire.Hash{}, wire.ErrForeign},
		"the hash fits":              {before, wire.Hash{1, 5}, wentOn},
		"new ones come below a hash": {since, wire.Hash{1, 5}, wire.ErrForeign},
		"the hash is another's":      {before, wire.Hash{2, 5}, wire.ErrForeign},
	} {
		err := Follow(t.Context(), &restoredLog{signed: c.signed}, api.LogQuery{From: 6}, c.after, func(api.Entry) error { return wentOn }, func(error) {})
		if !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
