package cli

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/people/audit"
)

// A jumpedLog holds only entry 9 until it is asked for its status. It stops the follower once that has had all.
type jumpedLog struct {
	api.Service
	voucher bool
	fetched atomic.Bool
}

var errAllRead = errors.New("all is read")

func (l *jumpedLog) Status(context.Context) (api.Status, error) {
	l.fetched.Store(true)
	return api.Status{Voucher: l.voucher}, nil
}

func (l *jumpedLog) Watch(_ context.Context, each func(view.Event) error) error {
	return each(view.Event{})
}

func (l *jumpedLog) Log(_ context.Context, q api.LogQuery) (entries []api.Entry, _ error) {
	if q.From > 9 {
		return nil, errAllRead
	} else if !l.fetched.Load() {
		q.From = 9
	}
	for p := q.From; p <= 9 && len(entries) < q.Limit; p++ {
		entries = append(entries, api.Entry{Position: p})
	}
	return entries, nil
}

func TestAFollowerWaitsOnlyForAVoucherToFetchItsHistory(t *testing.T) {
	for voucher, want := range map[bool]error{true: errAllRead, false: audit.ErrGap} {
		var out strings.Builder
		a := newApp(Env{Stdout: &out})
		a.json = true
		err := a.followLog(t.Context(), &jumpedLog{voucher: voucher}, api.LogQuery{From: 5}, true, wire.Hash{})
		if !errors.Is(err, want) || voucher != (strings.Count(out.String(), "\n") == 5) {
			t.Errorf("voucher %t: %v, after %s", voucher, err, &out)
		}
	}
}
