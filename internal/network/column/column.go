// Package column lets each part of a program keep state of its own for the peers of a table that all parts share.
package column

// A Slot is one peer's place in every column. The zero Slot is no peer's, and keeps nothing.
type Slot int32

// Slots hands them out. Its zero value has none in use.
type Slots struct {
	last    Slot
	free    []Slot
	columns []interface{ Reset(Slot) }
}

// Take returns a slot at which every column has its initial value.
func (s *Slots) Take() (slot Slot) {
	if last := len(s.free) - 1; last >= 0 {
		slot, s.free = s.free[last], s.free[:last]
		return slot
	}
	s.last++
	return s.last
}

// Release drops all that is kept at a slot, and sets it to zero.
func (s *Slots) Release(slot *Slot) {
	for _, c := range s.columns {
		c.Reset(*slot)
	}
	s.free, *slot = append(s.free, *slot), 0
}

// A Column holds one value for each slot. A slot takes no room until its value is edited.
type Column[T any] struct {
	initial T
	cells   []*T
}

// New returns a column in which every slot starts as initial.
func New[T any](s *Slots, initial T) *Column[T] {
	c := &Column[T]{initial: initial}
	s.columns = append(s.columns, c)
	return c
}

// Find returns a slot's value, or nil if that has not been edited.
func (c *Column[T]) Find(s Slot) *T {
	if int(s) < len(c.cells) {
		return c.cells[s]
	}
	return nil
}

// Read returns a slot's value, which the caller must not change.
func (c *Column[T]) Read(s Slot) *T {
	if cell := c.Find(s); cell != nil {
		return cell
	}
	return &c.initial
}

// Edit returns a slot's value, to be changed. It stays in place until the slot is reset.
func (c *Column[T]) Edit(s Slot) *T {
	if cell := c.Find(s); cell != nil {
		return cell
	}
	cell := new(c.initial)
	if s != 0 {
		c.cells = append(c.cells, make([]*T, max(0, int(s)+1-len(c.cells)))...)
		c.cells[s] = cell
	}
	return cell
}

// Reset gives a slot its initial value again.
func (c *Column[T]) Reset(s Slot) {
	if int(s) < len(c.cells) {
		c.cells[s] = nil
	}
}
