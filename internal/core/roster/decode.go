package roster

import (
	"net/netip"

	"qmesh/internal/base/wire"
)

// A memberDecoder reads members, which every start of a daemon
// and every command that signs must do for all. It accepts nothing that wire.Decode
// would not. Members with equal lists of networks or tags share one.
type memberDecoder struct {
	lists map[string][]string // by their encoding
}

// leastMember is a lower bound on the encoded size of a member: its two keys.
const leastMember = 64

func newMemberDecoder() *memberDecoder { return &memberDecoder{lists: map[string][]string{}} }

// decodeMember is for a record that has been checked.
func decodeMember(record []byte) *Member {
	m := new(Member)
	_ = new(memberDecoder).decode(record, m)
	return m
}

func (d *memberDecoder) decode(record []byte, m *Member) error {
	name, err := d.decodeNameless(record, m)
	m.Name = string(name)
	return err
}

// decodeNameless leaves the name in the record, and so makes no garbage for most members.
func (d *memberDecoder) decodeNameless(record []byte, m *Member) (name []byte, err error) {
	r := wire.NewReader(record)
	*m = Member{}
	const required = 5 // the fields up to Networks
	var last uint64
	for range r.Map() {
		field := r.Uint()
		r.Require(field == last+1 || field > last && last >= required)
		switch last = field; field {
		case 1:
			r.Bytes(m.Key[:])
		case 2:
			r.Bytes(m.Tunnel[:])
		case 3:
			name = r.Text()
		case 4:
			var addr [4]byte
			r.Bytes(addr[:])
			m.Addr = netip.AddrFrom4(addr)
		case 5:
			m.Networks = d.names(r)
		case 6:
			m.Tags = d.names(r)
		case 7:
			r.Bytes(m.Via[:])
			r.Require(m.Phone())
		case 8:
			m.Routes = routes(r)
		case 9:
			m.Expires = Expiry(r.Uint())
			r.Require(m.Expires != 0)
		case 10:
			r.Bytes(m.StandsBy[:])
			r.Require(m.IsStandby())
		case 11:
			m.Shared = addresses(r)
		case 12:
			m.Owner = string(r.Text())
			r.Require(m.Owner != "")
		case 13:
			m.Dials = tunnelKeys(r)
		case 14:
			m.Era = r.Uint()
			r.Require(m.Era != 0)
		default:
			r.Require(false)
		}
	}
	r.Require(last >= required)
	return name, r.Close()
}

func (d *memberDecoder) names(r *wire.Reader) []string {
	start := r.Mark()
	n := r.Array(2)
	for range n {
		r.Text()
	}
	r.Require(n > 0)
	encoded := r.Since(start)
	list, ok := d.lists[string(encoded)]
	if !ok {
		again := wire.NewReader(encoded)
		list = make([]string, again.Array(2))
		for i := range list {
			list[i] = string(again.Text())
		}
		if d.lists != nil {
			d.lists[string(encoded)] = list
		}
	}
	return list
}

func tunnelKeys(r *wire.Reader) []wire.TunnelKey {
	all := make([]wire.TunnelKey, r.Array(len(wire.TunnelKey{})))
	r.Require(len(all) > 0)
	for i := range all {
		r.Bytes(all[i][:])
	}
	return all
}

func addresses(r *wire.Reader) []netip.Addr {
	var address [4]byte
	all := make([]netip.Addr, r.Array(len(address)))
	r.Require(len(all) > 0)
	for i := range all {
		r.Bytes(address[:])
		all[i] = netip.AddrFrom4(address)
	}
	return all
}

func routes(r *wire.Reader) []netip.Prefix {
	var route [5]byte
	all := make([]netip.Prefix, r.Array(len(route)))
	r.Require(len(all) > 0)
	for i := range all {
		r.Bytes(route[:])
		all[i] = netip.PrefixFrom(netip.AddrFrom4([4]byte(route[:])), int(route[4]))
		r.Require(all[i].IsValid())
	}
	return all
}
