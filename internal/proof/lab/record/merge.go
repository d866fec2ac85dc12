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

// Measurements returns those of a machine's events by which Align corrects its clock.
func Measurements(events []Event) []Event {
	var measured []Event
	for _, e := range events {
		if e.Offset != nil && e.Offset.Error > 0 {
			measured = append(measured, e)
		}
	}
	if len(measured) == 0 {
		return nil
	}
	byError := func(a, b Event) int { return int(a.Offset.Error - b.Offset.Error) }
	third := (len(measured) + 2) / 3
	return []Event{slices.MinFunc(measured[:third], byError), slices.MinFunc(measured[len(measured)-third:], byError)}
}

func fit(events []Event) correction {
	measured := Measurements(events)
	if measured == nil {
		return correction{}
	}
	early, late := measured[0], measured[1]
	c := correction{from: early.At, by: early.Offset.By, error: max(early.Offset.Error, late.Offset.Error)}
	if late.At > early.At {
		c.drift = float64(late.Offset.By-early.Offset.By) / float64(late.At-early.At)
	}
	return c
}

// Align puts the records of a run's machines on the clock of the first, and returns the error that is left. Any may be nil.
func Align(devices []Device, parts []*Record) (skew time.Duration) {
	corrections, machine := make([]correction, len(parts)), map[string]int{}
	for i, part := range parts {
		if part != nil {
			corrections[i] = fit(part.Events)
			skew = max(skew, 2*corrections[i].error)
		}
	}
	for _, d := range devices {
		machine[d.Name] = d.Machine
	}
	for i, part := range parts {
		if part == nil {
			continue
		}
		part.Events = slices.DeleteFunc(part.Events, func(e Event) bool { return e.Kind == Alive })
		for j := range part.Events {
			e, sender := &part.Events[j], corrections[i]
			if e.Kind == Heard {
				sender = corrections[machine[e.Peer]]
			}
			e.correct(corrections[i], sender)
		}
	}
	return skew
}

// Merge makes one record of those of a run's machines, once they are aligned. One that is nil counts as missing.
func Merge(h Header, parts []*Record) *Record {
	whole := &Record{Header: h}
	whole.Partial, whole.Machine, whole.Missing = false, 0, slices.Clone(h.Missing)
	var lists [][]Event
	for i, part := range parts {
		if part != nil {
			lists = append(lists, part.Events)
		} else if !slices.Contains(whole.Missing, i) {
			whole.Missing = append(whole.Missing, i)
		}
	}
	whole.Events = inOrder(lists...)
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
