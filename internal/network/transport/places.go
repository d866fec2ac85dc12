package transport

import (
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

// Of maxAccepted connections, openingRoom may always be opening, unless members need their places.
const maxAccepted, openingRoom = 2048, 512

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

// A claim says who holds a connection.
type claim uint8

const (
	// unclaimed is a stranger's, or one that is still opening.
	unclaimed claim = iota
	// spare is that of a member whose datagrams have lately come too, and needed that of any other.
	spare
	needed

	claims
)

// take finds a place for a connection, unless all are needed.
func (all *places) take(p *place, claimOf func(*place) claim) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.held) >= maxAccepted {
		victim := all.victim(claimOf)
		if victim < 0 {
			return false
		}
		all.held[victim].conn.Close()
		all.held = slices.Delete(all.held, victim, victim+1)
	}
	all.held = append(all.held, p)
	return true
}

// victim returns the place to give up, or -1. The oldest spare one makes room for openings. Once those have their room, the
// source with the most unclaimed ones loses its oldest, so that strangers push out only each other.
func (all *places) victim(claimOf func(*place) claim) int {
	counts, most, opening := map[netip.Prefix]int{}, 0, 0
	oldestSpare, stranger := -1, -1
	for i, p := range slices.Backward(all.held) {
		switch claimOf(p) {
		case spare:
			oldestSpare = i
		case unclaimed:
			opening++
			if counts[p.source]++; counts[p.source] >= most {
				most, stranger = counts[p.source], i
			}
		}
	}
	if opening < openingRoom && oldestSpare >= 0 {
		return oldestSpare
	}
	return stranger
}

func (all *places) free(p *place) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.held = slices.DeleteFunc(all.held, func(other *place) bool { return other == p })
}
