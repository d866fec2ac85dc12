// Package failover runs keepalived for a gateway or its standby, so that the pair's shared addresses are on the one that leads.
// It is a process of its own, because it must act when the daemon hangs, and because VRRP takes raw sockets, which the daemon may not open.
package failover

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/device/api"
)

const (
	pollEvery = 100 * time.Millisecond
	// patience is how long the daemon may take before it counts as hung.
	patience = time.Second
)

// A vrrp is a running keepalived.
type vrrp interface {
	// prioritise fails if it has ended.
	prioritise(priority int) error
	// announce tells the LAN that the addresses are here, unless it just has. Android drops gratuitous ARP, so each phone is also asked for its own address.
	announce(phones map[netip.Addr][]netip.Addr)
	// deaf reports whether a link has brought nothing for too long, while every call has had listen.
	deaf(listen bool) bool
	// stop ends it, and releases the addresses.
	stop()
}

// supervise keeps a vrrp as the daemon wants it, until ctx ends or that fails.
func supervise(ctx context.Context, ask func(ctx context.Context, deaf bool) (api.Failover, error), start func([]api.SharedAddress) (vrrp, error)) (err error) {
	var running vrrp
	var have api.Failover
	stop := func() {
		if running != nil {
			running.stop()
			running = nil
		}
	}
	defer stop()
	for ; ctx.Err() == nil; _ = wait.For(ctx, pollEvery) {
		asking, cancel := context.WithTimeout(ctx, patience)
		want, silence := ask(asking, running != nil && running.deaf(have.Listen))
		if cancel(); silence != nil {
			want = api.Failover{Addresses: have.Addresses, Priority: have.Fallback, Fallback: have.Fallback}
		}
		if !slices.Equal(want.Addresses, have.Addresses) {
			stop()
		}
		if have = want; len(want.Addresses) == 0 {
			continue
		}
		if running == nil {
			if running, err = start(want.Addresses); err != nil {
				return err
			}
		}
		if err := running.prioritise(want.Priority); err != nil {
			return err
		}
		if want.Announce {
			running.announce(want.Phones)
		}
	}
	return nil
}

// configuration returns keepalived's. It adds the number in a file to a priority of 1.
func configuration(addresses []api.SharedAddress, priorityFile string) string {
	var lines strings.Builder
	for _, a := range addresses {
		fmt.Fprintf(&lines, "\t\t%s/32 dev %q\n", a.Address, a.Link)
	}
	first := addresses[0]
	// Pairs on one LAN get different ids, and the usual addresses get none of the low ones that routers use.
	id := (int(first.Address.As4()[3])+127)%255 + 1
	return fmt.Sprintf(`global_defs {
	router_id qmesh
	vrrp_version 3
	max_auto_priority -1
}
track_file daemon {
	file %q
	weight 1
}
vrrp_instance qmesh {
	state BACKUP
	interface %q
	mcast_src_ip %s
	virtual_router_id %d
	priority 1
	advert_int 0.2
	higher_prio_send_advert true
	garp_master_delay 1
	track_file {
		daemon
	}
	virtual_ipaddress {
%s	}
}
`, priorityFile, first.Link, first.Own, id, &lines)
}

// tracked returns what the file holds for a priority. For 0 that is a number which keepalived takes for a fault.
func tracked(priority int) []byte {
	if priority == 0 {
		return []byte("-254\n")
	}
	return fmt.Appendln(nil, priority-1)
}
