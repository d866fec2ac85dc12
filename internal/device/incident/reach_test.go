package incident

import (
	"errors"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/visits"
)

func TestARecordHasEachJournalAndNamesTheRest(t *testing.T) {
	org := theft()
	e := gather(t, org, org.Ledger(), others...)
	without, _, _ := examine(t, org, e, gatherer)
	gateway, _ := org.Head.Roster.ByName(gatherer)
	path := visits.Path{Member: gateway.Addr.As4(), Host: visits.Address{192, 168, 1, 50}, Proto: 6, Low: 104, High: 104}
	s, _ := visits.Statement{
		Lines: []visits.Line{{Path: path, First: 1e12, Last: 1e12 + 1, Sent: 7, Received: 900, Packets: 2}},
		Gaps:  []visits.Gap{{Cause: visits.Unsaved, From: 1e12 + 2, Until: 1e12 + 3}},
	}.Sign(org.Scope, org.Signer(gatherer), e.Device)
	e.Visits = []visits.Statement{s}
	a, _, err := examine(t, org, e, gatherer)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"the journals of 1 of 6 devices", "clinic-1-device-1 192.168.1.50 via clinic-1-gateway tcp/104 carried 2 7 900",
		"01:46:40.002 2001-09-09 01:46:40.003 it crashed", "keeps no journal: clinic-1-device-2 clinic-2-device-1 clinic-2-device-2 clinic-2-gateway early",
	} {
		if !strings.Contains(strings.Join(strings.Fields(a.Text()), " "), want) {
			t.Errorf("it lacks %s:\n%s", want, a.Text())
		}
	}
	if !a.Supersedes(without) || without.Supersedes(a) {
		t.Error("a record may replace one with more journals")
	}
	e.Visits[0].Lines = nil
	if _, _, err := examine(t, org, e, gatherer); !errors.Is(err, wire.ErrForged) {
		t.Errorf("the gatherer hid a visit: %v", err)
	}
}

func TestARecordAccountsForDevicesThatAreRemovedBeforeAndAfter(t *testing.T) {
	const visited, retired = "clinic-1-device-2", "clinic-2-device-2"
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	org.Append(org.Remove(retired))
	org.Append(org.Remove(stolen))
	line := visits.Line{Path: visits.Path{Proto: 6, Low: 104, High: 104}, First: 1e12, Last: 1e12, Received: 900}
	s, _ := visits.Statement{Lines: []visits.Line{line}}.Sign(org.Scope, org.Signer(visited), org.Key(stolen))
	record := func() *Account {
		e := gather(t, org, org.Ledger(), gatherer, visited)
		e.Visits = []visits.Statement{s}
		a, _, err := examine(t, org, e, gatherer)
		if err != nil {
			t.Fatal(err)
		}
		return a
	}
	first := record()
	org.Append(org.Remove(visited))
	later := record()
	if text := later.Text(); !strings.Contains(text, "tcp/104") || !strings.Contains(text, retired) || !later.Supersedes(first) {
		t.Errorf("it supersedes the first record (%t), and says:\n%s", later.Supersedes(first), text)
	}
}

func TestARecordNamesTheDelegateThatDecided(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	grant := roster.Delegation{Key: org.Key("night-desk"), Name: "night-desk", Tags: []string{"staff"}, Networks: []string{"clinic-1"}, Uses: 1, Expires: 1 << 33}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key(stolen), Tag: grant.Tags}}}))
	org.Append(org.Change(roster.Change{Delegate: &grant}))
	c := org.Remove(stolen)
	c.Warrant = &roster.Warrant{Key: grant.Key, Name: grant.Name, Delegation: org.Head.Roster.Delegations()[0].ID}
	c.Warrant.Sig, _ = org.Signer(grant.Name).Sign(c.WarrantMessage())
	org.Append(c)
	tally := chain.Tally{Change: c.ID()}
	for _, agent := range org.Admins[:2] {
		one, _ := chain.SignApproval(org.Scope, agent, c.ID(), chain.Approval{})
		tally = tally.With(one)
	}
	e, log := gather(t, org, org.Ledger()), org.Ledger().Export(true)
	log.Checkpoint.Head.Tallies = []chain.Tally{tally}
	e.Log = log.Encode()
	a, _, err := examine(t, org, e, gatherer)
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(a.Text(), "by the delegate night-desk") || len(a.Signers) != 2 {
		t.Error(a.Text())
	}
}

func TestARecordKeepsAWitnessWhoseRemovalIsLoggedFirst(t *testing.T) {
	const visited = "clinic-1-device-2"
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(2, 3)})
	line := visits.Line{Path: visits.Path{Proto: 6, Low: 104, High: 104}, First: 1e12, Last: 1e12, Received: 900}
	s, _ := visits.Statement{Lines: []visits.Line{line}}.Sign(org.Scope, org.Signer(visited), org.Key(stolen))
	org.Append(org.Remove(visited))
	org.Append(org.Remove(stolen))
	e := gather(t, org, org.Ledger(), gatherer, visited)
	e.Visits = []visits.Statement{s}
	a, _, err := examine(t, org, e, gatherer)
	if err != nil {
		t.Fatal(err)
	}
	if text := a.Text(); !strings.Contains(text, "tcp/104") || len(a.Former) != 1 || len(a.Reach.Retired) > 0 {
		t.Errorf("it lacks the journal or the receipt, or says that it does:\n%s", text)
	}
}
