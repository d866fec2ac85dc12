package daemon

import (
	"path/filepath"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

func TestAFreshInvitationReplacesAnOlderOne(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "laptop")
	invitation := func(position uint64) store.Invitation {
		return store.Invitation{Log: wire.Hash{1}, Position: position, Vouchers: []store.Contact{{Key: wire.Key{byte(position)}, Addrs: []string{"127.0.0.1:1"}}}}
	}
	requests := map[string]bool{}
	for _, position := range []uint64{2, 5, 3} {
		request, err := Join(dir, invitation(position).String(), "laptop", nil)
		if err != nil {
			t.Fatal(err)
		}
		requests[string(wire.Encode(request))] = true
	}
	if id, err := store.LoadIdentity(dir); err != nil || id.Invitation.String() != invitation(5).String() || len(requests) != 1 {
		t.Errorf("it made %d requests, and holds %+v: %v", len(requests), id.Invitation, err)
	}
}
