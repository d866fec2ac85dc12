package daemon

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
)

func TestARequestThatIsTakenBackRaisesNoReport(t *testing.T) {
	t.Parallel()
	now := time.Now()
	m := &testMesh{TB: t, org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 4), Extra: []roster.Change{chaintest.Delegate(9, now.Add(time.Hour))}})}
	d := m.up("clinic-1-gateway")
	var stalled []stall
	for use, name := range []string{"clinic-1-device-1", "clinic-1-device-2", "clinic-1-device-3"} {
		c := chaintest.Warrant(m.org.Head.Roster, roster.Change{Remove: []wire.Key{m.org.Key(name)}}, use, now)
		r := delegation.Request{Change: &c, Tally: chain.Tally{Change: c.ID()}}
		m.must(d.Request(t.Context(), r))
		stalled = append(stalled, stall{Device: c.Remove[0], Delegate: c.Warrant.Key, Request: c.ID(), Asked: r.Asked()})
	}
	alert, err := delegation.SignAlert(m.org.Scope, chaintest.Helpdesk, 1, now.Add(time.Hour), delegation.Withdrawal([]string{stalled[0].Request.Short()}))
	m.must(err)
	m.must(d.Alert(t.Context(), alert))
	dismissal, err := reports.Dismiss(m.org.Scope, m.org.Admins[0], stalled[1].Request)
	m.must(err)
	m.must(d.Dismiss(t.Context(), dismissal))
	if !d.holdsReport(d.key(), reportState{id: stalled[1].Request}) || d.holdsReport(d.key(), reportState{id: stalled[2].Request}) {
		t.Error("it does not confirm just the dismissal that it holds")
	}
	for _, w := range stalled {
		m.must(d.reportStall(w, nil))
	}
	if open, err := d.Reports(t.Context()); err != nil || len(open) != 1 || open[0].Key != stalled[2].Device {
		t.Errorf("%+v are open: %v", open, err)
	}
}
