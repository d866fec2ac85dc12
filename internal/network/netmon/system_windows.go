package netmon

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"unsafe"

	"go4.org/netipx"
	"golang.org/x/sys/windows"
	"golang.zx2c4.com/wireguard/windows/tunnel/winipcfg"
)

// A Neighbour is another machine on the link with some index.
type Neighbour struct {
	Link int
	Addr netip.Addr
}

// isUnicast leaves out what an ARP table has for broadcasts, and for hosts that have not answered.
func isUnicast(mac net.HardwareAddr) bool {
	return len(mac) > 0 && mac[0]&1 == 0 && slices.Max(mac) > 0
}

func listen(heard func(link int, lost bool)) (stop func(), _ error) {
	links, linksErr := winipcfg.RegisterInterfaceChangeCallback(func(_ winipcfg.MibNotificationType, changed *winipcfg.MibIPInterfaceRow) {
		now, err := changed.InterfaceLUID.IPInterface(windows.AF_INET) // an announcement only names the interface
		heard(int(changed.InterfaceIndex), err != nil || !now.Connected)
	})
	addresses, addressesErr := winipcfg.RegisterUnicastAddressChangeCallback(func(kind winipcfg.MibNotificationType, changed *winipcfg.MibUnicastIPAddressRow) {
		heard(int(changed.InterfaceIndex), kind == winipcfg.MibDeleteInstance && changed.Address.Addr().Is4())
	})
	routes, routesErr := winipcfg.RegisterRouteChangeCallback(func(_ winipcfg.MibNotificationType, changed *winipcfg.MibIPforwardRow2) {
		heard(int(changed.InterfaceIndex), false)
	})
	stop = func() {
		for callback, err := range map[winipcfg.ChangeCallback]error{links: linksErr, addresses: addressesErr, routes: routesErr} {
			if err == nil {
				_ = callback.Unregister() // the library calls it no more either way
			}
		}
	}
	if err := errors.Join(linksErr, addressesErr, routesErr); err != nil {
		stop()
		return nil, err
	}
	return stop, nil
}

// adapters returns those that are up.
func adapters() ([]*winipcfg.IPAdapterAddresses, error) {
	all, err := winipcfg.GetAdaptersAddresses(windows.AF_UNSPEC, winipcfg.GAAFlagIncludeGateways)
	return slices.DeleteFunc(all, func(a *winipcfg.IPAdapterAddresses) bool { return a.OperStatus != winipcfg.IfOperStatusUp }), err
}

// Routers returns the next hops of the IPv4 default routes.
func Routers() (routers []Neighbour, _ error) {
	all, err := adapters()
	for _, a := range all {
		for gateway := a.FirstGatewayAddress; gateway != nil; gateway = gateway.Next {
			if addr, _ := netipx.FromStdIP(gateway.Address.IP()); addr.Is4() && !addr.IsUnspecified() {
				routers = append(routers, Neighbour{int(a.IfIndex), addr})
			}
		}
	}
	return routers, err
}

// A Route leads some hosts to a router.
type Route struct {
	Prefix netip.Prefix
	Neighbour
}

// Routes returns the IPv4 routes that have a next hop.
func Routes() (routes []Route, _ error) {
	rows, err := winipcfg.GetIPForwardTable2(windows.AF_INET)
	for _, row := range rows {
		if hop := row.NextHop.Addr(); hop.Is4() && !hop.IsUnspecified() {
			routes = append(routes, Route{row.DestinationPrefix.Prefix(), Neighbour{int(row.InterfaceIndex), hop}})
		}
	}
	return routes, err
}

// Resolvers returns the name servers and the search domains of the machine's links.
func Resolvers() (servers []netip.Addr, search []string, _ error) {
	var r resolvers
	all, err := adapters()
	for _, a := range all {
		for server := a.FirstDNSServerAddress; server != nil; server = server.Next {
			r.addAdapterServer(server.Address.IP(), a.IPv6IfIndex)
		}
		r.addDomain(a.DNSSuffix())
	}
	return r.servers, r.search, err
}

// placeholders holds the servers that Windows lists for an adapter which has been given none for IPv6.
var placeholders = netip.MustParsePrefix("fec0:0:0:ffff::/126")

// addAdapterServer gives a link-local server its adapter as its zone, without which it cannot be dialled.
func (r *resolvers) addAdapterServer(ip net.IP, adapter uint32) {
	server, _ := netipx.FromStdIP(ip) // addServer leaves out the zero value
	if placeholders.Contains(server) {
		return
	}
	if server.IsLinkLocalUnicast() {
		server = server.WithZone(strconv.FormatUint(uint64(adapter), 10))
	}
	r.addServer(server.String())
}

var getIPNetTable = windows.NewLazySystemDLL("iphlpapi.dll").NewProc("GetIpNetTable")

// MACs returns the ARP table, or nothing if it cannot be read.
func MACs() map[Neighbour]net.HardwareAddr {
	// A MIB_IPNETTABLE is a count and then rows, each of an index, a length, 8 bytes of MAC, an address and a type.
	const header, rowSize, invalid = 4, 24, 2
	var table []byte
	code := windows.ERROR_INSUFFICIENT_BUFFER
	for size := uint32(4096); code == windows.ERROR_INSUFFICIENT_BUFFER; {
		table = make([]byte, size)
		result, _, _ := getIPNetTable.Call(uintptr(unsafe.Pointer(&table[0])), uintptr(unsafe.Pointer(&size)), 0)
		code = windows.Errno(uint32(result))
	}
	if code != 0 {
		return nil
	}
	macs, number := map[Neighbour]net.HardwareAddr{}, binary.NativeEndian.Uint32
	for row := range slices.Chunk(table[header:][:number(table)*rowSize], rowSize) {
		if mac := row[8:][:min(number(row[4:]), 8)]; isUnicast(mac) && number(row[20:]) != invalid {
			macs[Neighbour{int(number(row)), netip.AddrFrom4([4]byte(row[16:]))}] = mac
		}
	}
	return macs
}

// SystemResolvers returns none. Programs here ask the system, which may encrypt what it sends to its servers.
func SystemResolvers() []netip.Addr { return nil }
