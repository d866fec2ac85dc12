package lease

import (
	"encoding/binary"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

// Surroundings is what the network layer says of a device's place in the mesh. It is all
// hearsay: it decides whom to ask, and never what to believe.
type Surroundings struct {
	// Sources lists the peers that the device turns to and that are answering, best first: its
	// LAN's gateway, then its hubs, then neighbours on the LAN with lower keys.
	Sources []wire.Key
	// Followers lists the peers that turn to the device.
	Followers []wire.Key
	// Silent lists the peers that it has given up on, whose links stand for some 10 s more. A hub lists none.
	Silent []wire.Key
	// Nearby lists the devices heard on its LAN, sorted.
	// Borders lists those of them that say that a hub answers them.
	Nearby, Borders []wire.Key
	// Hubs lists the reachable vouchers that are not known to be silent, sorted. The device may be one.
	Hubs []wire.Key
	// SilentHubs lists the other reachable vouchers.
	SilentHubs []wire.Key
	// Duty holds the same, unless their order is that of Hubs.
	Duty pace.Duty
	// A large site has tiers. Above lists the device's sources in the tiers above its own that are answering. Above tier 0 is the gateway.
	Tier  int
	Above []wire.Key
	// Inner means that the device is on one LAN, and leaves the links off site to others.
	Inner bool
	// Congested is set if a hub has lately said that its uplink is full.
	Congested bool
	// Leads lists the hubs that a lone device should fetch entries from without a link, the best first.
	Leads []Lead
}

// A Lead is a hub that says that its log has some length.
type Lead struct {
	Hub    wire.Key
	Length uint64
}

// OnDuty returns the hubs in the order in which they take on duties.
func (s Surroundings) OnDuty() pace.Duty {
	if s.Duty.Hubs == nil {
		return pace.Duty{Hubs: s.Hubs}
	}
	return s.Duty
}

// panel returns the unbarred vouchers that are asked for grants, in the order in which this device
// asks them. Only a voucher that is asked confirms itself.
func (k *Keeper) panel(around *Surroundings) []wire.Key {
	a := k.facts.Roster.Authority()
	panel := around.OnDuty().Panel(a.Vouchers, k.facts.counts, a.M())

	// Each device starts at a different place, except for those that it knows to be answering.
	turn := int(binary.BigEndian.Uint16(k.self[len(k.self)-2:])) % max(len(panel), 1)
	first := keep(append([]wire.Key{k.self}, around.Sources...), func(v wire.Key) bool { return slices.Contains(panel, v) })
	panel = union(first, panel[turn:], panel[:turn])
	// A confirmation costs a thin uplink dear, so the others behind NAT come last.
	return union(keep(panel, func(v wire.Key) bool { return v == k.self || around.isHub(v) }), panel)
}

// offPanel returns the other unbarred vouchers, hubs first.
func (k *Keeper) offPanel(around *Surroundings, panel []wire.Key) []wire.Key {
	rest := keep(k.facts.Roster.Authority().Vouchers, func(v wire.Key) bool { return !k.facts.Barred(v) && !slices.Contains(panel, v) })
	return append(keep(rest, around.isHub), slices.DeleteFunc(rest, around.isHub)...)
}

// relays returns whom the device asks for its own lease, best first.
func (k *Keeper) relays() []wire.Key {
	if around := k.cfg.Host.Surroundings(); around.Tier > 0 && len(around.Above) > 0 {
		return around.Above
	}
	return k.siteRelays()
}

// siteRelays returns the site's gateway, and then the devices of its LAN that have links to hubs.
// Those say so, or else are the ones with the lowest keys. The site's other vouchers come last: any of them
// may be the one that exports a file, and a file renews only the devices that have asked it.
// So may the device that brought the last lease, though it has ceased to vouch.
func (k *Keeper) siteRelays() []wire.Key {
	around := k.cfg.Host.Surroundings()
	gateways := keep(around.Sources, func(v wire.Key) bool {
		return k.facts.counts(v) && (around.isNearby(v) || k.shares(v))
	})
	nearVouchers := keep(common(k.facts.Roster.Authority().Vouchers, around.Nearby), func(v wire.Key) bool { return !k.facts.Barred(v) && k.shares(v) })
	if last := k.holder.bringer; k.holder.failures() > 1 && around.isNearby(last) && k.plain(last) && last != k.self {
		nearVouchers = union(nearVouchers, []wire.Key{last})
	}
	if k.facts.counts(k.self) {
		return union([]wire.Key{k.self}, gateways, nearVouchers)
	}
	var self []wire.Key
	if len(k.uplinks(&around)) > 0 {
		self = append(self, k.self)
	}
	lowest := func(keys []wire.Key) []wire.Key {
		lan, most := slices.Clone(self), k.facts.Roster.Authority().M()+1
		for i := 0; i < len(keys) && len(lan) <= most; i++ {
			if keys[i] != k.self && k.plain(keys[i]) {
				lan = append(lan, keys[i])
			}
		}
		slices.SortFunc(lan, wire.Key.Compare)
		return lan[:min(len(lan), most)]
	}
	var borders []wire.Key
	if len(around.Borders) > 0 {
		borders = lowest(around.Borders)
	}
	return union(gateways, borders, lowest(around.Nearby), self, nearVouchers)
}

// uplinks returns the sources that are hubs, or at any rate vouchers beyond the LAN.
func (k *Keeper) uplinks(around *Surroundings) []wire.Key {
	return keep(around.Sources, func(v wire.Key) bool {
		return k.facts.counts(v) && (!around.isNearby(v) || k.facts.counts(k.self) && around.isHub(v))
	})
}

// downhill returns the sources on the LAN with lower keys. Unlike the rest of Nearby they are
// known to be alive, and a request that each passes on to its own must reach a border.
func (k *Keeper) downhill(around *Surroundings) []wire.Key {
	lower := keep(around.Sources, func(key wire.Key) bool { return key.Compare(k.self) < 0 && k.plain(key) })
	slices.SortFunc(lower, wire.Key.Compare)
	return lower
}

func (s *Surroundings) isHub(key wire.Key) bool    { return has(s.Hubs, key) }
func (s *Surroundings) isNearby(key wire.Key) bool { return has(s.Nearby, key) }

// plain reports whether key is an unbarred member, and no voucher.
func (k *Keeper) plain(key wire.Key) bool {
	_, member := k.facts.Roster.Member(key)
	return member && !k.facts.Barred(key) && !k.facts.Roster.Authority().IsVoucher(key)
}

// shares reports whether key is this device or shares a network with it.
func (k *Keeper) shares(key wire.Key) bool {
	self, ok := k.facts.Roster.Member(k.self)
	other, known := k.facts.Roster.Member(key)
	return ok && known && self.Shares(other)
}

func has(sorted []wire.Key, key wire.Key) bool {
	_, ok := slices.BinarySearchFunc(sorted, key, wire.Key.Compare)
	return ok
}

// common returns the keys that are in both of two sorted lists.
func common(a, b []wire.Key) []wire.Key {
	if len(a) > len(b) {
		a, b = b, a
	}
	return lists.Filter(a, func(key wire.Key) bool { return has(b, key) })
}

// keep returns the keys that pass a test, in a new slice.
func keep(keys []wire.Key, test func(wire.Key) bool) []wire.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool { return !test(key) })
}

// union joins short lists, and keeps the first of each key.
func union(lists ...[]wire.Key) (keys []wire.Key) {
	for _, key := range slices.Concat(lists...) {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}
