package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// overrun is how long past the scenario's end its steps may go on.
const overrun = 30 * time.Second

// tardy is how late a step may begin before the report says so.
const tardy = time.Second

var errOverrun = fmt.Errorf("it was not done %v after the scenario's end", overrun)

// Play does the scenario's steps at their times since zero, and returns at its end.
func (l *Lab) Play(ctx context.Context, zero time.Time) error {
	return l.play(ctx, zero, l.Plan.Steps)
}

// play starts each step at its time. A step waits only for earlier faults on the
// same devices, so that a slow one is never overtaken by its own undoing and
// holds up no other. Changes to the network are quick, and wait for each other alone.
func (l *Lab) play(outer context.Context, zero time.Time, steps []scenario.Step) error {
	ctx, cancel := context.WithDeadlineCause(outer, zero.Add(l.Plan.Duration+overrun), errOverrun)
	defer cancel()
	var running sync.WaitGroup
	defer running.Wait()
	last, removals := map[string]chan struct{}{}, map[string]chan struct{}{}
	var leaving []string
	for _, step := range steps {
		due := zero.Add(step.At)
		if err := wait.Until(outer, due); err != nil {
			return err
		}
		if step.Rewires() {
			l.step(ctx, step)
			continue
		}
		var earlier, awaited []chan struct{}
		done := make(chan struct{})
		for _, name := range step.On {
			if last[name] != nil {
				earlier = append(earlier, last[name])
			}
			switch {
			case step.Do == scenario.Remove:
				removals[name] = done
			case step.Stolen:
				if removal, ok := removals[name]; ok { // a machine that rejoined may have missed it
					awaited = append(awaited, removal)
				}
			case !step.Signs() && step.Do != scenario.Sample:
				last[name] = done
			}
		}
		left := leaving
		leaving = slices.Concat(leaving, l.retires(step))
		running.Go(func() {
			defer close(done)
			l.awaitRetirement(ctx, step, left)
			for _, other := range earlier {
				<-other
			}
			if late := time.Since(due); late > tardy {
				l.note(record.Event{Kind: record.Late, Text: fmt.Sprintf("%s at %v began %v late", step.Do, step.At, late.Round(time.Millisecond))})
			}
			outlast(ctx, awaited)
			l.step(ctx, step)
		})
	}
	return wait.Until(outer, zero.Add(l.Plan.Duration))
}

// retires returns the admins whom a step retires.
func (l *Lab) retires(s scenario.Step) []string {
	if s.Do != scenario.Change || len(s.Args) == 0 || s.Args[0] != "admin" {
		return nil
	}
	return lists.Without(lists.Among(s.Args, l.Plan.AdminNames), s.Appoints())
}

// awaitRetirement holds up a step that picks its own approvers, until its desk would pick none of some admins.
// An approval stops counting when its admin retires.
func (l *Lab) awaitRetirement(ctx context.Context, s scenario.Step, admins []string) {
	if !s.InOffice || len(admins) == 0 {
		return
	}
	for _, desk := range l.local([]string{s.Approvals[0].Place}) {
		_ = Poll(ctx, spreadPatience, func() bool { // the step itself reports what follows from a failure
			outlook, _, err := desk.outlook(ctx)
			return err == nil && len(lists.Among(outlook.Admins, admins)) == 0
		})
	}
}

// outlast keeps stolen devices sending if the admins are late in removing them.
func outlast(ctx context.Context, removals []chan struct{}) {
	var late bool
	for _, removal := range removals {
		select {
		case <-removal:
		default:
			<-removal
			late = true
		}
	}
	if late {
		_ = wait.For(ctx, scenario.StolenFor) // if the run is over, they stop now
	}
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
