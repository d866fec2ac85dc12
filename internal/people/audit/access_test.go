package audit

import (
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
