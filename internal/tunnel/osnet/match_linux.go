package osnet

import (
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A phrase is an nftables rule, or a part of one.
type phrase = []expr.Any

func rule(parts ...phrase) phrase { return slices.Concat(parts...) }

var (
	accept = phrase{&expr.Verdict{Kind: expr.VerdictAccept}}
	drop   = phrase{&expr.Verdict{Kind: expr.VerdictDrop}}
	reset  = phrase{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}}
)

func jump(chain string) phrase { return phrase{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain}} }

func meta(key expr.MetaKey) phrase { return phrase{&expr.Meta{Key: key, Register: 1}} }
func is(value ...byte) phrase      { return phrase{&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: value}} }
func isNot(value ...byte) phrase {
	return phrase{&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: value}}
}

func number[N int | uint32](n N) []byte { return binaryutil.NativeEndian.PutUint32(uint32(n)) }

func masked(mask ...byte) phrase {
	return phrase{&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))}}
}

func transport(offset, size int) phrase {
	return phrase{&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: uint32(offset), Len: uint32(size), DestRegister: 1}}
}

func proto(p uint8) phrase { return rule(meta(expr.MetaKeyL4PROTO), is(p)) }

const syn, rst, ack = 0x02, 0x04, 0x10

func tcpFlags(mask, want byte) phrase {
	return rule(proto(unix.IPPROTO_TCP), transport(13, 1), masked(mask), is(want))
}

// The top byte of a packet's mark is borrowed between the two tables. Other programs use the rest.
const markMask = 0xff000000

func hasMark(mark uint32) phrase {
	return rule(meta(expr.MetaKeyMARK), masked(number(uint32(markMask))...), is(number(mark)...))
}

func setMark(mark uint32) phrase {
	return append(meta(expr.MetaKeyMARK),
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: number(^uint32(markMask)), Xor: number(mark)},
		&expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: 1})
}

// A side is where a packet comes from, or where it goes.
type side struct {
	linkName, linkIndex       expr.MetaKey
	addressOffset, portOffset int
}

var (
	from = side{expr.MetaKeyIIFNAME, expr.MetaKeyIIF, 12, 0}
	to   = side{expr.MetaKeyOIFNAME, expr.MetaKeyOIF, 16, 2}
)

func (s side) opposite() side {
	if s == from {
		return to
	}
	return from
}

func (s side) link(name string) phrase {
	padded := make([]byte, unix.IFNAMSIZ)
	copy(padded, name)
	return rule(meta(s.linkName), is(padded...))
}

// index loads a link's number in disguise. Otherwise "nft list" prints its name, and a ruleset that was
// saved fails to load, the owner's firewall with it, whenever that link is absent.
func (s side) index() phrase {
	return append(meta(s.linkIndex), &expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: number(^uint32(disguise)), Xor: number(disguise)})
}

const disguise = 1 << 30

func (s side) linkAt(index int) phrase { return rule(s.index(), is(number(index|disguise)...)) }

func (s side) noLinkOf(indexes []int) (p phrase) {
	for _, index := range indexes {
		p = rule(p, s.index(), isNot(number(index|disguise)...))
	}
	return p
}

func (s side) loopback() phrase    { return rule(meta(s.linkIndex), is(number(loopback)...)) }
func (s side) notLoopback() phrase { return rule(meta(s.linkIndex), isNot(number(loopback)...)) }

func (s side) address() phrase {
	return phrase{&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: uint32(s.addressOffset), Len: 4, DestRegister: 1}}
}

func (s side) host(a netip.Addr) phrase {
	if !a.IsValid() {
		return nil
	}
	return rule(s.address(), is(a.AsSlice()...))
}

func (s side) hosts(p netip.Prefix) phrase {
	return rule(s.address(), masked(net.CIDRMask(p.Bits(), 32)...), is(p.Addr().AsSlice()...))
}

func (s side) fenced(want bool) phrase {
	return append(s.address(), &expr.Lookup{SourceRegister: 1, SetName: fencedSet, Invert: !want})
}

func (s side) port(port uint16) phrase {
	if port == 0 {
		return nil
	}
	return rule(transport(s.portOffset, 2), is(binaryutil.BigEndian.PutUint16(port)...))
}

// opening matches the packets of an opening whose far end is on this side.
func (s side) opening(o Opening) phrase {
	return rule(s.host(o.Host), proto(o.Proto), s.port(o.Port), s.opposite().port(o.OwnPort))
}
