package roster_test

import (
	"fmt"
	"testing"

	"qmesh/internal/core/roster"
)

// A fetched roster decodes its precedents, where a replayed one has only added to their encoding.
func TestAFetchedRosterHasTheLatestPrecedents(t *testing.T) {
	device := numbered(0, "a")
	untag := func(r *roster.Roster, tag int) roster.Change {
		return roster.Change{Seen: r.Revision(), Edit: []roster.MemberEdit{{Key: device.Key, Untag: []string{fmt.Sprint("t", tag)}}}}
	}
	r := apply(t, roster.Empty(), roster.Change{Format: roster.LatestFormat, Add: []roster.Member{device}})
	for i := range roster.MaxPrecedents + 20 {
		r, _ = r.Apply(untag(r, i))
	}
	a := roster.Assemble(r.Root(), r.Manifest(), nil)
	err := a.Add(r.AllParts()...)
	fetched, _ := a.Roster()
	if fetched == nil {
		t.Fatal(err)
	}
	late := roster.Change{Seen: r.Revision() - 1, Edit: []roster.MemberEdit{{Key: device.Key, Tag: []string{fmt.Sprint("t", roster.MaxPrecedents+19)}}}}
	for _, r := range []*roster.Roster{r, fetched} {
		after, _ := r.Apply(late)
		if m, _ := after.Member(device.Key); len(m.Tags) > 0 {
			t.Errorf("the last precedent does not overrule %v", m.Tags)
		}
	}
}
