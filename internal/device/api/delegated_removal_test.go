package api_test

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/device/api"
)

func TestADigestCountsARemovalThatIsLoggedWithoutItsRequest(t *testing.T) {
	old := account.Removal{Device: "old", Key: wire.Key{1}, Reason: "by delegation to hd"}
	order := api.Entry{Changes: []api.Change{{Removals: []account.Removal{old, {Device: "other", Key: wire.Key{2}}}}}}
	request := api.Entry{Changes: []api.Change{{Removals: []account.Removal{old}, Delegated: &api.Delegated{Delegate: "hd", Replaced: 1}}}}
	for want, entries := range map[string][]api.Entry{
		"hd added 0, replaced 0, edited 0 and removed 1": {order},
		"hd added 0, replaced 1, edited 0 and removed 0": {order, request},
	} {
		if got := api.Digest(entries); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
