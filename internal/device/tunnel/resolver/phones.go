package resolver

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"

	dns "golang.org/x/net/dns/dnsmessage"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/names"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/ippacket"
)

// The stock apps cannot send only one suffix to a name server. So a phone asks its gateway for every name, and some then ask their hubs.

// HubAddresses are where a phone finds the name servers of its hubs. Each stands for one peer in the
// phone's settings, and is seen on no network. They are from a block that the internet does not route (RFC 2544).
var HubAddresses = []netip.Addr{netip.MustParseAddr("198.19.255.53"), netip.MustParseAddr("198.19.255.54")}

// AtGateway returns the address at which a phone asks its gateway.
func AtGateway(r *roster.Roster, phone *roster.Member) []netip.Addr {
	return []netip.Addr{policy.PoolOf(r, phone).Resolver()}
}

// A Role is what a name server is to the phones that ask it.
type Role int

// The roles.
const (
	Gateway Role = iota
	Hub
)

// addresses returns those at which this device answers a phone. A hub whose log may have stopped has none,
// so the phone asks its next server. A gateway answers without a lease, since its clinic may have no other.
func (r *ForPhones) addresses(phone *roster.Member) []netip.Addr {
	switch v, now := r.filter.View(), r.filter.Clock.Now(); {
	case r.role == Gateway:
		return AtGateway(v.Roster, phone)
	case v.IsVoucher(v.Self) && v.Leased(now):
		return HubAddresses
	}
	return nil
}

const (
	// These bound the queries and connections that are open at once.
	maxOpen, maxOpenForPhone = 512, 64
	// A connection can stay idle, so it gets a place only while fewer than these are taken.
	maxStreams, maxStreamsForPhone = maxOpen / 2, maxOpenForPhone / 4
	phoneMTU                       = 1280
)

// ForPhones answers stock WireGuard phones: for the mesh's names as each may see them, and for any other by asking this machine's own name servers.
type ForPhones struct {
	ctx     context.Context
	filter  *filter.Filter
	role    Role
	send    func(phone wire.Key, buf []byte)
	running sync.WaitGroup

	mu      sync.Mutex
	streams map[netip.Addr]*streams
	open    map[wire.Key]int
	total   int
}

// NewForPhones returns a server that gives its answers to send, as packets behind headroom.
func NewForPhones(ctx context.Context, f *filter.Filter, role Role, send func(phone wire.Key, buf []byte)) *ForPhones {
	return &ForPhones{ctx: ctx, filter: f, role: role, send: send, streams: map[netip.Addr]*streams{}, open: map[wire.Key]int{}}
}

// phoneAt finds a phone in good standing.
func (r *ForPhones) phoneAt(address netip.Addr) (*roster.Member, bool) {
	v := r.filter.View()
	m, ok := v.Roster.ByAddr(address)
	return m, ok && m.Phone() && policy.Standing(v, r.filter.Clock.Now(), m) == ""
}

// Take is lent a packet that a member has sealed, and reports whether it was a phone's for the name server. It never blocks.
func (r *ForPhones) Take(from wire.Key, packet []byte) bool {
	h := header.IPv4(packet)
	body, datagram := ippacket.Payload(packet, policy.UDP, header.UDPMinimumSize)
	if _, segment := ippacket.Payload(packet, policy.TCP, header.TCPMinimumSize); !datagram && !segment {
		return false
	}
	address := ippacket.Addr(h.DestinationAddress())
	phone, ok := r.phoneAt(ippacket.Addr(h.SourceAddress()))
	switch {
	case !ok || phone.Key != from || !slices.Contains(r.addresses(phone), address):
		return false
	case !datagram:
		r.streamsAt(address).take(packet)
	case header.UDP(body).DestinationPort() != names.Port:
		return false
	case r.enter(from, maxOpen, maxOpenForPhone):
		request := header.IPv4(bytes.Clone(packet))
		go func() {
			defer r.leave(from)
			if answer := r.answer(from, "udp", header.UDP(request.Payload()).Payload()); answer != nil {
				r.deliver(replyTo(request, answer))
			}
		}()
	}
	return true
}

func (r *ForPhones) deliver(buf []byte) {
	if phone, ok := r.phoneAt(ippacket.Addr(header.IPv4(buf[ippacket.Headroom:]).DestinationAddress())); ok {
		r.send(phone.Key, buf)
	}
}

func (r *ForPhones) answer(phone wire.Key, network string, query []byte) []byte {
	asPhone := *r.filter.View()
	asPhone.Self = phone
	answer := names.Answer(&asPhone, query)
	if answer == nil {
		return nil
	}
	answer[3] |= recursionFlag
	if _, member := asPhone.Member(phone); !member || !refused(answer) {
		return answer
	}
	if r.formerName(query) { // after a refusal the phone would ask its next server
		answer[3] = answer[3]&^codeMask | byte(dns.RCodeNameError)
		return answer
	}
	if r.crowded(phone) {
		return nil
	}
	return forward(r.ctx, asPhone.Roster, network, query, answer)
}

// formerName reports whether a query is for what was once a mesh name, which no other server may see.
func (r *ForPhones) formerName(query []byte) bool {
	var p dns.Parser
	_, _ = p.Start(query) // it has been read once
	q, _ := p.Question()
	l, name := r.filter.Layout(), strings.ToLower(strings.TrimSuffix(q.Name.String(), "."))
	return slices.ContainsFunc(policy.FormerSuffixes(l.Roster.Suffix(), l.Memory.Suffixes), func(suffix string) bool { return policy.Within(name, suffix) })
}

// crowded keeps a quarter of the places for the mesh's names, which wait for no other server.
func (r *ForPhones) crowded(phone wire.Key) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.total > maxOpen*3/4 || r.open[phone] > maxOpenForPhone*3/4
}

func (r *ForPhones) streamsAt(address netip.Addr) *streams {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.streams[address] == nil && r.ctx.Err() == nil {
		r.streams[address] = serveStreams(r.ctx, address, phoneMTU, r.deliver, func(c net.Conn) {
			source, _ := netip.ParseAddrPort(fmt.Sprint(c.RemoteAddr())) // with none, it is no phone's
			if phone, ok := r.phoneAt(source.Addr()); ok && r.enter(phone.Key, maxStreams, maxStreamsForPhone) {
				defer r.leave(phone.Key)
				converse(r.ctx, c, func(query []byte) []byte { return r.answer(phone.Key, "tcp", query) })
			}
		})
	}
	return r.streams[address]
}

func (r *ForPhones) enter(phone wire.Key, most, mostForPhone int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.total >= most || r.open[phone] >= mostForPhone || r.ctx.Err() != nil {
		return false
	}
	r.total++
	r.open[phone]++
	r.running.Add(1)
	return true
}

func (r *ForPhones) leave(phone wire.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.total--
	if r.open[phone]--; r.open[phone] == 0 {
		delete(r.open, phone)
	}
	r.running.Done()
}

// Close waits for the queries in hand. The context must have ended.
func (r *ForPhones) Close() {
	r.mu.Lock()
	all := r.streams // which no longer changes
	r.mu.Unlock()
	for _, s := range all {
		s.close()
	}
	r.running.Wait()
}
