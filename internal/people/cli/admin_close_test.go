package cli

import (
	"crypto/rand"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/people/adminkey"
)

func TestEveryApproverIsToldOfAGrowthThatClosesAQuorumInFormat4(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Format: 4, Devices: chaintest.Clinics(1, 3)})
	var growth roster.Change
	for i := range 3 {
		name := fmt.Sprint("new", i)
		growth.AddAdmins = append(growth.AddAdmins, roster.Admin{Name: name, Key: chaintest.Key(1, name).Public()})
	}
	item, err := signer.Admin{Key: org.Admins[0], Record: &signer.Record{}, Rand: rand.Reader}.Begin(org.Ledger()).Prepare(signer.Proposal{Change: growth})
	needed(t, err)

	admin := chaintest.AdminName(1)
	keyFile := filepath.Join(t.TempDir(), admin)
	needed(t, adminkey.Write(keyFile, admin, chaintest.Key(1, admin)))
	d := &returningDevice{cutOff: true}
	d.Ledger = org.Ledger()
	var told strings.Builder
	s, err := newApp(Env{Stdout: io.Discard, Stderr: &told}).sit(t.Context(), d, keyFile)
	needed(t, err)
	if err := s.checkVouchers(t.Context(), item, false); err != nil || !strings.Contains(told.String(), "closes today's admins") {
		t.Fatalf("the check gave %v, and said %q", err, &told)
	}
}
