package service

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/windows/svc"

	"qmesh/internal/base/clock"
)

// play serves some requests and then a stop, with a clock that gives some readings in turn.
func play(requests []svc.ChangeRequest, readings ...clock.Time) (newBoots int, stopped bool, err error) {
	h := handler{
		daemon:  func(ctx context.Context) error { <-ctx.Done(); stopped = true; return nil },
		now:     func() (now clock.Time) { now, readings = readings[0], readings[1:]; return now },
		newBoot: func() error { newBoots++; return nil },
	}
	queue := make(chan svc.ChangeRequest, len(requests)+1)
	for _, r := range append(requests, svc.ChangeRequest{Cmd: svc.Shutdown}) {
		queue <- r
	}
	err = h.serve(queue, make(chan svc.Status, 8))
	return newBoots, stopped, err
}

func TestOnlyASleepOfUnknownLengthEndsTheBoot(t *testing.T) {
	sleep := []svc.ChangeRequest{{Cmd: svc.PowerEvent, EventType: suspending}, {Cmd: svc.PowerEvent, EventType: resumed}}
	friday := clock.Time{Boot: time.Hour, Wall: time.Unix(1_800_000_000, 0)}

	monday := clock.Time{Boot: 73 * time.Hour, Wall: friday.Wall.Add(72 * time.Hour)}
	if newBoots, stopped, err := play(sleep, friday, monday); newBoots != 0 || !stopped || err != nil {
		t.Errorf("after a weekend: %d new boots, stopped %v, %v", newBoots, stopped, err)
	}
	flatBattery := clock.Time{Boot: time.Hour + time.Second, Wall: friday.Wall.AddDate(-3, 0, 0)}
	if newBoots, stopped, err := play(sleep, friday, flatBattery); newBoots != 1 || !stopped || !errors.Is(err, errUncountedSleep) {
		t.Errorf("after a flat battery: %d new boots, stopped %v, %v", newBoots, stopped, err)
	}
	if _, _, err := play(sleep[1:]); err != nil {
		t.Errorf("after a resume with no sleep: %v", err)
	}
}

func TestADaemonThatEndsUnaskedHasFailed(t *testing.T) {
	damaged := errors.New("damaged")
	for result, want := range map[error]error{nil: errEnded, damaged: damaged} {
		h := handler{daemon: func(context.Context) error { return result }}
		if err := h.serve(nil, make(chan svc.Status, 1)); !errors.Is(err, want) {
			t.Errorf("after %v: %v", result, err)
		}
	}
}
