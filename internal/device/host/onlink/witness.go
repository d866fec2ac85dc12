package onlink

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"

	"go4.org/netipx"
	"golang.org/x/net/ipv4"
	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// maxAnswers a second serve a large LAN that starts all at once.
const maxAnswers = 500

// Witness answers, until ctx ends, the questions that reach this gateway on the links of its subnets.
// A link must pass isHome as well as look right.
func Witness(ctx context.Context, current func() *view.View, isHome func(link int, hosts netip.Prefix) bool, send func(to wire.Key, answer Answer)) error {
	// Given a multicast address, the net package binds the wildcard and shares the port.
	c, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4allsys, Port: Port})
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	p := ipv4.NewPacketConn(c)
	if err := p.SetControlMessage(ipv4.FlagTTL|ipv4.FlagDst|ipv4.FlagInterface, true); err != nil {
		return err
	}
	limit := rate.NewLimiter(maxAnswers, maxAnswers)
	for buf := make([]byte, 256); ; {
		n, arrival, _, err := p.ReadFrom(buf)
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		body, ours := bytes.CutPrefix(buf[:max(n, 0)], []byte(magic))
		if err != nil || !ours || !fromTheLink(arrival) {
			continue
		}
		q, err := wire.Decode[question](body)
		if err != nil {
			continue
		}
		if asker, ok := q.concerns(current()); ok && limit.Allow() && isHome(arrival.IfIndex, q.Hosts) && reaches(arrival.IfIndex, q.Hosts) {
			send(asker, q.answer())
		}
	}
}

func fromTheLink(arrival *ipv4.ControlMessage) bool {
	return arrival != nil && arrival.TTL == unrouted && arrival.Dst.Equal(net.IPv4bcast)
}

// concerns reports whether a member asks this device about one of its subnets.
func (q question) concerns(v *view.View) (asker wire.Key, ok bool) {
	self, admitted := v.Member(v.Self)
	m, known := v.Roster.ByAddr(q.Asker)
	if !admitted || !known || v.IsBarred(m.Key) || v.IsSuspended(m.Key) {
		return asker, false
	}
	return m.Key, self.Addr == q.Gateway && slices.ContainsFunc(v.Roster.Hosted(self), q.Hosts.Overlaps)
}

// reaches reports whether this machine itself looks for all the hosts on a link. An uplink may be
// wide enough to hold a subnet that lies behind another port, even one that is down, or behind a router.
func reaches(link int, hosts netip.Prefix) bool {
	own, bits := networks(link), -1
	for _, network := range own {
		if network.Bits() <= hosts.Bits() && network.Overlaps(hosts) {
			bits = max(bits, network.Bits())
		}
	}
	narrower := func(other netip.Prefix) bool {
		return other.Bits() > bits && other.Overlaps(hosts) && !other.IsSingleIP() && !slices.Contains(own, other)
	}
	source := SourceFor(netipx.PrefixLastIP(hosts))
	elsewhere := source.IsValid() && !slices.ContainsFunc(own, func(network netip.Prefix) bool { return network.Addr() == source })
	return bits >= 0 && !elsewhere && !slices.ContainsFunc(networks(0), narrower)
}

// networks returns the addresses of a link with their masks, or with 0 those of every link.
func networks(link int) (found []netip.Prefix) {
	addresses, _ := (&net.Interface{Index: link}).Addrs() // a link that has gone has none
	if link == 0 {
		addresses, _ = net.InterfaceAddrs()
	}
	for _, a := range addresses {
		if network, err := netip.ParsePrefix(a.String()); err == nil {
			found = append(found, network)
		}
	}
	return found
}

// SourceFor returns the address that the system would send from, to reach a host. It sends nothing.
func SourceFor(host netip.Addr) netip.Addr {
	c, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, 9)))
	if err != nil {
		return netip.Addr{}
	}
	defer c.Close()
	return c.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}
