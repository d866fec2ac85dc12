package wallet

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAReplacementShowsItsGrantItsOwnCountAndReject(t *testing.T) {
	for _, removers := range []int{2, 3} {
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 3)})
		old, l := org.Key("clinic-1-device-1"), org.Ledger()
		c := org.Remove("clinic-1-device-1")
		c.Add = []roster.Member{chaintest.Device{Name: "new", Networks: []string{"clinic-1"}, Tags: []string{"imaging"}}.Member(1)}
		if _, err := l.Add(chain.Bundle{
			Records: []chain.Record{org.Vote(chaintest.Child(org.Head, c).Entry, org.Admins[0])},
			Orders:  []chain.Order{org.Order([]wire.Key{old}, org.Admins[:removers]...)},
		}); err != nil {
			t.Fatal(err)
		}
		key := Locked{Public: org.Admins[4].Public()}
		table, err := Lay(l, key.Public, key.encodeRecord(&signer.Record{Log: org.Scope.Log}), nil)
		if err != nil {
			t.Fatal(err)
		}
		card := table.Cards[slices.IndexFunc(table.Cards, func(c Card) bool { return strings.HasPrefix(c.Title, "Replace") })]
		if card.Removed || card.Routine || card.Signed != 1 || card.Reject == nil || card.Approve.Label != "Approve" {
			t.Errorf("with %d signatures on the removal: %+v", removers, card)
		}
		if !strings.Contains(strings.Join(card.Lines, "\n"), "imaging") {
			t.Errorf("it does not show the access: %q", card.Lines)
		}
	}
}

func TestATheftCanBeApprovedAfterOnesOwnFalseAlarm(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 3)})
	phone, l := org.Key("clinic-1-device-1"), org.Ledger()
	key := Locked{Public: org.Admins[0].Public()}
	records := make([][]byte, len(org.Admins))
	for i, admin := range org.Admins {
		records[i] = (&Locked{Public: admin.Public()}).encodeRecord(&signer.Record{Log: org.Scope.Log})
	}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	tap := func(admin int, tap Tap) {
		s, err := begin(l, org.Admins[admin], records[admin])
		must(err)
		_, err = decide(s, []Tap{tap})
		must(err)
		result, err := s.Sign(signer.Options{})
		must(err)
		_, err = l.Add(result.Bundle)
		must(err)
		records[admin] = (&Locked{Public: org.Admins[admin].Public()}).encodeRecord(s.Record)
	}
	card := func(reason string) Card {
		table, err := Lay(l, key.Public, records[0], nil)
		must(err)
		return table.Removal(phone, reason)
	}
	tap(0, *card("mislaid").Approve)
	if c := card(""); !c.Answered || c.Approve != nil {
		t.Errorf("while the alarm waits: %+v", c)
	}
	for admin := 1; admin <= 3; admin++ {
		tap(admin, Tap{Rejects: true, Device: phone})
	}
	c := card("stolen")
	if c.Answered || c.Approve == nil || slices.Contains(c.Status, "You approved it.") {
		t.Fatalf("once a quorum has rejected it: %+v", c)
	}
	tap(0, *c.Approve)
	if waiting := signer.Survey(l).Waiting; len(waiting) != 1 || waiting[0].Change().Reason != "stolen" {
		t.Errorf("the other admins see %+v", waiting)
	}
}

func TestATapOutlastsAReasonThatItsCardShowed(t *testing.T) {
	const grounds = "left on a bus"
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 3)})
	phone, key := org.Key("clinic-1-device-1"), Locked{Public: org.Admins[4].Public()}
	record := key.encodeRecord(&signer.Record{Log: org.Scope.Log})
	for reason, want := range map[string]error{grounds: nil, "another reason": ErrChanged} {
		l, c := org.Ledger(), org.Remove("clinic-1-device-1")
		_, orderErr := l.Add(chain.Bundle{Orders: []chain.Order{org.Order([]wire.Key{phone}, org.Admins[0])}})
		table, layErr := Lay(l, key.Public, record, []Report{{Device: phone, Grounds: grounds}})
		c.Reason = reason
		_, entryErr := l.Add(chain.Bundle{Records: []chain.Record{org.Vote(chaintest.Child(org.Head, c).Entry, org.Admins[0])}})
		s, err := begin(l, org.Admins[4], record)
		if err = errors.Join(orderErr, layErr, entryErr, err); err != nil {
			t.Fatal(err)
		}
		if _, err := decide(s, []Tap{*table.Cards[0].Approve}); !errors.Is(err, want) {
			t.Errorf("after an entry with %q the tap gives %v, want %v", reason, err, want)
		}
	}
}

func TestACardWarnsOfARuleThatMatchesNothing(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 3)})
	allow := func(rules ...roster.Rule) roster.Change {
		network, _ := org.Head.Roster.Network("clinic-1")
		return org.Change(roster.Change{Networks: []roster.NetworkEdit{network.Edit(rules, true)}})
	}
	org.Append(allow(roster.Rule{}))
	l, misspelt := org.Ledger(), allow(roster.Rule{}, roster.Rule{To: roster.Selector{Tag: "pasc"}})
	if _, err := l.Add(chain.Bundle{Records: []chain.Record{org.Vote(chaintest.Child(org.Head, misspelt).Entry, org.Admins[0])}}); err != nil {
		t.Fatal(err)
	}
	key := Locked{Public: org.Admins[4].Public()}
	table, err := Lay(l, key.Public, key.encodeRecord(&signer.Record{Log: org.Scope.Log}), nil)
	if err != nil {
		t.Fatal(err)
	}
	if card := table.Cards[0]; card.Routine || !strings.Contains(strings.Join(card.Warnings, "\n"), "no device has the tag pasc") {
		t.Errorf("the card is %+v", card)
	}
}

func TestAPhonesCardPutsEachKeyBesideItsDevice(t *testing.T) {
	o := newOffice(t)
	phone := chaintest.Device{Name: "phone", Networks: []string{"clinic-1"}, Tags: []string{"nurse"}}.Member(1)
	phone.Key, phone.Via = roster.PhoneKey(phone.Tunnel), o.org.Key("clinic-1-gateway")
	lines := strings.Join(o.card(1, o.propose(0, roster.Change{Add: []roster.Member{phone}})).Lines, "\n")
	for _, want := range []string{"add phone (key " + phone.Key.Short() + ")", "behind clinic-1-gateway (key " + phone.Via.Short() + "), tagged nurse"} {
		if !strings.Contains(lines, want) {
			t.Errorf("want %q in %q", want, lines)
		}
	}
}

func TestACardSaysThatPingIsBlockedOnlyIfItIs(t *testing.T) {
	for proto, blocked := range map[uint8]bool{policy.TCP: true, policy.ICMP: false} {
		o := newOffice(t)
		network, _ := o.ledger.Roster().Network("clinic-1")
		id := o.propose(0, roster.Change{Networks: []roster.NetworkEdit{network.Edit([]roster.Rule{{Proto: proto}}, true)}})
		if said := strings.Join(o.card(1, id).Warnings, "\n"); !strings.Contains(said, "blocks all other") || strings.Contains(said, "ping included") != blocked {
			t.Errorf("a rule for protocol %d warns %q", proto, said)
		}
	}
}
