package resolver

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"runtime"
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
	phonePatience, upstreamPatience = 4 * time.Second, 2 * time.Second
	maxDatagram                     = phoneMTU - header.IPv4MinimumSize - header.UDPMinimumSize
	headerSize                      = 12
	// The third byte of a message holds the truncated flag, and the fourth the other two.
	truncatedFlag, recursionFlag, codeMask = 0x02, 0x80, 0x0f
)

func refused(answer []byte) bool {
	return dns.RCode(answer[3]&codeMask) == dns.RCodeRefused
}

func failed(answer []byte) bool {
	return dns.RCode(answer[3]&codeMask) == dns.RCodeServerFailure
}

// forward asks the name servers that this machine's own programs ask, and never those behind a local stub, which may
// encrypt, check or filter. If none answers, it returns the refusal as a failure, on which the phone asks its next server.
func forward(ctx context.Context, r *roster.Roster, network string, query, refusal []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, phonePatience)
	defer cancel()
	if runtime.GOOS != "linux" {
		return askSystem(ctx, net.DefaultResolver.LookupNetIP, refusal)
	}
	var servers []netip.AddrPort
	for _, server := range netmon.SystemResolvers() {
		if !slices.ContainsFunc(r.Pools(), func(p roster.Pool) bool { return p.Resolver() == server }) {
			servers = append(servers, netip.AddrPortFrom(server, names.Port))
		}
	}
	return askInTurn(ctx, servers, network, query, refusal)
}

// askInTurn gives the last server all the time that is left.
func askInTurn(ctx context.Context, servers []netip.AddrPort, network string, query, refusal []byte) []byte {
	refusal[3] &^= codeMask
	for i, server := range servers {
		patience := upstreamPatience
		if i == len(servers)-1 {
			patience = phonePatience
		}
		switch answer := exchange(ctx, network, server, query, patience); {
		case !bytes.HasPrefix(answer, query[:2]), len(answer) < headerSize, refused(answer), failed(answer):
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

func exchange(ctx context.Context, network string, server netip.AddrPort, query []byte, patience time.Duration) []byte {
	ctx, cancel := context.WithTimeout(ctx, patience)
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
