package osnet

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// guard stops cleartext from posing as mesh traffic. Linux accepts a packet for any
// of its addresses on any interface, so without it a removed device on the LAN could
// go round the gate, under any member's address (CVE-2019-14899). It amounts to:
//
//	table ip qmesh { chain guard {
//		type filter hook prerouting priority raw
//		iifname != { lo, qmesh0 } ip daddr ADDRESS drop
//		iifname != { lo, qmesh0 } udp dport != PORT fib saddr oifname qmesh0 drop
//	} }
//
// TCP from a forged mesh address needs no rule: its replies enter the tunnel.
func (i *Interface) guard(address netip.Addr) error {
	c, table := new(nftables.Conn), &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "qmesh"}
	state := guardState{address, i.cfg.Port()}
	if rules, err := c.GetRules(table, &nftables.Chain{Name: "guard"}); err == nil && len(rules) == 2 && state == i.guarded {
		return nil
	}
	c.DelTable(c.AddTable(table)) // all of this is one transaction
	if address.IsValid() {
		chain := c.AddChain(&nftables.Chain{
			Table: c.AddTable(table), Name: "guard",
			Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw,
		})
		drop := func(conditions ...expr.Any) {
			outside := []expr.Any{&expr.Meta{Key: expr.MetaKeyIIFNAME, Register: 1}, isNot(interfaceName(i.name)), isNot(interfaceName("lo"))}
			c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: append(slices.Concat(outside, conditions), &expr.Verdict{Kind: expr.VerdictDrop})})
		}
		drop(&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 16, Len: 4, DestRegister: 1}, is(address.AsSlice()))
		drop(&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}, is([]byte{unix.IPPROTO_UDP}),
			&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2, DestRegister: 1}, isNot(binary.BigEndian.AppendUint16(nil, state.port)),
			&expr.Fib{FlagSADDR: true, ResultOIFNAME: true, Register: 1}, is(interfaceName(i.name)))
	}
	if err := c.Flush(); err != nil {
		return fmt.Errorf("add the nftables guard against forged mesh addresses: %w", err)
	}
	i.guarded = state
	return nil
}

func is(value []byte) expr.Any    { return &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: value} }
func isNot(value []byte) expr.Any { return &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: value} }

func interfaceName(name string) []byte {
	padded := make([]byte, unix.IFNAMSIZ)
	copy(padded, name)
	return padded
}
