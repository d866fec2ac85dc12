package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
)

func TestARemovalNeedsNoRoomForTheVoteRecord(t *testing.T) {
	t.Run("at first", func(t *testing.T) { removeWithNoRoom(t, false) })
	t.Run("after a false alarm", func(t *testing.T) { removeWithNoRoom(t, true) })
}

// A wordTap notes the withdrawals that a device is sent.
type wordTap struct {
	ledgerService
	words *[]chain.Withdrawal
}

func (w wordTap) Import(ctx context.Context, data []byte) (api.Outcome, error) {
	b, _ := chain.DecodeBundle(data) // the device names any fault
	*w.words = append(*w.words, b.Withdrawals...)
	return w.ledgerService.Import(ctx, data)
}

func removeWithNoRoom(t *testing.T, withdrew bool) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	device, name := ledgerService{Ledger: org.Ledger()}, chaintest.AdminName(1)
	short := filepath.Join(t.TempDir(), name)
	_, err := device.Add(org.VoteAndOrder(chaintest.Child(org.Head, org.Remove("clinic-1-device-1")), org.Admins[0]))
	// The record and its lock fit in a file's name, and the temporary file that replaces the record does not.
	keyFile := filepath.Join(filepath.Dir(short), strings.Repeat("k", 244))
	if err := errors.Join(err, adminkey.Write(short, name, chaintest.Key(1, name)), os.Rename(short, keyFile), os.Rename(adminkey.RecordPath(short), adminkey.RecordPath(keyFile))); err != nil {
		t.Fatal(err)
	}
	if withdrew {
		word := org.Withdrawal(org.Admins[1], chain.Withdrawal{Serial: 1, Keys: []wire.Key{org.Key("clinic-1-device-1")}})
		if _, err := device.Add(chain.Bundle{Withdrawals: []chain.Withdrawal{word}}); err != nil {
			t.Fatal(err)
		}
	}
	words := new([]chain.Withdrawal)
	s, err := newApp(Env{}).sit(t.Context(), wordTap{device, words}, keyFile)
	if err != nil {
		t.Fatal(err)
	}
	waiting := s.view.Survey().Waiting
	_, _, err = s.sign(t.Context(), decision{approve: waiting}, signer.Options{})
	if barred := device.Barred(org.Key("clinic-1-device-1")); !errors.Is(err, adminkey.ErrUnrecorded) || !barred || device.Nodes()[0].Voted(s.key.Public()) {
		t.Errorf("it gave %v; barred is %t, and the entry has %d votes", err, barred, len(device.Nodes()[0].Votes))
	}
	if withdrew && !slices.ContainsFunc(*words, func(w chain.Withdrawal) bool { return w.Renews }) {
		t.Error("the order went without the word that renews it")
	}
}
