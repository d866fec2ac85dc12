package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"qmesh/internal/lab/record"
	"qmesh/internal/lab/scenario"
)

// overrun is how long past the scenario's end its steps may go on.
const overrun = 30 * time.Second

var errOverrun = fmt.Errorf("it was not done %v after the scenario's end", overrun)

// Play does the scenario's steps at their times since zero, and returns at its end.
func (l *Lab) Play(ctx context.Context, zero time.Time) error {
	return l.play(ctx, zero, l.Plan.Steps)
}

// play does the steps of one moment in order, and waits for neither admins nor earlier moments.
func (l *Lab) play(outer context.Context, zero time.Time, steps []scenario.Step) error {
	ctx, cancel := context.WithDeadlineCause(outer, zero.Add(l.Plan.Duration+overrun), errOverrun)
	defer cancel()
	var running sync.WaitGroup
	defer running.Wait()
	for len(steps) > 0 {
		n := 1
		for n < len(steps) && steps[n].At == steps[0].At {
			n++
		}
		moment := steps[:n]
		steps = steps[n:]
		if err := sleepUntil(outer, zero.Add(moment[0].At)); err != nil {
			return err
		}
		running.Go(func() {
			for _, step := range moment {
				if step.Signs() {
					running.Go(func() { l.step(ctx, step) })
				} else {
					l.step(ctx, step)
				}
			}
		})
	}
	return sleepUntil(outer, zero.Add(l.Plan.Duration))
}

// step does one step of the plan, and leaves any failure to the checker.
func (l *Lab) step(ctx context.Context, s scenario.Step) {
	what := fmt.Sprintf("%s %s", s.Do, summary(s.On))
	if !l.replaying {
		l.options.Progress("%v: %s", s.At.Round(time.Millisecond), what)
	}
	switch err := l.do(ctx, s); {
	case errors.Is(err, ErrNotRun):
		l.notRun(s, err)
	case err != nil && !errors.Is(err, errUnstarted):
		l.note(record.Event{Kind: record.Failed, Text: fmt.Sprintf("%s: %v", what, cmp.Or(context.Cause(ctx), err))})
	}
}

func (l *Lab) notRun(s scenario.Step, err error) {
	l.note(record.Event{Kind: record.NotRun, Text: fmt.Sprintf("%s: %v", s.Do, err)})
}

func summary(names []string) string {
	if len(names) > 3 {
		return fmt.Sprintf("%s and %d more", names[0], len(names)-1)
	}
	return fmt.Sprint(names)
}
