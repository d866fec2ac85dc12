package roster

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"go4.org/netipx"
)

// MaxAliases is how many aliases a log gives out.
const MaxAliases = 16_384

// An Alias is the range by which the whole mesh knows one network's routed subnet, whose own
// numbers other networks may use too. Format 3 gives each route one. It is cut from the
// organisation's pool, belongs to the network and not to its gateway, and is never given out again.
type Alias struct {
	_       struct{} `cbor:",toarray"`
	Network string
	Subnet  netip.Prefix
	Range   netip.Prefix
}

// Unique returns the address in Range of a host in Subnet.
func (a Alias) Unique(host netip.Addr) netip.Addr { return rebase(host, a.Range) }

// Plain returns the address in Subnet of a host in Range.
func (a Alias) Plain(host netip.Addr) netip.Addr { return rebase(host, a.Subnet) }

func rebase(host netip.Addr, into netip.Prefix) netip.Addr {
	address, base := host.As4(), into.Addr().As4()
	for i := range address {
		hostBits := byte(0xff) >> max(into.Bits()-8*i, 0)
		address[i] = base[i] | address[i]&hostBits
	}
	return netip.AddrFrom4(address)
}

// Aliases returns every alias that has been given out, whether or not its subnet is still routed.
func (r *Roster) Aliases() []Alias { return r.settings.Aliases }

// Alias returns that of one of m's routes: the first that one of m's networks has for the subnet.
// No two gateways get the same one, because a network's routes never overlap.
func (r *Roster) Alias(m *Member, route netip.Prefix) (Alias, bool) {
	for _, network := range m.Networks {
		if i, ok := r.aliasIndex(network, route); ok {
			return r.settings.Aliases[i], true
		}
	}
	return Alias{}, false
}

func (r *Roster) aliasIndex(network string, subnet netip.Prefix) (int, bool) {
	return slices.BinarySearchFunc(r.settings.Aliases, subnet, func(a Alias, subnet netip.Prefix) int {
		if order := strings.Compare(a.Network, network); order != 0 {
			return order
		}
		return cmp.Or(a.Subnet.Addr().Compare(subnet.Addr()), a.Subnet.Bits()-subnet.Bits())
	})
}

// giveAliases serves each route that has none, whether the route, the room for it or the format is new.
func (d *draft) giveAliases(parent *Roster) {
	unchanged := slices.Equal(d.routers, parent.routers) && len(d.Pools()) == len(parent.Pools()) && d.Format() == parent.Format()
	if unchanged || d.Format() < 3 {
		return
	}
	for _, m := range slices.Clone(d.routers) {
		for _, route := range m.Routes {
			alias, has := d.Alias(m, route)
			if has && alias.Network == m.Networks[0] {
				continue
			}
			if (!has || d.misleads(parent, m, route)) && len(d.settings.Aliases) < MaxAliases {
				d.giveAlias(m.Networks[0], route)
			}
			if d.misleads(parent, m, route) {
				now, _ := d.Member(m.Key)
				without := *now
				without.Routes = amend(now.Routes, []netip.Prefix{route}, nil)
				d.put(now, &without)
				d.report("device "+m.Key.Short(), fmt.Errorf("%w: there is no room for unique addresses of its own for %s, and it must not take another network's", ErrLimit, route))
			}
		}
	}
}

// misleads reports whether a route would newly take the alias of a network other than its gateway's home, whose
// names would then lead to another site's machines. From format 4, only a removed gateway's successor takes one over.
func (d *draft) misleads(parent *Roster, m *Member, route netip.Prefix) bool {
	alias, has := d.Alias(m, route)
	if !has || d.Format() < 4 || alias.Network == m.Networks[0] {
		return false
	}
	inherited := slices.ContainsFunc(parent.routers, func(holder *Member) bool {
		if !slices.Contains(holder.Routes, route) {
			return false
		}
		held, _ := parent.Alias(holder, route)
		_, stays := d.Member(holder.Key)
		return held == alias && (holder.Key == m.Key || !stays)
	})
	return !inherited && !parent.Vacant(alias)
}

// Vacant reports whether an alias's subnet is a removed gateway's, and waits to be reassigned.
func (r *Roster) Vacant(alias Alias) bool {
	return slices.ContainsFunc(r.Vacancies(), func(v Vacancy) bool {
		held, _ := r.Alias(&Member{Networks: v.Networks}, v.Subnet)
		return !v.Released && held == alias
	})
}

func (d *draft) giveAlias(network string, subnet netip.Prefix) {
	for pool := range d.drawnOn("") {
		if block, ok := pool.nextBlock(subnet.Bits()); ok {
			at, _ := d.aliasIndex(network, subnet)
			d.settings.Aliases = slices.Insert(slices.Clip(d.settings.Aliases), at, Alias{Network: network, Subnet: subnet, Range: block})
			pool.Floor = block.Addr()
			return
		}
	}
}

// nextBlock finds the highest free prefix of a length. So that routes never keep a
// device from being added, one takes at most 1/16 of the pool, and none its first quarter.
func (p Pool) nextBlock(bits int) (netip.Prefix, bool) {
	top := netipx.PrefixLastIP(p.Range)
	if p.Floor.IsValid() {
		top = netip.PrefixFrom(p.Floor, bits).Masked().Addr().Prev()
	}
	block, firstQuarter := netip.PrefixFrom(top, bits).Masked(), netip.PrefixFrom(p.Range.Addr(), p.Range.Bits()+2)
	small, free := bits >= p.Range.Bits()+4, p.Last.Less(block.Addr())
	return block, small && free && !firstQuarter.Overlaps(block)
}
