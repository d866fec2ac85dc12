package access

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A moment is in Unix milliseconds.
type moment int64

// The bounds of a time of which nothing is known. They leave room to add a lease.
const (
	longAgo moment = math.MinInt64 / 2
	never   moment = math.MaxInt64 / 2
)

// momentOf gives unknown for the zero time.
func momentOf(t time.Time, unknown moment) moment {
	if t.IsZero() {
		return unknown
	}
	return moment(t.UnixMilli())
}

func (m moment) time() time.Time { return time.UnixMilli(int64(m)).UTC() }

// A span includes its start, and not its end.
type span struct{ from, until moment }

func (s span) empty() bool         { return s.from >= s.until }
func (s span) holds(m moment) bool { return s.from <= m && m < s.until }
func (s span) within(o span) span  { return span{max(s.from, o.from), min(s.until, o.until)} }

// String puts in words when something happened, given that it was within the span.
func (s span) String() string {
	from, until := s.from.time().Format(time.RFC3339), (s.until + 999).time().Format(time.RFC3339)
	switch {
	case s.until == never && s.from == longAgo:
		return "at an unknown time"
	case s.until == never:
		return "at an unknown time after " + from
	case s.from == longAgo:
		return "at an unrecorded time before " + until
	}
	return "between " + from + " and " + until
}

// spans are in order, and no two touch.
type spans []span

func (all spans) with(s span) spans {
	if s.empty() {
		return all
	}
	first, _ := slices.BinarySearchFunc(all, s.from, func(o span, from moment) int { return cmp.Compare(o.until, from) })
	end := first
	for ; end < len(all) && all[end].from <= s.until; end++ {
		s = span{min(s.from, all[end].from), max(s.until, all[end].until)}
	}
	return slices.Replace(all, first, end, s)
}

func (all spans) without(cuts spans) (rest spans) {
	if len(cuts) == 0 {
		return all
	}
	for _, s := range all {
		for _, cut := range cuts {
			rest, s.from = rest.with(span{s.from, min(s.until, cut.from)}), max(s.from, cut.until)
		}
		rest = rest.with(s)
	}
	return rest
}
