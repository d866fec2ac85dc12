package audit

import (
	"errors"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/access"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func TestAnAlteredExportGivesNoAnswer(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	org.Fill(70, 2)
	org.Fill(1, 0) // since an authority entry's seal is in the file twice
	other := chaintest.New(org.Spec)
	other.Append(other.Remove("clinic-1-device-1"))
	for name, alter := range map[string]func(*chain.Bundle){
		"":                       func(*chain.Bundle) {},
		"a vote's time":          func(b *chain.Bundle) { b.Past[66].Votes[0].Denied = []wire.Hash{chain.TimeMark(1)} },
		"an entry's body":        func(b *chain.Bundle) { b.Past[5].Entry.Body = b.Past[6].Entry.Body },
		"an entry, for a rival":  func(b *chain.Bundle) { b.Past[1] = other.Records[1] },
		"the number of entries":  func(b *chain.Bundle) { b.Past = b.Past[1:] },
		"the head's seal":        func(b *chain.Bundle) { b.Checkpoint.Head.Seal.Sigs[0][3]++ },
		"that the head has none": func(b *chain.Bundle) { b.Checkpoint.Head.Seal = nil },
	} {
		b, err := chain.DecodeBundle(org.History().Encode())
		if err != nil {
			t.Fatal(err)
		}
		alter(&b)
		a, err := AccessByExport(b.Encode(), org.Scope.Log, access.Question{Target: "clinic-1-gateway"}, Period{time.Now().Add(time.Hour), time.Now().Add(time.Hour)})
		if intact := name == ""; intact != (err == nil) || intact != (len(a.Devices) == 2) {
			t.Errorf("altering %q gives %d devices and %v", name, len(a.Devices), err)
		}
	}
}

func TestADayIsAllOfItInTheUsersZone(t *testing.T) {
	zone, err := time.LoadLocation("America/Chicago")
	if err != nil {
		t.Skip(err)
	}
	p, err := ParsePeriod("2027-03-13..2027-03-14", time.Now().In(zone)) // the clocks go forward on the second
	if err != nil || p.From.UTC().Hour() != 6 || p.Until.Sub(p.From) != 47*time.Hour {
		t.Error(p, err)
	}
}

func TestAPeriodThatEndsTheDayBeforeItBeginsIsRefused(t *testing.T) {
	for text, sound := range map[string]bool{
		"2027-03-04..2027-03-03": false, "2027-03-04..2027-03-04": true, "2027-03-04 14:30..2027-03-04": true, "2027-03-04 14:30..2027-03-04 14:30": true,
	} {
		if p, err := ParsePeriod(text, time.Now()); sound != (err == nil) {
			t.Errorf("%s gives %v and %v", text, p, err)
		}
	}
}

func TestAnExportThatBreaksTheRulesGivesNoAnswer(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	n := chaintest.Child(org.Head, org.Remove("clinic-1-device-1"))
	n.Header.Members, n.Roster = org.Head.Header.Members, org.Head.Roster // which keeps the device
	n.Hash = n.Header.Hash()
	org.Accept(n)
	later := time.Now().Add(time.Hour)
	if a, err := AccessByExport(org.History().Encode(), org.Scope.Log, access.Question{Target: "clinic-1-gateway"}, Period{later, later}); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("it gives %d devices and %v", len(a.Devices), err)
	}
}

func TestAnExportDatesItsLastEntryByItsVouchersWord(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 3)})
	org.Append(org.Remove("clinic-1-device-1"))
	accepted := time.Now().Add(-time.Hour)
	at := Period{accepted.Add(time.Minute), accepted.Add(time.Minute)}
	for signer, want := range map[string]access.Certainty{"clinic-1-gateway": access.IfCutOff, "clinic-1-device-2": access.Uncertain} {
		b := org.History()
		if err := b.AddAcceptances(org.Signer(signer), []int64{accepted.UnixMilli() - 1, accepted.UnixMilli()}); err != nil {
			t.Fatal(err)
		}
		a, err := AccessByExport(b.Encode(), org.Scope.Log, access.Question{Target: "clinic-1-gateway"}, at)
		if !slices.ContainsFunc(a.Devices, func(d *access.Device) bool { return d.Name == "clinic-1-device-1" && d.Access == want }) {
			t.Errorf("by the word of %s it is not %s: %v", signer, want, err)
		}
		times := b.Locks[len(b.Locks)-1].Signers
		times[len(times)-1]++
		if _, err := AccessByExport(b.Encode(), org.Scope.Log, access.Question{Target: "clinic-1-gateway"}, at); !errors.Is(err, wire.ErrForged) {
			t.Errorf("an altered time gives %v", err)
		}
	}
}
