package osnet

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/policy"
)

// In resolv.conf, a clinic's name server looks like a modem with the same numbers behind a home's router.
// One that has answered through the tunnel is the clinic's. If DHCP may have named it, that holds only while no current lease does.

const (
	// undecidedFor is how long a newly named server stays in the mesh without having answered there. One that is in use is not held up.
	undecidedFor                = 2 * time.Second
	firstSounding, lastSounding = 100 * time.Millisecond, 15 * time.Second
	// slowestHook is how long dhclient may take to record a lease whose servers it has already named.
	slowestHook = time.Minute
)

// rootQuery asks for the root's name servers, which tells nothing about this machine.
var rootQuery = []byte{0, 1, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 1}

// soundings are the name servers that are being asked.
type soundings map[netip.Addr]*sounding

type sounding struct {
	stop              context.CancelFunc
	answered, overdue atomic.Bool
}

// doubtful returns the far name servers that have a routed subnet's plain address, and are not yet known for a LAN's or a clinic's.
func (k *keeper) doubtful(known Learned, l *policy.Layout) (servers []netip.Addr) {
	for _, server := range k.local.NameServers {
		_, _, reached := l.Locate(server)
		routed := slices.ContainsFunc(k.fence.Subnets, func(subnet Subnet) bool { return subnet.Hosts.Contains(server) })
		settled := slices.Contains(slices.Concat(known.NameServers, known.Answered, k.local.Leased), server)
		if reached && routed && k.local.far(server) && !settled {
			servers = append(servers, server)
		}
	}
	return servers
}

// sound asks the doubtful name servers through the tunnel, and adds to s what is known of them.
func (i *Interface) sound(s *Situation, l *policy.Layout) {
	doubtful := i.doubtful(s.Learned, l)
	if !guarded || !i.cfg.View().Leased(i.cfg.Clock.Now()) {
		doubtful = nil
	}
	i.soundings.follow(i.fence.Address, doubtful, i.Refresh)
	for _, server := range doubtful {
		switch asked := i.soundings[server]; {
		case asked.answered.Load():
			s.Answered = append(s.Answered, server)
		case !asked.overdue.Load() && i.plan.closes(server):
			s.Undecided = append(s.Undecided, server)
		}
	}
	i.confirm(s)
}

// confirm makes an answer final once DHCP has passed its server over for longer than a lease takes to be recorded.
func (i *Interface) confirm(s *Situation) {
	since := map[netip.Addr]time.Time{}
	for _, server := range s.Answered {
		if slices.Contains(s.NameServers, server) || !i.local.passesOver(server) {
			continue
		}
		if since[server] = cmp.Or(i.passedOver[server], time.Now()); time.Since(since[server]) >= slowestHook {
			s.NameServers = append(s.NameServers, server)
		}
	}
	i.passedOver = since
}

// clinics returns the name servers that count as a clinic's on these networks.
func (s Situation) clinics(n Neighbourhood) []netip.Addr {
	unleased := slices.DeleteFunc(slices.Clone(s.Answered), func(server netip.Addr) bool { return slices.Contains(n.Leased, server) })
	return slices.Concat(s.NameServers, unleased, s.Undecided)
}

// closes reports whether DNS for an address is kept in the mesh.
func (p Plan) closes(server netip.Addr) bool {
	opened := slices.ContainsFunc(p.NameServers, func(o Opening) bool { return o.Host == server })
	return !opened && slices.ContainsFunc(p.Fenced, single(server).Overlaps)
}

// follow asks these servers from the mesh address, and no others.
func (all soundings) follow(from netip.Addr, servers []netip.Addr, changed func()) {
	for _, server := range servers {
		if all[server] == nil {
			ctx, stop := context.WithCancel(context.Background())
			all[server] = &sounding{stop: stop}
			go all[server].ask(ctx, from, server, changed)
		}
	}
	for server, s := range all {
		if !slices.Contains(servers, server) {
			s.stop()
			delete(all, server)
		}
	}
}

func (s *sounding) ask(ctx context.Context, from, server netip.Addr, changed func()) {
	overdue := time.AfterFunc(undecidedFor, func() {
		s.overdue.Store(true)
		changed()
	})
	defer overdue.Stop()
	for pause := firstSounding; !servesNames(ctx, from, server); pause = min(2*pause, lastSounding) {
		if wait.For(ctx, pause) != nil {
			return
		}
	}
	s.answered.Store(true)
	changed()
}

func servesNames(ctx context.Context, from, server netip.Addr) bool {
	udp := net.Dialer{LocalAddr: &net.UDPAddr{IP: from.AsSlice()}}
	if c, err := udp.DialContext(ctx, "udp4", netip.AddrPortFrom(server, 53).String()); err == nil {
		defer c.Close()
		_ = c.SetDeadline(time.Now().Add(undecidedFor))
		_, _ = c.Write(rootQuery) // the read fails too
		if _, err := c.Read(make([]byte, 1)); err == nil {
			return true
		}
	}
	tcp := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}, Timeout: undecidedFor}
	c, err := tcp.DialContext(ctx, "tcp4", netip.AddrPortFrom(server, 853).String())
	if err == nil {
		c.Close()
	}
	return err == nil
}
