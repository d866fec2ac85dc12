package resolver

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/roster"
	"qmesh/internal/device/names"
	"qmesh/internal/network/netmon"
)

const (
	// A phone waits about 5 s for one name server, so there is time for two of this machine's that are silent.
	silentUpstreams, upstreamPatience = 2, 2 * time.Second
	maxDatagram                       = phoneMTU - header.IPv4MinimumSize - header.UDPMinimumSize
	headerSize                        = 12
	// The third byte of a message holds the truncated flag, and the fourth the other two.
	truncatedFlag, recursionFlag, codeMask = 0x02, 0x80, 0x0f
)

func refused(answer []byte) bool {
	return dns.RCode(answer[3]&codeMask) == dns.RCodeRefused
}

func failed(answer []byte) bool {
	return dns.RCode(answer[3]&codeMask) == dns.RCodeServerFailure
}

// forward asks this machine's own name servers. If none answers, it returns the refusal as a failure, on which the phone asks its next server.
func forward(ctx context.Context, r *roster.Roster, network string, query, refusal []byte) []byte {
	servers, _, _ := netmon.Resolvers() // with none, the query fails
	servers = slices.DeleteFunc(servers, func(a netip.Addr) bool {
		return slices.ContainsFunc(r.Pools(), func(p roster.Pool) bool { return p.Resolver() == a })
	})
	var at, behind []netip.AddrPort
	first := netmon.FirstResolvers()
	for _, server := range servers {
		if slices.Contains(first, server) {
			at = append(at, netip.AddrPortFrom(server, names.Port))
		} else {
			behind = append(behind, netip.AddrPortFrom(server, names.Port))
		}
	}
	return askInTurn(ctx, at, network, query, refusal, behind...)
}

// askInTurn goes on to the servers behind a local stub, unless that has failed: it may have found their answer forged.
func askInTurn(ctx context.Context, servers []netip.AddrPort, network string, query, refusal []byte, behind ...netip.AddrPort) []byte {
	refusal[3] &^= codeMask
	ctx, cancel := context.WithTimeout(ctx, silentUpstreams*upstreamPatience)
	defer cancel()
	doubted := false
	for i, server := range slices.Concat(servers, behind) {
		if doubted && i == len(servers) {
			break
		}
		switch answer := exchange(ctx, network, server, query); {
		case !bytes.HasPrefix(answer, query[:2]), len(answer) < headerSize, refused(answer):
		case failed(answer):
			doubted = true
		case network == "udp" && len(answer) > maxDatagram:
			refusal[2] |= truncatedFlag
			return refusal
		default:
			return answer
		}
	}
	refusal[3] |= byte(dns.RCodeServerFailure)
	return refusal
}

func exchange(ctx context.Context, network string, server netip.AddrPort, query []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, upstreamPatience)
	defer cancel()
	c, err := new(net.Dialer).DialContext(ctx, network, server.String())
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { c.Close() })
	if network == "tcp" {
		_ = names.WriteMessage(c, query) // the read fails too
		return names.ReadMessage(c, 1<<16)
	}
	_, _ = c.Write(query) // the read fails too
	answer := make([]byte, maxDatagram+1)
	n, _ := c.Read(answer) // some systems call a longer datagram an error, and still fill the buffer
	return answer[:n]
}
