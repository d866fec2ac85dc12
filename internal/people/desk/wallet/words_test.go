package wallet

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestEachFormOfRuleIsSpeltOut(t *testing.T) {
	for rule, want := range map[string]string{
		"network:*,except:vendors -> tag:records tcp/443":    "from devices of every clinic (except vendors) to devices tagged records, over TCP port 443",
		"network:c-*,except:c-9,tag:it -> any icmp":          "from devices of today's clinics with names like c-* (except c-9) tagged it to all its devices, by ping",
		"network:*,except:a,except:b,tag:it -> any udp":      "from devices of every clinic (except a and b) tagged it to all its devices, over UDP, on every port",
		"device:pc -> 192.168.1.0/24 icmp":                   "from pc to devices with addresses in 192.168.1.0/24, by ping",
		`record "Ann -> Bob tcp, 1h0m0s" as the owner of pc`: `record "Ann -> Bob tcp, 1h0m0s" as the owner of pc`,
		"remove pc for good; reason: desk -> bin today":      "remove pc for good; reason: desk -> bin today",
		"any -> 10.0.0.9/32 any until 2031-01-01T10:00Z":     "from all its devices to the machine at 10.0.0.9, in any way until 1 January 2031 at 10:00 UTC",
		"network:* lets in members of all 3 networks":        "the rule for every clinic lets in members of all 3 networks",
		"'any' matches no routed machine":                    "“all its devices” includes no routed machine",
		"make leases last 24h0m0s":                           "make leases last 24 hours",
		"a lease of 1h30m0s, and not 2m0s.":                  "a lease of 1 hour 30 minutes, and not 2 minutes.",
	} {
		if got := plain(rule); got != want {
			t.Errorf("%s reads %q", rule, got)
		}
	}
}

func (o *office) ruling(name string, rules ...roster.Rule) roster.Change {
	network, _ := o.org.Head.Roster.Network(name)
	return roster.Change{Networks: []roster.NetworkEdit{network.Edit(rules, true)}}
}

func TestARuleThatAllowsEverythingBlocksNothing(t *testing.T) {
	o := newOffice(t)
	if card := o.card(1, o.propose(0, o.ruling("clinic-1", roster.Rule{}))); card.Warnings != nil {
		t.Error(card.Warnings)
	}
}

func TestACardWarnsOfAMoveByTwoChanges(t *testing.T) {
	o, lan := newOffice(t), []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
	scanner := roster.Rule{From: roster.Selector{Network: "clinic-1"}, To: roster.Selector{Subnet: netip.MustParsePrefix("192.168.1.9/32")}}
	for _, site := range []string{"north", "south"} {
		o.org.Append(o.org.Add(chaintest.Device{Name: site, Networks: []string{site}}))
		o.org.Append(o.org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: o.org.Key(site), AddRoutes: lan}}}))
		o.org.Append(o.org.Change(o.ruling(site, roster.Rule{})))
	}
	o.org.Append(o.org.Change(o.ruling("north", roster.Rule{}, scanner)))
	o.ledger = o.org.Ledger()
	o.propose(0, o.ruling("north", roster.Rule{}))
	card := o.card(1, o.propose(0, o.ruling("south", roster.Rule{}, scanner)))
	if !strings.Contains(strings.Join(card.Warnings, " "), "together with the other changes") {
		t.Error(card.Warnings)
	}
}

func TestACardWarnsOfRemovingAnotherAdminsDesk(t *testing.T) {
	o := newOffice(t)
	desk := o.org.Key("clinic-1-device-1")
	o.org.Append(o.org.Change(roster.Change{Desks: []roster.Desk{{Admin: o.org.Admins[4].Public(), Device: desk}}}))
	o.ledger = o.org.Ledger()
	card := o.card(1, o.propose(0, roster.Change{Remove: []wire.Key{desk}}))
	if !strings.Contains(strings.Join(card.Warnings, " "), "removes the desk of admin5") {
		t.Error(card.Warnings)
	}
}

func TestAReplacementsCardGivesTheNumberOfAdminsThatResults(t *testing.T) {
	o := newOffice(t)
	card := o.card(1, o.propose(0, roster.Change{DropAdmins: []wire.Key{o.org.Key("admin5")}, AddAdmins: []roster.Admin{o.org.Admin("admin6")}}))
	if card.Lines[len(card.Lines)-1] != "there are then 5 admins" {
		t.Error(card.Lines)
	}
}

func TestAChangeOfTheQuorumIsTitledSo(t *testing.T) {
	o := newOffice(t)
	if card := o.card(1, o.propose(0, roster.Change{Quorum: new(4)})); card.Title != "Change how many admins must approve" {
		t.Error(card.Title)
	}
}

func TestARefusalIsToldWithoutItsCode(t *testing.T) {
	if got := Plainly(fmt.Errorf("%w: wait for that", signer.ErrUnsealed)); got != "wait for that" {
		t.Error(got)
	}
}
