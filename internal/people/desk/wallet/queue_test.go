package wallet

import (
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// An office is five admins, of whom three decide, at one desk.
type office struct {
	*testing.T
	org     *chaintest.Org
	ledger  *chain.Ledger
	records [][]byte
}

func newOffice(t *testing.T) *office { return newOfficeIn(t, roster.MergeFormat) }

func newOfficeIn(t *testing.T, format uint64) *office {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Format: format, Devices: chaintest.Clinics(1, 5)})
	o := &office{T: t, org: org, ledger: org.Ledger()}
	for _, admin := range org.Admins {
		o.records = append(o.records, (&Locked{Public: admin.Public()}).encodeRecord(&signer.Record{Log: org.Scope.Log}))
	}
	return o
}

func (o *office) must(err error) {
	if o.Helper(); err != nil {
		o.Fatal(err)
	}
}

func (o *office) sit(admin int, do func(*signer.Session)) {
	s, err := begin(o.ledger, o.org.Admins[admin], o.records[admin])
	o.must(err)
	do(s)
	result, err := s.Sign(signer.Options{})
	o.must(err)
	_, err = o.ledger.Add(result.Bundle)
	o.must(err)
	o.records[admin] = (&Locked{Public: o.org.Admins[admin].Public()}).encodeRecord(s.Record)
}

func (o *office) propose(admin int, c roster.Change) (id string) {
	o.sit(admin, func(s *signer.Session) {
		item, err := s.Prepare(signer.Proposal{Change: c})
		o.must(err)
		o.must(s.Approve(item))
		id = item.ID
	})
	return id
}

func (o *office) card(admin int, id string) Card {
	table, err := Lay(o.ledger, o.org.Admins[admin].Public(), o.records[admin], nil)
	o.must(err)
	return table.Cards[slices.IndexFunc(table.Cards, func(c Card) bool { return c.ID == id })]
}

// tap does nothing if the button is not on offer.
func (o *office) tap(admin int, tap *Tap) {
	if tap != nil {
		o.sit(admin, func(s *signer.Session) {
			_, err := decide(s, []Tap{*tap})
			o.must(err)
		})
	}
}

// Admins 0 and 1 have each voted for a removal that nobody else approves, and that the two who are away may have saved.
func TestAnApprovedCardKeepsItsCountAndNamesWhatIsInTheWay(t *testing.T) {
	for _, wanted := range []bool{true, false} {
		o := newOffice(t)
		removal := func(name string) roster.Change { return roster.Change{Remove: []wire.Key{o.org.Key(name)}} }
		obstacle := o.propose(0, removal("clinic-1-device-1"))
		o.tap(0, o.card(0, o.propose(0, removal("clinic-1-device-2"))).Reject)
		add := o.propose(1, roster.Change{Add: []roster.Member{chaintest.Device{Name: "new", Networks: []string{"clinic-1"}}.Member(1)}})
		second := o.propose(1, removal("clinic-1-device-3"))
		o.tap(0, o.card(0, second).Reject)
		for _, admin := range []int{0, 2, 1, 0, 2, 1} {
			o.tap(admin, o.card(admin, add).Approve)
		}
		for admin := range 3 {
			card := o.card(admin, add)
			named := slices.Equal(card.WaitsFor, []string{obstacle, second}) && strings.Contains(strings.Join(card.Status, " "), "all its backers (admin1)") && len(card.Status) <= 4 && len(card.Ways) >= 6
			if card.Signed != 3 || card.Approve != nil || !named {
				t.Fatalf("admin %d sees %+v", admin, card)
			}
		}
		o.tap(1, o.card(1, second).Reject)
		if wanted {
			o.tap(1, o.card(1, obstacle).Approve)
			o.tap(2, o.card(2, obstacle).Approve)
		} else {
			o.tap(0, o.card(0, obstacle).Reject)
		}
		for _, admin := range []int{3, 4} { // who have approved nothing
			o.tap(admin, o.card(admin, add).Approve)
		}
		if card := o.card(0, add); card.Signed != 3 || !strings.Contains(card.Status[0], "Enough admins have approved it") {
			t.Errorf("with the removal decided (%t), the card is %+v", wanted, card)
		}
	}
}

func TestASeatingShowsItsVotes(t *testing.T) {
	o := newOffice(t)
	o.org.Append(o.org.Change(roster.Change{DropAdmins: []wire.Key{o.org.Key("admin5")}, AddAdmins: []roster.Admin{o.org.Admin("admin6")}}))
	o.ledger = o.org.Ledger()
	o.sit(0, func(*signer.Session) {})
	card := o.card(1, signer.Survey(o.ledger).Waiting[0].ID)
	if card.Signed != 1 || card.Approve == nil || !strings.Contains(card.Status[0], "1 of the 3") || card.Warnings != nil {
		t.Errorf("the card is %+v", card)
	}
}

