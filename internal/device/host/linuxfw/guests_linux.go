package linuxfw

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"qmesh/internal/device/host/netplan"
)

// Guests are this machine's own containers and virtual machines.

const (
	// natTable is apart from the guards, which must stand on a kernel without NAT, and is never made afresh.
	natTable = "nat-" + lastingTable
	// lentMap leads from the far end and the lent port of each guest's TCP connection to the guest's own address and port.
	// An entry goes when its connection ends, so lentFor only clears up after ends that vanished.
	lentMap, lentFor = "lent", 90 * 24 * time.Hour
)

// containerLinks begin the names that kind and CNI's ptp, systemd-nspawn, Calico and Cilium give the host's end of a
// container's veth. Nothing else tells that from the veth by which a router in a container reaches its LAN.
var containerLinks = []string{"veth", "ve-", "cali", "lxc"}

// ofGuest does one thing with a packet whose side s is a guest's link, and otherwise with the rest.
func (r ruleset) ofGuest(s side, then, otherwise phrase) []phrase {
	rules := []phrase{rule(s.in(ownSet), otherwise)}
	for _, uplink := range r.Uplinks {
		rules = append(rules, rule(s.linkAt(uplink), otherwise))
	}
	for _, bridge := range r.Guests {
		rules = append(rules, rule(s.linkAt(bridge), then))
	}
	for _, prefix := range containerLinks {
		rules = append(rules, rule(meta(s.linkName), is([]byte(prefix)...), then))
	}
	return append(rules, otherwise)
}

// lend marks what may not enter the tunnel under this machine's address, since the gate would take it for this machine's own.
func (r ruleset) lend() (rules []phrase) {
	if r.tunnel == "" {
		return nil
	}
	if r.Forwards { // a member may have called a port that is published
		rules = append(rules, rule(reply, accept))
	}
	return append(rules, r.ofGuest(from, accept, rule(to.link(r.tunnel), setMark(strangerMark), accept))...)
}

// keepInTunnel marks both directions of a guest's flows under the mesh address. That address is given only
// after routing, so without the mark a flow would follow its subnet to a link that has since been proved.
func (r ruleset) keepInTunnel() (rules []phrase) {
	if !r.watched() || !r.hasGuests() || len(r.Proved) == 0 {
		return nil
	}
	isOwn := &expr.Range{Op: expr.CmpOpEq, Register: 1, FromData: r.Address.AsSlice(), ToData: r.Address.AsSlice()}
	mark := rule(setMark(TunnelMark), accept)
	return []phrase{
		rule(from.link(r.tunnel), to.notIn(ownSet), to.notIn(fencedSet), mark), // for the kernel's check of the source
		rule(original, append(ofReplies(expr.CtKeyDST), isOwn), mark),
		rule(reply, append(conntrack(expr.CtKeyDST), isOwn), mark),
	}
}

// hasGuests counts a bridge too: that is announced at once, while it takes seconds to notice that forwarding is on.
func (r ruleset) hasGuests() bool { return (r.Forwards || len(r.Guests) > 0) && !r.Off }

// natChains do two things for guests, and neither lets one reach anything new.
//
// A guest that calls this machine's mesh address is taken to the machine's address on the guest's own link.
//
// The kernel forgets what it has masqueraded to the tunnel when the daemon stops. So lentMap keeps each such
// connection, and a segment from the mesh that the kernel knows nothing of is taken to its guest again.
func (r ruleset) natChains() []*chain {
	const guest, guestPort = unix.NFT_REG32_04, unix.NFT_REG32_05
	inbound := rule(from.link(r.tunnel), to.host(r.Address))
	toGuest := phrase{
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: uint32(to.addressOffset), Len: 4, DestRegister: guest},
		to.portInto(guestPort),
	}
	change := func(operation uint32) phrase {
		return rule(toGuest, phrase{&expr.Dynset{SrcRegKey: 1, SrcRegData: guest, SetName: lentMap, Operation: operation}})
	}
	// By the time that an answer is forwarded it bears the guest's port, and only its flow knows the lent one.
	opened := rule(from.link(r.tunnel), tcpFlags(syn|ack, syn|ack), reply, translated(sourceNAT, sourceNAT))
	key := append(from.address(), from.portInto(unix.NFT_REG32_01), &expr.Ct{Key: expr.CtKeyPROTODST, Direction: replyDirection, Register: unix.NFT_REG32_02})
	translate := hooked("translate", nftables.ChainHookPrerouting, beforeNAT,
		rule(inbound, underWay, from.ports(), phrase{
			&expr.Lookup{SourceRegister: 1, SetName: lentMap, DestRegister: guest, IsDestRegSet: true},
			&expr.NAT{Type: expr.NATTypeDestNAT, Family: unix.NFPROTO_IPV4, RegAddrMin: guest, RegProtoMin: guestPort},
		}),
		rule(inbound, accept),
		rule(to.host(r.Address), from.notLoopback(), phrase{&expr.Redir{}})) // the guards have dropped all but a guest's
	translate.Type = nftables.ChainTypeNAT
	return []*chain{
		translate,
		hooked("opened", nftables.ChainHookForward, late, rule(opened, key, change(dynsetDelete)), rule(opened, key, change(unix.NFT_DYNSET_OP_ADD))),
		hooked("closed", nftables.ChainHookPostrouting, late,
			rule(to.link(r.tunnel), tcpFlags(rst, rst), to.ports(), change(dynsetDelete))),
		hooked("ended", nftables.ChainHookForward, late,
			rule(from.link(r.tunnel), endsTCP, reply, key, change(dynsetDelete))),
	}
}

// dynsetDelete is NFT_DYNSET_OP_DELETE.
const dynsetDelete = 2

// Translate sets the NAT that guests need. It does nothing before the first Apply.
func (f *Filter) Translate(plan netplan.Plan) error {
	r := ruleset{Plan: plan, tunnel: f.tunnel}
	var address netip.Addr
	if r.hasGuests() {
		address = plan.Address
	}
	if f.conn == nil || f.translated != nil && *f.translated == address {
		return nil
	}
	t := f.conn.AddTable(table(natTable))
	var err error
	if address.IsValid() {
		err = f.conn.AddSet(&nftables.Set{
			Table: t, Name: lentMap, IsMap: true, Dynamic: true, HasTimeout: true, Timeout: lentFor, Size: maxCallers,
			KeyType: portsKey, DataType: nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetService),
		}, nil)
		err = cmp.Or(err, f.fill(t, r.natChains(), ""))
	} else {
		f.conn.DelTable(t)
	}
	if err = cmp.Or(err, f.conn.Flush()); err == nil {
		f.translated = &address
	}
	return err
}
