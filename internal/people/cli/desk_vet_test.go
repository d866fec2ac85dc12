package cli

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
)

// halfUpgraded is a daemon to which only the gateway and the first device say that they read format 5.
type halfUpgraded struct {
	api.Service
	org *chaintest.Org
}

func (h halfUpgraded) Stream(_ context.Context, _ api.What, take func(io.Reader, int) error) error {
	data := h.org.Ledger().Snapshot().Encode()
	return take(bytes.NewReader(data), len(data))
}

func (h halfUpgraded) Receipts(context.Context, string) (api.Receipts, error) {
	var signed []receipt.Signed
	for _, name := range []string{"clinic-1-gateway", "clinic-1-device-1"} {
		s, err := receipt.Sign(h.org.Scope, h.org.Signer(name), receipt.ReadsFormat(5), receipt.Times{})
		if err != nil {
			return api.Receipts{}, err
		}
		signed = append(signed, s)
	}
	return api.Receipts{Key: receipt.ReadsFormat(5), Signatures: wire.Encode(signed)}, nil
}

func TestADeskLearnsWhoMayLapseAtASwitch(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	org := chaintest.New(chaintest.Spec{Seed: 1, Format: 4, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	l, change := org.Ledger(), org.Change(roster.Change{Format: 5})
	_, err := l.Add(chain.Bundle{Records: []chain.Record{org.Vote(chaintest.Child(org.Head, change).Entry, org.Admins[0])}})
	must(err)
	dir := t.TempDir()
	listener, err := api.Listen(dir)
	must(err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: api.Handler(halfUpgraded{org: org}), ReadHeaderTimeout: time.Minute}}
	server.Start()
	defer server.Close()
	client, err := api.Dial(dir)
	must(err)
	defer client.Close()
	all, err := deskDevice{client, newApp(Env{})}.Vet(t.Context(), l)
	must(err)
	if found := all[change.ID().Short()]; found.Hold != "" || !strings.Contains(strings.Join(found.Warnings, " "), "until it is upgraded: clinic-1-device-2.") {
		t.Errorf("it found %+v", all)
	}
}
