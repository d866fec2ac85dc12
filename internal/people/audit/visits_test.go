package audit

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/core/visits"
	"qmesh/internal/device/incident"
)

func TestEachCallIsListedOnceAndAForgottenOwnerIsNamed(t *testing.T) {
	home := []string{"a"}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: []chaintest.Device{
		{Name: "gateway", Networks: home, Voucher: true}, {Name: "server", Networks: home}, {Name: "phone", Networks: home, Via: "gateway"},
	}})
	r := org.Head.Roster
	server, _ := r.ByName("server")
	phone, _ := r.ByName("phone")
	line := func(at int64, behind netip.Addr) visits.Line {
		return visits.Line{First: at, Last: at + 500, Path: visits.Path{Member: server.Addr.As4(), Behind: behind.As4(), Proto: 6, Low: 443, High: 443}}
	}
	none := netip.IPv4Unspecified()
	journal := visits.Journal{Peers: []visits.Peer{
		{Key: org.Key("gateway"), Lines: []visits.Line{line(2000, phone.Addr), line(1000, netip.MustParseAddr("192.168.1.9")), line(9000, none)}},
		{Key: phone.Key, Lines: []visits.Line{line(2000, none)}},
		{Key: wire.Key{7}, Lines: []visits.Line{line(3000, none)}},
	}}
	found, err := selectVisits(&view.View{Roster: r}, journal, VisitQuery{Period: &Period{time.UnixMilli(1500), time.UnixMilli(9000)}})
	from, stranger := lists.Map(found.Visits, func(v Visit) string { return v.From }), wire.Key{7}.Short()
	if err != nil || !slices.Equal(from, []string{"192.168.1.9 via gateway", "phone", stranger}) || !slices.Equal(found.OwnerUnknown, []string{stranger}) {
		t.Fatal(from, found.OwnerUnknown, err)
	}
}

func TestJoinedStopsDoNotSayThatTheDaemonWasStoppedThroughout(t *testing.T) {
	var journal visits.Journal
	for i := range int64(4) {
		journal.Gaps = visits.AddGap(journal.Gaps, visits.Gap{Cause: visits.Stopped, From: 1000 + 9000*i, Until: 2000 + 9000*i})
	}
	found, err := selectVisits(&view.View{Roster: roster.Empty()}, journal, VisitQuery{})
	causes := lists.Map(found.Gaps, func(g incident.Gap) string { return g.Cause })
	if err != nil || !slices.Equal(causes, []string{incident.StoppedAtTimes, "stopped", "stopped"}) {
		t.Error(causes, err)
	}
}
