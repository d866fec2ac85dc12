package roster

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestRivalRostersShareNoTraces(t *testing.T) {
	editing := func(first, devices int) *Change {
		c := &Change{Edit: make([]MemberEdit, devices)}
		for i := range c.Edit {
			binary.BigEndian.PutUint32(c.Edit[i].Key[:], uint32(first+i))
		}
		return c
	}
	after := func(r *Roster, dropped ...*Change) *Roster {
		d := r.newDraft()
		d.trace(dropped)
		return d.Roster
	}
	start, _ := Empty().Apply(Change{Format: LatestFormat})
	for _, last := range []int{1, maxTraceTopics + 1} { // the second leaves no trace, but room for one
		parent := after(start, editing(1, 1), editing(2, 1), editing(3, last))
		one := after(parent, editing(4, 1))
		after(parent, editing(5, 1))
		if traces := one.settings.Traces; !bytes.Equal(traces[len(traces)-1], traceOf(editing(4, 1))) {
			t.Errorf("after a precedent with %d topics, a rival has overwritten a roster's trace", last)
		}
	}
}
