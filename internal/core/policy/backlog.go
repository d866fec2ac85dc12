package policy

import "slices"

// A Backlog holds the latest note of each connection that a partner has yet to be told of. Those in use go first,
// and of them the newest, so that neither a port scan nor a fresh copy of them all holds up a new one. The zero value is empty.
type Backlog struct {
	latest      map[tuple]Opening
	inUse, rest []tuple
}

// Add takes notes in the order in which they were made.
func (b *Backlog) Add(notes []Opening) {
	if b.latest == nil {
		b.latest = map[tuple]Opening{}
	}
	for _, o := range notes {
		key := o.tuple()
		if key.proto == TCP { // as in flowTable.insert
			delete(b.latest, key.reverse())
		}
		b.latest[key] = o
		if o.Stage == established || o.Stage == talking {
			b.inUse = append(b.inUse, key)
		} else {
			b.rest = append(b.rest, key)
		}
	}
}

// Overrun reports whether a fresh copy of every note would be shorter.
func (b *Backlog) Overrun() bool { return len(b.inUse)+len(b.rest) > MaxFlows+maxUnread }

// Take removes and returns the next few.
func (b *Backlog) Take(most int) (notes []Opening) {
	for _, stack := range []*[]tuple{&b.inUse, &b.rest} {
		for i, key := range slices.Backward(*stack) {
			if len(notes) == most {
				return notes
			}
			if o, ok := b.latest[key]; ok {
				notes = append(notes, o)
			}
			delete(b.latest, key)
			*stack = (*stack)[:i]
		}
	}
	*b = Backlog{}
	return notes
}
