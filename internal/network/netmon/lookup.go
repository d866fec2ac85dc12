package netmon

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
)

// maxDirect is how many name servers are asked at once.
const maxDirect = 3

// LookupIP resolves the name of a hub or a proxy. The guards may stop the system's resolver, by keeping its server or the name itself in
// the mesh. A device must find its hubs even then, or it would hear of no removal. So it also asks that server from a socket that the guards pass.
func LookupIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	servers, _, _ := Resolvers()                         // with no descriptor free, the look-up fails too
	servers = slices.DeleteFunc(servers, netip.Addr.Is6) // the guards withhold none of those
	withheld := slices.DeleteFunc(slices.Clone(servers), func(server netip.Addr) bool {
		return source(new(net.Dialer), server) == source(outsideTunnel("udp", server), server)
	})
	addrs, err := firstAnswer(ctx, append(direct(withheld), net.DefaultResolver), network, host)
	if failure, ok := errors.AsType[*net.DNSError](err); ok && !failure.IsNotFound && !failure.IsTimeout {
		if addrs, _ := firstAnswer(ctx, direct(servers), network, host); len(addrs) > 0 {
			return addrs, nil
		}
	}
	return addrs, err
}

// source returns the address that a dialer would send from, or the zero value. It sends nothing.
func source(d *net.Dialer, server netip.Addr) netip.Addr {
	c, err := d.Dial("udp4", netip.AddrPortFrom(server, 53).String())
	if err != nil {
		return netip.Addr{}
	}
	defer c.Close()
	return c.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

// direct returns a resolver for each server that is not on this machine.
func direct(servers []netip.Addr) (resolvers []*net.Resolver) {
	for _, server := range servers {
		if server.IsLoopback() || len(resolvers) == maxDirect {
			continue
		}
		resolvers = append(resolvers, &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return outsideTunnel(network, server).DialContext(ctx, network, netip.AddrPortFrom(server, 53).String())
		}})
	}
	return resolvers
}

// firstAnswer asks all of the resolvers at once.
func firstAnswer(ctx context.Context, resolvers []*net.Resolver, network, host string) (_ []netip.Addr, err error) {
	if len(resolvers) == 1 {
		return resolvers[0].LookupNetIP(ctx, network, host)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		addrs []netip.Addr
		err   error
	}
	answers := make(chan answer, len(resolvers))
	for _, r := range resolvers {
		go func() {
			addrs, err := r.LookupNetIP(ctx, network, host)
			answers <- answer{addrs, err}
		}()
	}
	for range resolvers {
		a := <-answers
		if a.err == nil {
			return a.addrs, nil
		}
		err = cmp.Or(err, a.err)
	}
	return nil, err
}
