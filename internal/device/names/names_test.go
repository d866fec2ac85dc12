package names

import (
	"fmt"
	"net/netip"
	"testing"

	dns "golang.org/x/net/dns/dnsmessage"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func clinics(sites, size int) *view.View {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(sites, size)})
	return &view.View{Self: org.Key("clinic-1-device-1"), Roster: org.Head.Roster, Barred: map[wire.Key]struct{}{org.Key("clinic-1-device-2"): {}}}
}

func query(name string, kind dns.Type) []byte {
	packed, _ := (&dns.Message{Questions: []dns.Question{{Name: dns.MustNewName(name), Type: kind, Class: dns.ClassINET}}}).Pack()
	return packed
}

func TestAnswers(t *testing.T) {
	v := clinics(2, 4)
	gateway, _ := v.Roster.ByName("clinic-1-gateway")
	a := gateway.Addr.As4()
	for _, c := range []struct {
		name string
		kind dns.Type
		code dns.RCode
		want dns.ResourceBody
	}{
		{"Clinic-1-Gateway.clinic-1.qmesh.INTERNAL.", dns.TypeA, dns.RCodeSuccess, &dns.AResource{A: a}},
		{"clinic-1-gateway.clinic-1.qmesh.internal.", dns.TypeAAAA, dns.RCodeSuccess, nil},
		{fmt.Sprintf("%d.%d.%d.%d.in-addr.arpa.", a[3], a[2], a[1], a[0]), dns.TypePTR, dns.RCodeSuccess,
			&dns.PTRResource{PTR: dns.MustNewName("clinic-1-gateway.clinic-1.qmesh.internal.")}},
		{"clinic-1.qmesh.internal.", dns.TypeA, dns.RCodeSuccess, nil},
		{"clinic-1-gateway.clinic-2.qmesh.internal.", dns.TypeA, dns.RCodeNameError, nil},
		{"clinic-1-device-2.clinic-1.qmesh.internal.", dns.TypeA, dns.RCodeNameError, nil},
		{"clinic-2-gateway.clinic-2.qmesh.internal.", dns.TypeA, dns.RCodeNameError, nil},
		{"www.example.", dns.TypeA, dns.RCodeRefused, nil},
		{"notqmesh.internal.", dns.TypeA, dns.RCodeRefused, nil},
		{"1.2.0.192.in-addr.arpa.", dns.TypePTR, dns.RCodeRefused, nil},
	} {
		var reply dns.Message
		err := reply.Unpack(Answer(v, query(c.name, c.kind)))
		if err != nil || reply.RCode != c.code || (len(reply.Answers) == 1) != (c.want != nil) || c.want != nil && reply.Answers[0].Body.GoString() != c.want.GoString() {
			t.Errorf("%s %v: %v, %v", c.name, c.kind, reply.GoString(), err)
		}
	}
	v.Barred[v.Self] = struct{}{}
	var reply dns.Message
	if err := reply.Unpack(Answer(v, query("clinic-1-gateway.clinic-1.qmesh.internal.", dns.TypeA))); err != nil || reply.RCode != dns.RCodeRefused {
		t.Errorf("a removed device answered: %v, %v", reply.RCode, err)
	}
}

func TestAGatewayResolvesWhatOnlyItsSubnetMayCall(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(2, 2)})
	gateway, hosts := org.Key("clinic-1-gateway"), netip.MustParsePrefix("192.168.1.0/24")
	rule := roster.Rule{From: roster.Selector{Network: "clinic-1", Subnet: hosts}}
	org.Append(org.Change(roster.Change{
		Edit:     []roster.MemberEdit{{Key: gateway, AddRoutes: []netip.Prefix{hosts}}},
		Networks: []roster.NetworkEdit{{Name: "clinic-2", Rules: &[]roster.Rule{rule}}},
	}))
	for self, want := range map[string]int{"clinic-1-gateway": 1, "clinic-1-device-1": 0} {
		var reply dns.Message
		err := reply.Unpack(Answer(&view.View{Self: org.Key(self), Roster: org.Head.Roster}, query("clinic-2-gateway.clinic-2.qmesh.internal.", dns.TypeA)))
		if err != nil || len(reply.Answers) != want {
			t.Errorf("%s got %v, %v", self, reply.Answers, err)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	v := clinics(1, 3)
	f.Add(query("clinic-1-gateway.clinic-1.qmesh.internal.", dns.TypeA))
	f.Fuzz(func(t *testing.T, query []byte) {
		var reply dns.Message
		if packed := Answer(v, query); packed != nil && (reply.Unpack(packed) != nil || len(packed) > 512 || Answer(v, packed) != nil) {
			t.Errorf("the reply %x is unreadable, too long, or would be answered in turn", packed)
		}
	})
}

func BenchmarkAnswerAt9800Members(b *testing.B) {
	v, q := clinics(140, 70), query("clinic-1-gateway.clinic-1.qmesh.internal.", dns.TypeA)
	for b.Loop() {
		Answer(v, q)
	}
}
