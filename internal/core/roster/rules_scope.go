package roster

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
)

// MaxExcept bounds the networks that one rule leaves out.
const MaxExcept = 32

// Timed reports whether the rule has a start or an end.
func (r *Rule) Timed() bool { return r.Starts != 0 || r.Ends != 0 }

func (r Rule) checkScope() error {
	switch {
	case max(r.Starts, r.Ends) >= Never, r.Ends != 0 && r.Ends <= r.Starts:
		return fmt.Errorf("%w: a rule ends after it starts, and before the year 10000", ErrInvalid)
	case len(r.Except) > 0 && !r.From.AnyNetwork:
		return fmt.Errorf("%w: only network:* can leave networks out", ErrInvalid)
	case len(r.Except) > MaxExcept:
		return fmt.Errorf("%w: a rule leaves out at most %d networks", ErrLimit, MaxExcept)
	}
	for _, name := range r.Except {
		if err := CheckName(name); err != nil {
			return err
		}
	}
	return nil
}

func (r Rule) sameScope(o Rule) bool {
	sameNetworks := slices.Equal(r.Except, o.Except) && r.Pattern == o.Pattern && slices.Equal(r.Among, o.Among)
	return r.Starts == o.Starts && r.Ends == o.Ends && sameNetworks
}

// scopeSize is how many networks the rule lists.
func (r *Rule) scopeSize() int { return len(r.Except) + len(r.Among) }

// spans reports whether a network is within those that the rule lists or does not leave out.
func (r *Rule) spans(network string) bool {
	_, listed := slices.BinarySearch(r.Among, network)
	return listed || len(r.Among) == 0 && !slices.Contains(r.Except, network)
}

// Spans reports whether any of a member's networks is.
func (r *Rule) Spans(m *Member) bool {
	return r.scopeSize() == 0 || slices.ContainsFunc(m.Networks, r.spans)
}

// narrowScope gives r, whose sides are what a and b share, the times and networks that they share. It reports whether there are any.
func (r *Rule) narrowScope(a, b *Rule) bool {
	r.Starts, r.Ends = max(a.Starts, b.Starts), min(cmp.Or(a.Ends, b.Ends), cmp.Or(b.Ends, a.Ends))
	inBoth := func(network string) bool { return a.spans(network) && b.spans(network) }
	switch {
	case !r.From.AnyNetwork:
		if !inBoth(r.From.Network) {
			return false
		}
	case len(a.Among)+len(b.Among) > 0:
		if r.Among = slices.Compact(slices.Sorted(slices.Values(lists.Filter(slices.Concat(a.Among, b.Among), inBoth)))); len(r.Among) == 0 {
			return false
		}
	default:
		r.Except = slices.Concat(a.Except, b.Except)
	}
	return r.Ends == 0 || r.Starts < r.Ends
}

// scopeWithin reports whether o holds at all of r's times, and leaves out no network that r lets in.
func (r Rule) scopeWithin(o Rule) bool {
	switch {
	case o.Starts > r.Starts, cmp.Or(r.Ends, Never) > cmp.Or(o.Ends, Never):
		return false
	case !r.From.AnyNetwork:
		return o.spans(r.From.Network)
	case len(r.Among) > 0:
		return lists.Every(r.Among, o.spans)
	}
	return len(o.Among) == 0 && !slices.ContainsFunc(o.Except, r.spans)
}
