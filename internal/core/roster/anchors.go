package roster

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"qmesh/internal/base/wire"
)

// A voucherIndex holds the networks of the vouchers that are members.
type voucherIndex struct {
	networks  map[wire.Key][]string
	byNetwork map[string][]wire.Key
}

// voucherIndex is made when first needed, and passes to each later roster until a voucher changes.
func (r *Roster) voucherIndex() *voucherIndex {
	if index := r.recent.vouchers.Load(); index != nil {
		return index
	}
	index := &voucherIndex{map[wire.Key][]string{}, map[string][]wire.Key{}}
	for _, key := range r.Authority().Vouchers {
		if c, ok := r.sets[memberSet].Get(key[:]); ok {
			index.networks[key] = decodeMember(c.Record).Networks
			for _, network := range index.networks[key] {
				index.byNetwork[network] = append(index.byNetwork[network], key)
			}
		}
	}
	r.recent.vouchers.Store(index)
	return index
}

func (d *draft) inheritVoucherIndex() {
	if !d.editedVoucher && slices.Equal(d.authority.Vouchers, d.parent.Authority().Vouchers) {
		d.recent.vouchers.Store(d.parent.recent.vouchers.Load())
	}
}

// SameSites reports whether two rosters surely have the same home networks, with the same vouchers and standbys in each.
func (r *Roster) SameSites(o *Roster) bool {
	for i := range r.homes {
		if !slices.EqualFunc(r.homes[i], o.homes[i], func(a, b counted[string]) bool { return a.value == b.value }) {
			return false
		}
	}
	return r.voucherIndex() == o.voucherIndex() && maps.Equal(r.pairs, o.pairs)
}

// VouchersIn returns the vouchers that are in a network, sorted. The caller must not change the slice.
func (r *Roster) VouchersIn(network string) []wire.Key { return r.voucherIndex().byNetwork[network] }

// Anchors returns the vouchers other than key, in the order in which that
// device should turn to them: those of its home network, those of its other
// networks, then the rest. Ties fall differently for each device, which spreads
// the load, and a change of vouchers keeps the others' order.
func (r *Roster) Anchors(key wire.Key) []wire.Key { return r.AnchorsAmong(key, r.Authority().Vouchers) }

// NearestAnchor returns the first of Anchors, if that shares a network with key.
func (r *Roster) NearestAnchor(key wire.Key) (first wire.Key, ok bool) {
	if self, known := r.Member(key); known {
		var near []wire.Key
		for _, network := range self.Networks {
			near = append(near, r.VouchersIn(network)...)
		}
		if near = r.AnchorsAmong(key, near); len(near) > 0 {
			return near[0], true
		}
	}
	return first, false
}

// FirstAnchor returns the first of Anchors, without ranking them all.
func (r *Roster) FirstAnchor(key wire.Key) (first wire.Key, ok bool) {
	if first, ok = r.NearestAnchor(key); ok {
		return first, true
	}
	index := r.voucherIndex()
	var least uint64
	for _, v := range r.Authority().Vouchers {
		if luck := mix(key, v); (!ok || luck < least) && v != key && index.networks[v] != nil {
			first, least, ok = v, luck, true
		}
	}
	return first, ok
}

// AnchorsAmong is Anchors for only some of the vouchers.
func (r *Roster) AnchorsAmong(key wire.Key, vouchers []wire.Key) []wire.Key {
	type ranked struct {
		key        wire.Key
		near, luck uint64
	}
	self, known := r.Member(key)
	all, index := make([]ranked, 0, len(vouchers)), r.voucherIndex()
	for _, v := range vouchers {
		networks, ok := index.networks[v]
		if !ok || v == key {
			continue
		}
		rank := ranked{key: v, near: 2, luck: mix(key, v)}
		if known && slices.Contains(networks, self.Networks[0]) {
			rank.near = 0
		} else if known && slices.ContainsFunc(networks, self.In) {
			rank.near = 1
		}
		all = append(all, rank)
	}
	slices.SortFunc(all, func(a, b ranked) int {
		if order := cmp.Or(cmp.Compare(a.near, b.near), cmp.Compare(a.luck, b.luck)); order != 0 {
			return order
		}
		return a.key.Compare(b.key)
	})
	keys := make([]wire.Key, len(all))
	for i := range all {
		keys[i] = all[i].key
	}
	return keys
}

// mix scores a pair of keys, the same in both directions, with the finaliser of SplitMix64.
func mix(a, b wire.Key) uint64 {
	x := binary.LittleEndian.Uint64(a[:]) + binary.LittleEndian.Uint64(b[:])
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
