package policy_test

import (
	"fmt"
	"net/netip"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// BenchmarkSubnets has every clinic route the same numbers, and a laptop that is in all of them.
func BenchmarkSubnets(b *testing.B) {
	routes := []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
	for _, clinics := range []int{14, 1400} {
		for _, format := range []uint64{5, roster.SubnetFormat} {
			org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: format, Devices: chaintest.Clinics(clinics, 3)})
			setUp := roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("clinic-1-device-1")}}}
			for i := range clinics {
				name := fmt.Sprint("clinic-", i+1)
				setUp.Edit = append(setUp.Edit, roster.MemberEdit{Key: org.Key(name + "-gateway"), AddRoutes: routes})
				setUp.Edit[0].Join = append(setUp.Edit[0].Join, name)
			}
			r, _ := org.Head.Roster.Apply(setUp)
			run := func(name string, work func()) {
				b.Run(fmt.Sprintf("clinics=%d/format=%d/%s", clinics, format, name), func(b *testing.B) {
					for b.Loop() {
						work()
					}
				})
			}
			run("remove-laptop", func() { r.Apply(roster.Change{Remove: []wire.Key{org.Key("clinic-2-device-1")}}) })
			run("remove-gateway", func() { r.Apply(roster.Change{Remove: []wire.Key{org.Key("clinic-2-gateway")}}) })
			run("switch", func() { r.Apply(roster.Change{Format: roster.SubnetFormat}) })
			var each []roster.Change
			for _, e := range setUp.Edit[1:] {
				each = append(each, roster.Change{Edit: []roster.MemberEdit{{Key: e.Key, AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.2.0/24")}}}})
			}
			run("a-change-for-each-clinic", func() { r.Apply(each...) })
			memory := policy.NewLayout(r, org.Key("clinic-1-device-2")).Memory
			run("layout", func() { memory.Layout(r, org.Key("clinic-1-device-2")) })
			central := policy.NewLayout(r, setUp.Edit[0].Key).Memory
			run("central-layout", func() { central.Layout(r, setUp.Edit[0].Key) })
		}
	}
}
