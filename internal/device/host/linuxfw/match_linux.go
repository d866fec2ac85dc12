package linuxfw

import (
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
)

// A phrase is an nftables rule, or a part of one.
type phrase = []expr.Any

func rule(parts ...phrase) phrase { return slices.Concat(parts...) }

var (
	accept = phrase{&expr.Verdict{Kind: expr.VerdictAccept}}
	back   = phrase{&expr.Verdict{Kind: expr.VerdictReturn}}
	drop   = phrase{&expr.Verdict{Kind: expr.VerdictDrop}}
	reset  = phrase{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}}
)

func goTo(chain string) phrase { return phrase{&expr.Verdict{Kind: expr.VerdictGoto, Chain: chain}} }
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

const fin, syn, rst, ack = 0x01, 0x02, 0x04, 0x10

func tcpFlags(mask, want byte) phrase {
	return rule(proto(unix.IPPROTO_TCP), transport(13, 1), masked(mask), is(want))
}

// The guards borrow the top byte of a packet's mark. Other programs use the rest.
const (
	MarkMask = 0xff000000
	// guestMark is on a flow, not a packet: a guest's to a served host, until its first packet has passed NAT.
	guestMark = 0x70000000
	// joinedMark is on a TCP flow, not a packet: one whose start the kernel did not see, so that either end may have opened it.
	joinedMark = 0x71000000
	// passMark tells the lasting table that the live one, which runs just before it, has let a packet through the fence.
	passMark = 0x72000000
	// RouteMark has a packet routed as if qmesh were absent.
	RouteMark = 0x73000000
	// othersMark is on a packet that this machine only passes on for others, until it has left.
	othersMark = 0x74000000
	// strangerMark is on a packet that another machine sends into the tunnel through this one.
	strangerMark = 0x75000000
	// heldMark is on a flow, not a packet: one to a published port, from a network that this machine may have left.
	heldMark = 0x76000000
	// TunnelMark has a packet for a fenced address routed into the tunnel, even if its subnet is proved.
	TunnelMark = 0x77000000
	// firstGatewayMark and those after it are GatewayMark's.
	firstGatewayMark = 0x78000000
)

func hasMark(mark uint32) phrase {
	return rule(meta(expr.MetaKeyMARK), masked(number(uint32(MarkMask))...), is(number(mark)...))
}

func setMark(mark uint32) phrase {
	return append(meta(expr.MetaKeyMARK),
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: number(^uint32(MarkMask)), Xor: number(mark)},
		&expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: 1})
}

func lookup(set string, invert bool) phrase {
	return phrase{&expr.Lookup{SourceRegister: 1, SetName: set, Invert: invert}}
}

func renew(set string) phrase {
	return phrase{&expr.Dynset{SrcRegKey: 1, SetName: set, Operation: unix.NFT_DYNSET_OP_UPDATE}}
}

func nextHop(router netip.Addr) phrase {
	return rule(phrase{&expr.Rt{Register: 1, Key: expr.RtNexthop4}}, is(router.AsSlice()...))
}

func conntrack(key expr.CtKey) phrase { return phrase{&expr.Ct{Key: key, Register: 1}} }

// replyDirection is 1 in every byte, since the library sends four where the kernel reads one.
const replyDirection = 0x01010101

// ofReplies is conntrack for the addresses that a flow's replies bear.
func ofReplies(key expr.CtKey) phrase {
	return phrase{&expr.Ct{Key: key, Direction: replyDirection, Register: 1}}
}

// The bits of a flow's status that say how it is translated, and that this is settled.
const sourceNAT, destinationNAT, confirmed = 1 << 4, 1 << 5, 1 << 3

func translated(mask, want int) phrase {
	return rule(conntrack(expr.CtKeySTATUS), masked(number(mask)...), is(number(want)...))
}

var (
	original = rule(conntrack(expr.CtKeyDIRECTION), is(0))
	reply    = rule(conntrack(expr.CtKeyDIRECTION), is(1))
	// published matches a flow to a port that this machine passes on, as to a container.
	published = translated(destinationNAT, destinationNAT)
	// masqueraded matches what another has sent, and will leave as this machine's own.
	masqueraded = rule(original, translated(sourceNAT|destinationNAT, sourceNAT))
	held        = rule(conntrack(expr.CtKeyMARK), masked(number(uint32(MarkMask))...), is(number(uint32(heldMark))...))
	letGo       = rule(conntrack(expr.CtKeyMARK), masked(number(^uint32(MarkMask))...), phrase{&expr.Ct{Key: expr.CtKeyMARK, SourceRegister: true, Register: 1}})
	// awaitsNAT matches the first packet of a flow, until it has left.
	awaitsNAT = translated(confirmed, 0)
	// underWay matches every TCP segment but the first.
	underWay    = tcpFlags(ack, ack)
	opensTCP    = tcpFlags(syn|ack, syn)
	endsTCP     = rule(proto(unix.IPPROTO_TCP), transport(13, 1), masked(fin|rst), isNot(0))
	mayFragment = rule(phrase{&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 6, Len: 1, DestRegister: 1}}, masked(dontFragment), is(0))
	unreachable = rule(proto(unix.IPPROTO_ICMP), transport(0, 1), is(icmpUnreachable))
)

const icmpUnreachable, dontFragment = 3, 0x40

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

func (s side) notHost(a netip.Addr) phrase {
	if !a.IsValid() {
		return nil
	}
	return rule(s.address(), isNot(a.AsSlice()...))
}

func (s side) hosts(p netip.Prefix) phrase {
	return rule(s.address(), masked(net.CIDRMask(p.Bits(), 32)...), is(p.Addr().AsSlice()...))
}

func (s side) in(set string) phrase    { return rule(s.address(), lookup(set, false)) }
func (s side) notIn(set string) phrase { return rule(s.address(), lookup(set, true)) }

func (s side) port(port uint16) phrase {
	if port == 0 {
		return nil
	}
	return rule(transport(s.portOffset, 2), is(binaryutil.BigEndian.PutUint16(port)...))
}

// neighbour leaves out the mesh's own ranges, which no LAN can claim.
func (s side) neighbour(n netplan.Neighbour) phrase {
	return rule(s.linkAt(n.Link.Index), s.hosts(n.Prefix), s.notIn(rangesSet))
}

// opening matches the packets of an opening whose far end is on this side.
func (s side) opening(o netplan.Opening) phrase {
	var link phrase
	if o.Link != 0 {
		link = s.linkAt(o.Link)
	}
	return rule(link, s.host(o.Host), proto(o.Proto), s.port(o.Port), s.opposite().port(o.OwnPort))
}

func (s side) portInto(register uint32) expr.Any {
	return &expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: uint32(s.portOffset), Len: 2, DestRegister: register}
}

// ports loads a portsKey: this side's address and port, and the other's port.
func (s side) ports() phrase {
	return append(s.address(), s.portInto(unix.NFT_REG32_01), s.opposite().portInto(unix.NFT_REG32_02))
}

var portsKey = nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetService, nftables.TypeInetService)

func (s side) datagram() phrase { return rule(proto(unix.IPPROTO_UDP), s.ports()) }

// endpoint loads the key of heardSet: this side's address, the protocol, and this side's port.
func (s side) endpoint() phrase {
	return append(s.address(), &expr.Meta{Key: expr.MetaKeyL4PROTO, Register: unix.NFT_REG32_01}, s.portInto(unix.NFT_REG32_02))
}
