package reports

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestADarkSitesReportReturnsIfAKeyThatWasRetiredAlreadyDismissesIt(t *testing.T) {
	noon := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	d := newDevice()
	d.org = chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Format: 4, Devices: chaintest.Clinics(1, 10)})
	d.restart()
	d.facts.Length = 1
	l, self := d.org.Ledger(), d.org.Signer(nurse)
	for _, c := range []Claim{{Device: d.org.Key("clinic-1-device-9"), Time: noon.Add(-time.Hour).UnixMilli()}, {Device: d.org.Key(phone), Time: noon.Add(time.Hour).UnixMilli()}} {
		r, err := d.File(self, c)
		want(t, err, nil)
		want(t, d.Receive(peer, d.dismissal("admin3", r)), nil)
	}
	review := func() []Report {
		d.Update(Facts{Roster: l.Roster(), Barred: l.Barred, Length: l.Head().Header.Position + 1, Past: l.Predecessors()})
		want(t, d.FileAgain(noon.Add(2*time.Hour), self, l.RetiredAt), nil)
		return d.Waiting()
	}
	if open := review(); len(open) > 0 {
		t.Fatalf("%v are open before any retirement", open)
	}

	retirement := d.org.Append(d.org.Change(roster.Change{DropAdmins: []wire.Key{d.org.Key("admin3")}}))
	for i, v := range retirement.Votes {
		for _, name := range []string{"admin1", "admin2", "admin3"} {
			if d.org.Key(name) == v.Admin {
				retirement.Votes[i], _ = chain.SignVote(d.org.Scope, d.org.Signer(name), retirement.Entry.Header, []wire.Hash{chain.TimeMark(noon.Unix())})
			}
		}
	}
	_, err := l.Add(chain.Bundle{Records: []chain.Record{retirement}})
	want(t, err, nil)
	review()
	open := review()
	if len(open) != 1 || open[0].Claim.Device != d.org.Key(phone) {
		t.Fatalf("%v are open", open)
	}
	want(t, d.Receive(peer, d.dismissal("admin3", open[0])), wire.ErrForged)
	want(t, d.Receive(peer, d.dismissal("admin1", open[0])), nil)
	if open := review(); len(open) > 0 {
		t.Errorf("%v are open after an admin's answer", open)
	}
}
