package chain_test

import (
	"errors"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// Two of the additions are refused or altered, which a quick replay does not look for.
func TestAHistoryAdvancesOnlyToWhatItsEntriesCommitTo(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Admins: 3, Devices: chaintest.Clinics(2, 2)})
	laptop := org.Add(chaintest.Device{Name: "laptop", Networks: []string{"hq"}})
	namesake, again := org.Add(chaintest.Device{Name: "other", Networks: []string{"hq"}}), org.Change(roster.Change{Add: laptop.Add})
	namesake.Add[0].Name = "laptop"
	org.Append(laptop)
	org.Append(namesake)
	org.Append(org.Remove("laptop"))
	org.Append(again)
	org.Append(org.Add(chaintest.Device{Name: "last", Networks: []string{"hq"}}))
	h, err := chain.OpenHistory(org.History(), org.Scope.Scheme)
	if err != nil {
		t.Fatal(err)
	}
	for p := range h.Entries {
		if r, err := h.Advance(roster.Empty(), 0, p); err != nil || r.Root() != h.Entries[p].Entry.Header.Members {
			t.Errorf("entry %d gives another roster, or %v", p, err)
		}
	}
	head := len(h.Entries) - 1
	h.Entries[head].Entry.Header.Members = wire.Hash{1}
	if _, err := h.Advance(roster.Empty(), 0, head); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("a false root gives %v", err)
	}
}
