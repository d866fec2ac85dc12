package roster_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestADelegateGivesTheSupportTagOnlyWhileItMeansNothing(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	devices := chaintest.Clinics(2, 3)
	devices[1].Tags, devices[2].Tags = []string{"staff"}, []string{"staff"}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: roster.SupportFormat - 1, Devices: devices})
	grant := chaintest.Delegate(10, now.Add(time.Hour))
	grant.Delegate.Tags = append(grant.Delegate.Tags, roster.SupportTag)
	tag := func(device int) (tags []string) {
		key := org.Key(devices[device].Name)
		c := org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: key, Tag: []string{roster.SupportTag}}}})
		org.Append(chaintest.Warrant(org.Head.Roster, c, device, now))
		m, _ := org.Head.Roster.Member(key)
		return m.Tags
	}
	org.Append(org.Change(grant))
	if tags := tag(1); !slices.Contains(tags, roster.SupportTag) || org.Head.Roster.Supports(tags) {
		t.Errorf("a released format has changed its meaning: %v", tags)
	}
	org.Append(org.Change(roster.Change{Format: roster.SupportFormat}))
	if tags := tag(2); slices.Contains(tags, roster.SupportTag) {
		t.Error("a delegation from before the switch gave the tag")
	}
	if _, problems := org.Head.Roster.Apply(org.Change(grant)); len(problems) == 0 {
		t.Error("a new delegation lists the tag")
	}
}
