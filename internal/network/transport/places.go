package transport

import (
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

const maxAccepted = 2048

// A place is held by one accepted TCP connection.
type place struct {
	conn   io.Closer
	source netip.Prefix
	stream atomic.Pointer[stream]
}

// places holds them, oldest first.
type places struct {
	mu   sync.Mutex
	held []*place
}

// sourceOf takes a whole IPv6 subnet for one source, since any host may use all of it.
func sourceOf(addr netip.Addr) netip.Prefix {
	return netip.PrefixFrom(addr, min(addr.BitLen(), 64)).Masked()
}

// take finds a place for a connection, unless members hold them all. If none is free, the source with
// the most strangers' connections loses its oldest. So strangers can push out only each other.
func (all *places) take(p *place, isMembers func(*place) bool) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.held) >= maxAccepted {
		counts, most, victim := map[netip.Prefix]int{}, 0, -1
		for i, other := range slices.Backward(all.held) {
			if isMembers(other) {
				continue
			}
			counts[other.source]++
			if n := counts[other.source]; n >= most {
				most, victim = n, i
			}
		}
		if victim < 0 {
			return false
		}
		all.held[victim].conn.Close()
		all.held = slices.Delete(all.held, victim, victim+1)
	}
	all.held = append(all.held, p)
	return true
}

func (all *places) free(p *place) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.held = slices.DeleteFunc(all.held, func(other *place) bool { return other == p })
}