func TestARejectionStandsWhenAnotherAdminJoinsTheRemoval(t *testing.T) {
	o := newOffice(t)
	id := o.propose(1, roster.Change{Remove: []wire.Key{o.org.Key("clinic-1-device-1")}})
	o.tap(0, o.card(0, id).Reject)
	o.tap(2, o.card(2, id).Approve)
	if card := o.card(0, id); !slices.Contains(card.Status, "You rejected it.") {
		t.Error(card.Status)
	}
}

func TestALateTakeBackIsNoWarningAboveTheCards(t *testing.T) {
	o := newOffice(t)
	keys := []wire.Key{o.org.Key("clinic-1-device-1")}
	o.tap(0, o.card(0, o.propose(0, roster.Change{Remove: keys})).Reject)
	_, err := o.ledger.Add(o.org.Removal(keys, o.org.Admins[:3]...))
	o.must(err)
	table, err := Lay(o.ledger, o.org.Admins[0].Public(), o.records[0], nil)
	if o.must(err); len(table.Notes) > 0 || len(table.Asides) != 1 {
		t.Errorf("it warns of %q, and notes %q", table.Notes, table.Asides)
	}
}

func TestAnAdminWhoTookASuspensionBackIsOverruledOnlyByAQuorumOfOthers(t *testing.T) {
	for _, format := range []uint64{roster.MergeFormat, roster.LatestFormat} {
		if !suspendsAgain(t, format, 2) || suspendsAgain(t, format, 3) {
			t.Errorf("in format %d, want the phone suspended after two others rejected the first alarm, and not after three", format)
		}
	}
}

// suspendsAgain has an admin sign against a phone again, after some others rejected the first alarm and that admin took it back.
func suspendsAgain(t *testing.T, format uint64, others int) bool {
	o := newOfficeIn(t, format)
	phone := o.org.Key("clinic-1-device-1")
	o.org.Append(o.org.Change(roster.Change{
		Edit:       []roster.MemberEdit{{Key: phone, Tag: []string{"phone"}}},
		Quarantine: &roster.Quarantine{Signatures: 1, Tags: []string{"phone"}, Most: 3},
	}))
	o.ledger = o.org.Ledger()
	alarm := o.propose(0, roster.Change{Remove: []wire.Key{phone}, Reason: "mislaid"})
	for admin := 1; admin <= others; admin++ {
		o.tap(admin, o.card(admin, alarm).Reject)
	}
	o.tap(0, &Tap{Rejects: true, Device: phone})
	o.propose(0, roster.Change{Remove: []wire.Key{phone}, Reason: "stolen"})
	return slices.Contains(o.ledger.Suspended(), phone)
}

func TestAReseatsSecondRoundAsksForAnotherSignature(t *testing.T) {
	o := newOffice(t)
	var id string
	o.sit(0, func(s *signer.Session) {
		item, err := s.Prepare(signer.Proposal{Change: s.Reseating([]wire.Key{o.org.Key("clinic-1-device-1")}), Reseat: true})
		o.must(err)
		o.must(s.Approve(item))
		id = item.ID
	})
	o.tap(1, o.card(1, id).Approve)
	o.tap(2, o.card(2, id).Approve)
	o.tap(3, o.card(3, id).Approve)
	if card := o.card(0, id); card.Approve == nil || !slices.Contains(card.Status, "You approved it, and it needs your signature once more.") {
		t.Errorf("the card is %+v", card)
	}
}

func TestARejectedRemovalWarnsOnlyTheAdminsWhoStillSignIt(t *testing.T) {
	o := newOffice(t)
	key := o.org.Key("clinic-1-device-1")
	id := o.propose(0, roster.Change{Remove: []wire.Key{key}})
	for admin := 1; admin <= 3; admin++ {
		o.tap(admin, o.card(admin, id).Reject)
	}
	lay := func(admin int) *Table {
		table, err := Lay(o.ledger, o.org.Admins[admin].Public(), o.records[admin], nil)
		o.must(err)
		return table
	}
	if other := lay(4); len(other.Notes) > 0 || len(other.Asides) != 1 {
		t.Errorf("another admin is warned of %q, with notes %q", other.Notes, other.Asides)
	}
	if notes := lay(0).Notes; len(notes) != 1 || !strings.HasPrefix(notes[0], "Your approval still counts against clinic-1-device-1,") {
		t.Errorf("its signer is warned of %q", notes)
	}
	o.tap(0, lay(0).Removal(key, "").Reject)
	if notes := lay(0).Notes; len(notes) > 0 {
		t.Errorf("after the take-back: %q", notes)
	}
}

func TestAnApprovalThatCrossedARejectionIsNotCalledANewProposal(t *testing.T) {
	o := newOffice(t)
	id := o.propose(1, roster.Change{Remove: []wire.Key{o.org.Key("clinic-1-device-1")}})
	apart := o.ledger.Clone()
	o.tap(2, o.card(2, id).Approve)
	approved := o.ledger.Snapshot()
	o.ledger = apart
	o.tap(0, o.card(0, id).Reject)
	_, err := o.ledger.Add(approved)
	o.must(err)
	o.tap(1, o.card(1, id).Reject)
	if said := strings.Join(o.card(0, id).Status, " "); !strings.Contains(said, "or an approval crossed with your answer") {
		t.Error(said)
	}
}
