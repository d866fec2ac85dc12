package cli

import (
	"context"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/receipt"
	"qmesh/internal/device/api"
)

// A boaster says that every device has signed, and backs that with what it has.
type boaster struct {
	ledgerService
	says api.Receipts
}

func (b boaster) Receipts(context.Context, string) (api.Receipts, error) { return b.says, nil }

// receiptOf returns the receipt that a device signs once it has barred a key.
func receiptOf(org *chaintest.Org, l *chain.Ledger, device string, barred wire.Key) receipt.Signed {
	facts := receipt.Facts{Roster: l.Roster(), Barred: func(key wire.Key) bool { return key == barred }}
	return receipt.New(org.Scope, chaintest.Key(1, device), facts, 0, nil).Inquire(0, barred).Receipts[0]
}

func TestOnlyVerifiedReceiptsCount(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	stolen, other := org.Key("clinic-1-device-1"), org.Key("clinic-1-device-2")
	org.Append(org.Remove("clinic-1-device-1"))
	l := org.Ledger()
	says := api.Receipts{Key: stolen, Signatures: wire.Encode([]receipt.Signed{
		receiptOf(org, l, "clinic-1-gateway", stolen),
		receiptOf(org, l, "clinic-2-gateway", other),
		{Key: org.Key("clinic-2-device-1")},
	})}
	for m := range l.Roster().Members() {
		says.Signed = append(says.Signed, m.Name)
	}
	r, err := newApp(Env{}).gatherReceipts(t.Context(), boaster{ledgerService{Ledger: l}, says}, stolen.String(), 0)
	if err != nil || !slices.Equal(r.Signed, []string{"clinic-1-gateway"}) || len(r.Missing) != len(says.Signed)-1 || !slices.Equal(r.Unheard, []string{"clinic-2"}) {
		t.Fatalf("%+v: %v", r, err)
	}
}

func TestReceiptsAreCountedAgainAfterAReplacement(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	const dead = "clinic-2-device-1"
	says := api.Receipts{Key: org.Key("clinic-1-device-1"), Signatures: wire.Encode([]receipt.Signed{})}
	org.Append(org.Remove("clinic-1-device-1"))
	var checker receiptChecker
	want := func(missed bool) {
		t.Helper()
		says.Head = org.Head.Hash
		checker.Service = boaster{ledgerService{Ledger: org.Ledger()}, says}
		if r, err := checker.Receipts(t.Context(), says.Key.String()); err != nil || slices.Contains(r.Missing, dead) != missed {
			t.Errorf("%+v: %v", r, err)
		}
	}
	want(true)
	org.Append(org.Remove(dead), org.Add(chaintest.Device{Name: "spare", Networks: []string{"clinic-2"}}))
	want(false)
}
