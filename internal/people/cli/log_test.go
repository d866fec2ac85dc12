package cli

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"qmesh/internal/core/replica"
	"qmesh/internal/device/api"
)

// A pruningLog holds the entries from floor up to end. Once it has named the oldest, it drops some more.
type pruningLog struct {
	api.Service
	floor, drops, end uint64
	asked             atomic.Bool
}

func (l *pruningLog) Log(_ context.Context, q api.LogQuery) (entries []api.Entry, _ error) {
	next := max(q.From, l.floor)
	if !q.Last && l.asked.Swap(true) {
		next = max(q.From, l.floor+l.drops)
	}
	if q.Last {
		next = l.end - uint64(q.Limit)
	}
	for ; next < l.end && len(entries) < q.Limit; next++ {
		entries = append(entries, api.Entry{Position: next})
	}
	return entries, nil
}

func (*pruningLog) Stream(context.Context, api.What, func(io.Reader, int) error) error {
	return replica.ErrPartial
}

func TestNoPartOfACellStartsAFormula(t *testing.T) {
	for cell, want := range map[string]string{
		"=1+1": "'=1+1", " @x": "' @x", "x;=1+1": "x;'=1+1", `x; "-1;+2`: `x;' "-1;'+2`, "a -> b; c=1": "a -> b; c=1",
	} {
		if got := inert(cell); got != want {
			t.Errorf("%q became %q", cell, got)
		}
	}
}

func TestPagesOfTheLogJoinWithNoGapOrRepeat(t *testing.T) {
	for _, c := range []struct{ floor, drops, end, from, first uint64 }{
		{end: 1}, {end: logPage}, {end: 3*logPage + 1}, {end: 2000, from: 777, first: 777}, {end: 10, from: 99, first: 10},
		{floor: 1234, end: 4000, first: 1234}, {floor: 10, drops: logPage + 7, end: 4000, first: logPage + 17},
	} {
		entries, err := readLog(t.Context(), &pruningLog{floor: c.floor, drops: c.drops, end: c.end}, api.LogQuery{From: c.from})
		if err != nil || uint64(len(entries)) != c.end-c.first {
			t.Fatalf("%+v: %d entries: %v", c, len(entries), err)
		}
		for i, e := range entries {
			if e.Position != c.first+uint64(i) {
				t.Fatalf("%+v: entry %d is at %d", c, e.Position, i)
			}
		}
	}
}
