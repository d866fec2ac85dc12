package record

import (
	"slices"
	"time"
)

// An Offset is one measurement of how far machine 0's clock is ahead of this one's.
type Offset struct {
	By time.Duration `json:"by"`
	// Error is half the round trip that it took. It is 0 for no measurement.
	Error time.Duration `json:"error"`
}

// Better returns the more exact of two measurements.
func (o Offset) Better(other Offset) Offset {
	if o.Error == 0 || other.Error != 0 && other.Error < o.Error {
		return other
	}
	return o
}

// A correction is a straight line through a machine's best early and best late
// measurement, so it follows drift and never reorders that machine's events.
type correction struct {
	from  Time
	by    time.Duration
	drift float64
	error time.Duration
}

func (c correction) apply(t Time) Time { return t.Add(c.by + time.Duration(c.drift*float64(t-c.from))) }

func fit(events []Event) correction {
	var measured []Event
	for _, e := range events {
		if e.Offset != nil && e.Offset.Error > 0 {
			measured = append(measured, e)
		}
	}
	if len(measured) == 0 {
		return correction{}
	}
	byError := func(a, b Event) int { return int(a.Offset.Error - b.Offset.Error) }
	third := (len(measured) + 2) / 3
	early, late := slices.MinFunc(measured[:third], byError), slices.MinFunc(measured[len(measured)-third:], byError)
	c := correction{from: early.At, by: early.Offset.By, error: max(early.Offset.Error, late.Offset.Error)}
	if late.At > early.At {
		c.drift = float64(late.Offset.By-early.Offset.By) / float64(late.At-early.At)
	}
	return c
}

// Merge puts the records of a run's machines on the clock of the first, which
// must be there. It changes their events. A machine whose record is nil is left out.
func Merge(parts []*Record) *Record {
	whole := &Record{Header: parts[0].Header}
	corrections, machine := make([]correction, len(parts)), map[string]int{}
	for i, part := range parts {
		if part == nil {
			whole.Missing = append(whole.Missing, i)
			continue
		}
		corrections[i] = fit(part.Events)
		whole.Skew = max(whole.Skew, 2*corrections[i].error)
	}
	for _, d := range whole.Devices {
		machine[d.Name] = d.Machine
	}
	for i, part := range parts {
		if part == nil {
			continue
		}
		for _, e := range part.Events {
			sender := corrections[i]
			if e.Kind == Heard {
				sender = corrections[machine[e.Peer]]
			}
			if e.correct(corrections[i], sender); e.Kind != Alive {
				whole.Events = append(whole.Events, e)
			}
		}
	}
	whole.Sort()
	return whole
}

func (e *Event) correct(own, sender correction) {
	e.At = own.apply(e.At)
	switch {
	case e.Span != nil:
		e.Span.FirstSent, e.Span.LastSent = sender.apply(e.Span.FirstSent), sender.apply(e.Span.LastSent)
	case e.Transfer != nil:
		e.Transfer.Began = own.apply(e.Transfer.Began)
	case e.Command != nil:
		e.Command.Began = own.apply(e.Command.Began)
	}
}
