package onlink

import (
	"bytes"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/net/ipv4"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

var gateway, laptop = chaintest.Clinics(1, 2)[0].Member(0), chaintest.Clinics(1, 2)[1].Member(0)

// gatewayAndLaptop returns a roster of the two, and the laptop's question about the gateway's subnet.
func gatewayAndLaptop() (*roster.Roster, question) {
	subnet, gateway := netip.MustParsePrefix("192.168.7.0/24"), gateway
	gateway.Routes = []netip.Prefix{subnet}
	r, _ := roster.Empty().Apply(roster.Change{
		Add: []roster.Member{gateway, laptop}, AddVouchers: []wire.Key{gateway.Key},
		AddAdmins: []roster.Admin{{Key: chaintest.Key(0, "admin1").Public(), Name: "admin1"}},
	})
	addr := func(key wire.Key) netip.Addr {
		m, _ := r.Member(key)
		return m.Addr
	}
	return r, question{Asker: addr(laptop.Key), Gateway: addr(gateway.Key), Hosts: subnet}
}

func TestAGatewayAnswersNoDeviceThatIsCutOff(t *testing.T) {
	r, q := gatewayAndLaptop()
	out := map[wire.Key]struct{}{laptop.Key: {}}
	for name, v := range map[string]*view.View{"member": {}, "barred": {Barred: out}, "suspended": {Suspended: out}} {
		v.Self, v.Roster = gateway.Key, r
		if _, answered := q.concerns(v); answered != (name == "member") {
			t.Errorf("%s: answered is %t", name, answered)
		}
	}
}

func FuzzQuestion(f *testing.F) {
	r, q := gatewayAndLaptop()
	f.Add(wire.Encode(q))
	f.Fuzz(func(t *testing.T, body []byte) {
		asked, err := wire.Decode[question](body)
		if err != nil {
			return
		}
		if _, ok := asked.concerns(&view.View{Self: gateway.Key, Roster: r}); ok && (asked.Gateway != q.Gateway || !asked.Hosts.Overlaps(q.Hosts)) {
			t.Errorf("it would answer %+v", asked)
		}
		if !bytes.Equal(body, wire.Encode(q)) && asked.answer() == q.answer() {
			t.Errorf("%+v has another question's answer", asked)
		}
	})
}

func TestOnlyABroadcastThatCrossedNoRouterIsFromTheLink(t *testing.T) {
	for arrival, want := range map[*ipv4.ControlMessage]bool{
		{TTL: unrouted, Dst: net.IPv4bcast}: true, {TTL: unrouted - 1, Dst: net.IPv4bcast}: false, {TTL: unrouted, Dst: net.IPv4allsys}: false, nil: false,
	} {
		if fromTheLink(arrival) != want {
			t.Errorf("%v: want %t", arrival, want)
		}
	}
}

func TestOnlyTheGatewaysAnswerToTheQuestionProvesALink(t *testing.T) {
	_, q := gatewayAndLaptop()
	asked := &trial{expected: q.answer()}
	a := &Asker{changed: func() {}, trials: map[Guess]*trial{{Gateway: gateway.Key}: asked}}
	a.Heard(laptop.Key, q.answer())
	if a.Heard(gateway.Key, question{}.answer()); asked.verdict == Proved {
		t.Error("another's answer, or an answer to another question, proved it")
	}
	if a.Heard(gateway.Key, q.answer()); asked.verdict != Proved {
		t.Error("the answer did not prove it")
	}
}
