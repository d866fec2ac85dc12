package linuxfw

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"qmesh/internal/base/lists"
)

// The daemon's table keeps the source and destination of what it has lately dropped, in a set for each reason.
const (
	droppedIn, droppedOut, droppedNames = "dropped-in", "dropped-out", "dropped-names"
	droppedNAT, droppedAnswers          = "dropped-nat", "dropped-answers"
	droppedInward                       = "dropped-inward"
)

var dropReasons = [...]struct{ set, text string }{
	{droppedIn, "packets that came in the clear with the mesh's addresses"},
	{droppedOut, "packets that would have left in the clear with the mesh's addresses"},
	{droppedNames, "DNS queries for mesh names that would have left in the clear"},
	{droppedNAT, "other machines' packets to which NAT had given this device's mesh address, which only its containers and virtual machines may use"},
	{droppedInward, "packets for a routed subnet that came by another link, and that no rule allows"},
	{droppedAnswers, "UDP answers for a LAN with a routed subnet's numbers, which would have gone to the mesh"},
}

const maxDropsKept, maxDropsShown = 1024, 4

// addressPair returns where a family's header holds its source and destination, and their type.
func addressPair(family nftables.TableFamily) (offset uint32, address nftables.SetDatatype) {
	if family == nftables.TableFamilyIPv6 {
		return 8, nftables.TypeIP6Addr
	}
	return 12, nftables.TypeIPAddr
}

func addDropSets(c *nftables.Conn, t *nftables.Table) error {
	_, address := addressPair(t.Family)
	for _, reason := range dropReasons {
		set := &nftables.Set{
			Table: t, Name: reason.set, KeyType: nftables.MustConcatSetType(address, address),
			Dynamic: true, HasTimeout: true, Timeout: dropsMatterFor, Size: maxDropsKept,
		}
		if err := c.AddSet(set, nil); err != nil {
			return err
		}
	}
	return nil
}

// drop notes the packet in a rule of its own, which ends early when the set is full.
func (r ruleset) drop(set string, family nftables.TableFamily) []phrase {
	if !r.watched() {
		return []phrase{drop}
	}
	offset, address := addressPair(family)
	return []phrase{{
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: address.Bytes, DestRegister: 1},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: offset + address.Bytes, Len: address.Bytes, DestRegister: unix.NFT_REG32_00 + address.Bytes/4},
		&expr.Dynset{SrcRegKey: 1, SetName: set, Operation: unix.NFT_DYNSET_OP_UPDATE},
	}, drop}
}

// Dropped names the latest flows that the guards have dropped.
func (f *Filter) Dropped() (warnings []string) {
	for _, reason := range dropReasons {
		var pairs []nftables.SetElement
		for _, t := range tables(f.live) {
			some, _ := new(nftables.Conn).GetSetElements(&nftables.Set{Table: t, Name: reason.set}) // there is none before the device is admitted
			pairs = append(pairs, some...)
		}
		lists.Sort(pairs, func(a, b nftables.SetElement) int { return int((b.Expires - a.Expires).Milliseconds()) })
		var flows []string
		for _, pair := range pairs[:min(len(pairs), maxDropsShown)] {
			source, _ := netip.AddrFromSlice(pair.Key[:len(pair.Key)/2])
			destination, _ := netip.AddrFromSlice(pair.Key[len(pair.Key)/2:])
			flows = append(flows, fmt.Sprint(source, " to ", destination))
		}
		slices.Sort(flows)
		if len(pairs) > maxDropsShown {
			flows = append(flows, fmt.Sprintf("and %d more", len(pairs)-maxDropsShown))
		}
		if len(flows) > 0 {
			warnings = append(warnings, fmt.Sprintf("the guards have lately dropped %s: %s", reason.text, strings.Join(flows, ", ")))
		}
	}
	return warnings
}
