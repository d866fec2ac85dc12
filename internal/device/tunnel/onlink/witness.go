package onlink

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/net/ipv4"
	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// maxAnswers a second serve a large LAN that starts all at once.
const maxAnswers = 500

// Witness answers, until ctx ends, the questions that reach this gateway on the links of its subnets.
func Witness(ctx context.Context, current func() *view.View, send func(to wire.Key, answer Answer)) error {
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
		if asker, ok := q.concerns(current()); ok && limit.Allow() && attached(arrival.IfIndex, q.Hosts) {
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
	return m.Key, self.Addr == q.Gateway && slices.ContainsFunc(self.Routes, q.Hosts.Overlaps)
}

func attached(link int, hosts netip.Prefix) bool {
	addresses, _ := (&net.Interface{Index: link}).Addrs() // a link that has gone has none
	return slices.ContainsFunc(addresses, func(a net.Addr) bool {
		network, err := netip.ParsePrefix(a.String())
		return err == nil && network.Masked().Overlaps(hosts)
	})
}
