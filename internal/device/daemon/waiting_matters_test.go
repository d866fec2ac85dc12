package daemon

import (
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/notify"
)

func TestATheftIsAMatterThoughAPlannedChangeRemovesTheDevice(t *testing.T) {
	const laptop = "clinic-1-device-1"
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 3)})
	replacement := org.Remove(laptop)
	replacement.Replaces, replacement.Add = org.Key(laptop), []roster.Member{chaintest.Device{Name: "new"}.Member(1)}
	wider := org.Remove(laptop)
	wider.Remove = append(wider.Remove, org.Key("clinic-1-device-2"))
	for _, planned := range []roster.Change{replacement, wider} {
		l, names := org.Ledger(), map[string]bool{}
		for i, news := range []chain.Bundle{
			{Records: []chain.Record{org.Vote(chaintest.Child(org.Head, planned).Entry, org.Admins[0])}},
			{Orders: []chain.Order{org.Order([]wire.Key{org.Key(laptop)}, org.Admins[1])}},
		} {
			if _, err := l.Add(news); err != nil {
				t.Fatal(err)
			}
			for _, m := range waitingMatters(l, signer.Survey(l).Waiting, nil) {
				names[m.Name] = m.Urgent
			}
			if len(names) != i+1 {
				t.Errorf("after %d proposals the matters are %v", i+1, names)
			}
		}
	}
}

func TestAnOrderIsNotCountedForTheGrantBesideIt(t *testing.T) {
	const laptop = "clinic-1-device-1"
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 3)})
	replacement := org.Remove(laptop)
	replacement.Replaces, replacement.Add = org.Key(laptop), []roster.Member{chaintest.Device{Name: "new"}.Member(1)}
	for signers := 1; signers <= 3; signers++ {
		l := org.Ledger()
		if _, err := l.Add(chain.Bundle{
			Records: []chain.Record{org.Vote(chaintest.Child(org.Head, replacement).Entry, org.Admins[4])},
			Orders:  []chain.Order{org.Order([]wire.Key{org.Key(laptop)}, org.Admins[:signers]...)},
		}); err != nil {
			t.Fatal(err)
		}
		items := signer.Survey(l).Waiting
		item := items[slices.IndexFunc(items, func(item signer.Item) bool { return len(item.Change().Add) > 0 })]
		if got := describeWaiting(item); !strings.Contains(got, "signed by 1 of 3") {
			t.Errorf("with %d signatures on the order: %s", signers, got)
		}
	}
}

func TestARemovalThatIsKnownWithoutItsOrderNamesNoSigners(t *testing.T) {
	item := signer.Item{Order: &signer.OrderCount{Needs: 3, Signed: []string{"admin1"}, Complete: true, Decides: true}}
	if got := describeWaiting(item); !strings.Contains(got, "in force") || strings.Contains(got, "by the order of") {
		t.Error(got)
	}
}

func TestARemovalThatTheAgentsDoNotFinishIsPosted(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 5, Devices: chaintest.Clinics(1, 3)})
	order, err := chain.Statement{
		Keys: []wire.Key{org.Key("clinic-1-device-1")}, Under: removal.Installed(0, org.Head.Mandate().Authority),
		Time: removal.ApprovalTime(0), Reason: removal.DelegatedReason("helpdesk", ""),
	}.Sign(org.Scope, org.Admins[0])
	l := org.Ledger()
	if _, refusal := l.Add(chain.Bundle{Orders: []chain.Order{order}}); err != nil || refusal != nil {
		t.Fatal(err, refusal)
	}
	matters := waitingMatters(l, signer.Survey(l).Waiting, nil)
	early, wait := notify.Overdue(matters, time.Time{})
	if late, _ := notify.Overdue(matters, time.Time{}.Add(agentPatience)); len(early) > 0 || wait != agentPatience || len(late) != 1 || !late[0].Urgent {
		t.Errorf("it posts %v at once, and %v after %v", early, late, wait)
	}
}

// The replica stands still for this after every write, and one admin can make an order as long as a message.
func TestAMatterCostsNoMoreForALongOrder(t *testing.T) {
	cost := func(length int) float64 {
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
		keys, l := make([]wire.Key, length), org.Ledger()
		for i := range keys {
			keys[i] = wire.Key{1, byte(i >> 8), byte(i)}
		}
		if _, err := l.Add(chain.Bundle{Orders: []chain.Order{org.Order(keys, org.Admins[0])}}); err != nil {
			t.Fatal(err)
		}
		items := signer.Survey(l).Waiting
		return testing.AllocsPerRun(3, func() {
			if m := waitingMatters(l, items, nil); len(m) != 1 || !m[0].Urgent || m[0].Event.Key != keys[0] {
				t.Errorf("the matters are %+v", m)
			}
		})
	}
	if short, long := cost(20), cost(5000); long > short+2 {
		t.Errorf("it allocates %v times for 20 keys, and %v for 5,000", short, long)
	}
}
