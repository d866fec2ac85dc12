package path_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/lab/wan"
	"qmesh/internal/path"
)

func TestOnlyVouchersElsewhereThatTakeUDPAreTargets(t *testing.T) {
	noUDP := wan.Site{Delay: hop, TCPOnly: true}
	m := newMesh(t, []wan.Site{public, public, noUDP, easy},
		spec{voucher: true}, spec{voucher: true}, spec{site: 1, voucher: true}, spec{site: 2, voucher: true}, spec{site: 3, voucher: true})
	d, plain := m.devices[0], m.devices[2]
	for _, other := range m.devices[1:] {
		m.link(other, d)
	}
	if got, want := d.Targets(9), []path.Target{{Key: plain.key, Addr: m.Endpoint(plain.index)}}; !slices.Equal(got, want) {
		t.Errorf("the targets are %v, want %v", got, want)
	}
}

func TestAnAnswerThroughARelayDoesNotCount(t *testing.T) {
	m, _, a, b := trio(t, public, public)
	if m.settle(a, b, path.Direct); !a.Answered(b.key, patience) {
		t.Error("a direct answer does not count")
	}
	if _, err := m.Block([]int{a.index}, []int{b.index}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(10 * hop) // for answers that were on their way
	blocked := time.Now()
	if m.settle(a, b, path.Relayed); a.Answered(b.key, time.Since(blocked)) {
		t.Error("a relayed answer counts")
	}
}

func TestAPingIsOnePacketAndOnlyToAVoucherElsewhere(t *testing.T) {
	m := newMesh(t, []wan.Site{public, public, easy}, spec{voucher: true}, spec{site: 1, voucher: true}, spec{site: 2}, spec{site: 1})
	voucher, d, laptop := m.devices[1], m.devices[2], m.devices[3]
	unused := netip.AddrPortFrom(m.Endpoint(0).Addr(), 9)
	onLAN := netip.AddrPortFrom(d.Stats().Addrs[0].Addr(), 9)
	sentTo := func(to netip.AddrPort) int {
		return len(slices.DeleteFunc(d.tap.history(), func(p datagram) bool { return p.to != to }))
	}
	d.Ping(path.Target{Key: laptop.key, Addr: unused})
	d.Ping(path.Target{Key: voucher.key, Addr: onLAN})
	if sentTo(unused)+sentTo(onLAN) > 0 {
		t.Error("it pinged a laptop, or its own LAN")
	}
	d.Ping(path.Target{Key: voucher.key, Addr: unused})
	if time.Sleep(time.Second); sentTo(unused) != 1 {
		t.Errorf("an unanswered ping took %d packets", sentTo(unused))
	}
}
