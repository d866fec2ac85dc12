package cli

import (
	"context"
	"net"
	"net/netip"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/device/api"
	"qmesh/internal/device/gateway/phone"
)

// chooseHubs returns the devices through which a gateway's phones reach it from elsewhere: itself if it announces
// another address than lan, and then the hubs in the gateway's own order, which spreads the clinics over them.
func (a *app) chooseHubs(ctx context.Context, svc api.Service, l *chain.Ledger, gateway wire.Key, lan string) (hubs []phone.Hub) {
	r := l.Roster()
	var named []phone.Hub
	for _, key := range append([]wire.Key{gateway}, r.Anchors(gateway)...) {
		m, ok := r.Member(key)
		if !ok || m.StandsBy == gateway || l.Barred(key) || len(hubs) == phone.MaxHubs {
			continue
		}
		known, _ := svc.Endpoints(ctx, key.String()) // with none, it is no hub
		for _, endpoint := range phone.Rank(known.Announced, nil, true) {
			if at, err := netip.ParseAddrPort(endpoint); err != nil {
				named = append(named, phone.Hub{Member: m, Endpoint: endpoint})
				break
			} else if endpoint != lan && !at.Addr().IsLoopback() {
				hubs = append(hubs, phone.Hub{Member: m, Endpoint: endpoint})
				break
			}
		}
	}
	// The apps refuse to start a tunnel while any of its names does not resolve, as when the uplink is down.
	for _, hub := range named {
		if len(hubs) == phone.MaxHubs {
			break
		}
		host, port, _ := net.SplitHostPort(hub.Endpoint) // Rank has checked it
		if found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host); err == nil && !found[0].IsLoopback() {
			hub.Endpoint = net.JoinHostPort(found[0].Unmap().String(), port)
			hubs = append(hubs, hub)
			a.notef("Phones will look for the hub %s at %s, even if %s later names another address.", hub.Name, hub.Endpoint, host)
		}
	}
	return hubs
}
