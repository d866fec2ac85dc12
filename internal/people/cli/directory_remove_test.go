package cli

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
)

// A boardService is a device with a ledger and some open requests.
type boardService struct {
	ledgerService
	open []delegation.Request
}

func (b boardService) Requests(context.Context) (api.Requests, error) {
	return api.Requests{Open: b.open}, nil
}

func TestRemovalsThatAreInForceLeaveTheSyncRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		org := chaintest.New(chaintest.Spec{Admins: 3, Devices: chaintest.Clinics(2, 2), Extra: []roster.Change{chaintest.Delegate(50, time.Now().Add(time.Hour))}})
		device, gone := boardService{ledgerService: ledgerService{Ledger: org.Ledger()}}, []wire.Key{org.Key("clinic-1-device-1")}
		for use := range delegation.Quota {
			device.open = append(device.open, delegation.Request{Change: new(chaintest.Warrant(org.Head.Roster, roster.Change{Remove: gone}, use, time.Now()))})
		}
		keyFile := filepath.Join(t.TempDir(), "helpdesk")
		if err := adminkey.Write(keyFile, "helpdesk", chaintest.Helpdesk); err != nil {
			t.Fatal(err)
		}
		s, err := newApp(Env{}).sit(t.Context(), device, keyFile)
		if err != nil {
			t.Fatal(err)
		}
		y := &staffSync{sitting: s}
		if y.awaitRoom(t.Context()) == nil {
			t.Error("there is room with none in force")
		}
		if _, err := device.Add(org.Removal(gone, org.Admins...)); err != nil {
			t.Fatal(err)
		}
		if err := y.awaitRoom(t.Context()); err != nil {
			t.Errorf("with all in force: %v", err)
		}
	})
}
