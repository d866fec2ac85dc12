package lab

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/machines"
	"qmesh/internal/proof/lab/record"
)

// judgePatience is how long the others may take over one stage of judging.
const judgePatience = 5 * time.Minute

// Judge is called on every machine of a group, with that machine's record, which it puts on the clock of machine 0.
// There it returns the report, and elsewhere one on that machine's devices. A machine that gives nothing fails a verdict.
func Judge(ctx context.Context, g *machines.Group, own *record.Record, progress func(string, ...any)) (*check.Report, error) {
	progress("judging this machine's %d events", len(own.Events))
	x, part := exchange{ctx: ctx, Group: g, progress: progress, lost: make([]bool, len(g.Machines))}, check.NewPart(own)
	err := x.offer(machines.Outline, part.Outline().Write)
	outlines := gather(x, machines.Outline, record.Read)
	progress("the others' outlines have %d events", countEvents(outlines))
	for machine, excerpt := range part.Excerpts(outlines) {
		err = errors.Join(err, x.offer(machines.Excerpt(machine), excerpt.Write))
	}
	excerpts := gather(x, machines.Excerpt(g.Index), record.Read)
	progress("their excerpts have %d", countEvents(excerpts))
	findings := part.Judge(excerpts)
	progress("this machine's devices are judged")
	if g.Index != 0 {
		err = errors.Join(err, x.offer(machines.Findings, func(w io.Writer) error { return gob.NewEncoder(w).Encode(findings) }))
		return new(part.Report()), err
	}
	others := gather(x, machines.Findings, func(r io.Reader) (f *check.Findings, err error) {
		err = gob.NewDecoder(r).Decode(&f)
		return f, err
	})
	for machine := 1; machine < len(others); machine++ {
		part.Add(machine, others[machine])
	}
	return new(part.Report()), err
}

func countEvents(records []*record.Record) (n int) {
	for _, r := range records {
		if r != nil {
			n += len(r.Events)
		}
	}
	return n
}

type exchange struct {
	*machines.Group
	ctx      context.Context
	progress func(string, ...any)
	// lost marks the machines that have failed to give a file, and are not waited for again.
	lost []bool
}

func (x exchange) offer(f machines.File, write func(io.Writer) error) error {
	var data bytes.Buffer
	err := write(&data)
	x.Offer(f, data.Bytes())
	return err
}

// gather fetches a file from each of the other machines, a few at a time, and leaves nil where that fails.
func gather[T any](x exchange, f machines.File, read func(io.Reader) (*T, error)) []*T {
	all, deadline := make([]*T, len(x.Machines)), time.Now().Add(judgePatience)
	var fetching errgroup.Group
	fetching.SetLimit(16)
	for i := 1; i < len(all); i++ {
		machine := (x.Index + i) % len(all) // so that not all ask the same one first
		if x.lost[machine] {
			continue
		}
		fetching.Go(func() error {
			data, err := x.Fetch(x.ctx, machine, f, max(time.Until(deadline), 10*time.Second))
			var value *T
			if err == nil {
				value, err = read(bytes.NewReader(data))
			}
			if x.lost[machine] = err != nil; err != nil {
				x.progress("%v", err)
			} else {
				all[machine] = value
			}
			return nil
		})
	}
	_ = fetching.Wait() // none fails
	return all
}
