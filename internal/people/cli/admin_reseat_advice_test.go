package cli

import (
	"crypto/rand"
	"strings"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAReseatDoesNotAskForASwitchToBeApproved(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Format: 3, Devices: chaintest.Clinics(1, 3)})
	s := signer.Admin{Key: org.Admins[0], Record: &signer.Record{}, Rand: rand.Reader}.Begin(org.Ledger())
	item, err := s.Prepare(signer.Proposal{Change: roster.Change{Format: roster.LatestFormat}})
	needed(t, err)
	item.Stage, item.Signed = signer.Waiting, []string{"admin1", "admin2"}
	if advice := failureLine(obstructs(item, org.Head.Roster.Authority())); strings.Contains(advice, "approve") || !strings.Contains(advice, "reject it") {
		t.Error(advice)
	}
}
