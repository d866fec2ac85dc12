package roster

import (
	"encoding/binary"
	"fmt"
	"iter"
	"net/netip"
	"slices"

	"go4.org/netipx"
)

// DefaultRange is the overlay range of a log that names none.
var DefaultRange = netip.MustParsePrefix("100.96.0.0/12")

// A Pool hands out the addresses of a range in order, each once.
type Pool struct {
	Range netip.Prefix `cbor:"1,keyasint"`
	// Network is empty for the organisation's own pool.
	Network string `cbor:"2,keyasint,omitempty"`
	// Last is the newest address given out. It starts at the range's second
	// address, which is kept for the name server.
	Last netip.Addr `cbor:"3,keyasint"`
	// Floor is the lowest address of any Alias. They are cut from the top of the range, downwards.
	Floor netip.Addr `cbor:"4,keyasint,omitzero" json:",omitzero"`
}

// Aliased returns the part of the range that routed subnets have taken. It is not valid if they have taken none.
func (p Pool) Aliased() netipx.IPRange {
	return netipx.IPRangeFrom(p.Floor, netipx.PrefixLastIP(p.Range))
}

func newPool(r netip.Prefix, network string) Pool {
	return Pool{Range: r, Network: network, Last: r.Addr().Next()}
}

// Used counts the addresses that members and aliases have had.
func (p Pool) Used() int {
	number := func(a netip.Addr) int { return int(binary.BigEndian.Uint32(a.AsSlice())) }
	used := number(p.Last) - number(p.Range.Addr())
	if aliased := p.Aliased(); aliased.IsValid() {
		used += number(aliased.To()) - number(aliased.From()) + 1
	}
	return used
}

// Resolver returns the address in the pool that no member ever gets.
func (p Pool) Resolver() netip.Addr { return p.Range.Addr().Next() }

// Gave reports whether a member has, or has had, an address.
func (r *Roster) Gave(a netip.Addr) bool {
	return slices.ContainsFunc(r.Pools(), func(p Pool) bool { return p.Resolver().Less(a) && !p.Last.Less(a) })
}

// drawnOn yields the pools that a network, or with "" the organisation, takes addresses from, in the order in which it does.
// That is the newest, and from format 4 then the older ones. Only a draft may change them.
func (r *Roster) drawnOn(owner string) iter.Seq[*Pool] {
	return func(yield func(*Pool) bool) {
		for i := range slices.Backward(r.settings.Pools) {
			if pool := &r.settings.Pools[i]; pool.Network == owner && (!yield(pool) || r.Format() < 4) {
				return
			}
		}
	}
}

// Addresses counts those that a network's own pools, or with "" the organisation's, have given out, and can in all.
func (r *Roster) Addresses(owner string) (used, all int) {
	for pool := range r.drawnOn(owner) {
		used, all = used+pool.Used(), all+1<<(32-pool.Range.Bits())
	}
	return used, all
}

// allocate takes an address from the network's pools, or if it has none the organisation's.
func (d *draft) allocate(network string) (netip.Addr, error) {
	for _, owner := range []string{network, ""} {
		var full *Pool
		for pool := range d.drawnOn(owner) {
			if next := pool.Last.Next(); pool.Range.Contains(next.Next()) && next != pool.Floor {
				pool.Last = next
				return next, nil
			}
			full = pool
		}
		if full != nil {
			return netip.Addr{}, fmt.Errorf("%w: every address in %s is used; set a new range", ErrLimit, full.Range)
		}
	}
	if err := d.editNetwork(NetworkEdit{Range: DefaultRange}); err != nil {
		return netip.Addr{}, err
	}
	return d.allocate("")
}
