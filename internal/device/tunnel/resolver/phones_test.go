package resolver

import (
	"context"
	"math"
	"net/netip"
	"testing"
	"testing/synctest"

	dns "golang.org/x/net/dns/dnsmessage"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/clock/clocktest"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/names"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/ippacket"
)

func query(from netip.Addr, name string) []byte {
	message, _ := (&dns.Message{Questions: []dns.Question{{Name: dns.MustNewName(name), Type: dns.TypeA, Class: dns.ClassINET}}}).Pack()
	buf, body := ippacket.New(tcpip.AddrFrom4(from.As4()), tcpip.AddrFrom4(HubAddresses[0].As4()), policy.UDP, header.UDPMinimumSize+len(message))
	header.UDP(body).Encode(&header.UDPFields{SrcPort: 1000, DstPort: names.Port, Length: uint16(len(body))})
	copy(body[header.UDPMinimumSize:], message)
	return buf[ippacket.Headroom:]
}

func TestAPhonesQueryUnderAFormerSuffixGoesToNoOtherServerUntilThatIsReleased(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 2)})
	v := &view.View{}
	r := NewForPhones(t.Context(), &filter.Filter{Gate: policy.NewGate(), View: func() *view.View { return v }, Clock: clocktest.New()}, Gateway, nil)
	asked := header.UDP(header.IPv4(query(HubAddresses[1], "scanner.clinic-1.First.example.")).Payload()).Payload()
	for i, c := range []roster.Change{{Suffix: "first.example"}, {Suffix: "second.example"}, roster.SuffixRelease("first.example")} {
		org.Append(org.Change(c))
		v = &view.View{Self: org.Key("clinic-1-gateway"), Roster: org.Head.Roster, Position: org.Head.Header.Position}
		if kept := r.formerName(asked); kept != (i == 1) {
			t.Errorf("after change %d it is kept in: %t", i+1, kept)
		} else if kept && refused(r.answer(v.Self, "udp", asked)) {
			t.Error("it is refused, so the phone asks its next server")
		}
	}
}

func TestAPhoneIsToldOnlyTheNamesThatItMaySee(t *testing.T) {
	east, west := []string{"east"}, []string{"west"}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: []chaintest.Device{
		{Name: "hub", Networks: west, Voucher: true}, {Name: "gateway", Networks: east},
		{Name: "phone", Networks: east, Via: "gateway"}, {Name: "stolen", Networks: east, Via: "gateway"}, {Name: "other", Networks: west, Via: "hub"},
	}})
	key := func(name string) wire.Key { m, _ := org.Head.Roster.ByName(name); return m.Key }
	for _, c := range []struct{ hub, sealer, source, name, want string }{
		{"lapsed", "phone", "phone", "gateway.east", ""},
		{"removed", "phone", "phone", "gateway.east", ""},
		{"sound", "phone", "phone", "gateway.east", "RCodeSuccess"},
		{"sound", "phone", "phone", "hub.west", "RCodeNameError"},
		{"sound", "phone", "other", "hub.west", ""},
		{"sound", "stolen", "stolen", "gateway.east", ""},
		{"sound", "gateway", "gateway", "gateway.east", ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			v := &view.View{Self: key("hub"), Roster: org.Head.Roster, Barred: map[wire.Key]struct{}{key("stolen"): {}}, LeaseEnd: math.MaxInt64}
			switch c.hub {
			case "lapsed":
				v.LeaseEnd = 0
			case "removed":
				v.Barred[v.Self] = struct{}{}
			}
			got, f := "", &filter.Filter{View: func() *view.View { return v }, Clock: clocktest.New()}
			ctx, cancel := context.WithCancel(t.Context())
			r := NewForPhones(ctx, f, Hub, func(_ wire.Key, buf []byte) {
				h, _ := new(dns.Parser).Start(header.UDP(header.IPv4(buf[ippacket.Headroom:]).Payload()).Payload())
				got = h.RCode.String()
			})
			source, _ := v.Roster.ByName(c.source)
			r.Take(key(c.sealer), query(source.Addr, c.name+"."+v.Roster.Suffix()+"."))
			cancel()
			if r.Close(); got != c.want {
				t.Errorf("%+v: got %q", c, got)
			}
		})
	}
}
