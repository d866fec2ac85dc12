package reach

import (
	"qmesh/internal/core/replica"
	"qmesh/internal/network/overlay"
	"qmesh/internal/network/packet"
)

// A Purpose is what a packet is for. All but Tunnels are control traffic.
type Purpose uint8

// The purposes.
const (
	// Upkeep is what TCP and TLS send by themselves, and the processor time of timers.
	Upkeep Purpose = iota
	Tunnels
	Probes
	Records
	Checks
	Handshakes
	// Comparisons are the replicas' digests, summaries and pulls, and the acknowledgements on links.
	Comparisons
	Removals
	Entries
	Seals
	Leases
	// Receipts stands for the vouchers' other messages too.
	Receipts

	purposes
)

func (p Purpose) String() string {
	return [...]string{
		"TCP and timers", "tunnels", "probes", "records", "checks", "handshakes", "comparisons", "orders", "entries", "seals", "leases", "receipts",
	}[p]
}

// A Purposed packet body says what it is for.
type Purposed interface{ Purpose() Purpose }

func purposeOf(body any) Purpose {
	if p, ok := body.(Purposed); ok {
		return p.Purpose()
	}
	return Upkeep
}

// tells reports whether such a packet may show who has been removed, so that a liar drops it.
func (p Purpose) tells() bool { return p == Removals || p == Entries }

func purposeOfPacket(p *packet.Packet) Purpose {
	switch {
	case p.Type == packet.Tunnel:
		return Tunnels
	case p.Type == packet.Link:
		return decodeFrame(p.Body).purpose
	case p.Type != packet.Message || p.Channel == packet.Probes:
		return Probes
	case p.Channel == packet.Replica:
		return purposeOfMessage(p.Body)
	case p.Channel == packet.Urgent && overlay.Kind(p.Body[0]) == overlay.Offer:
		return Removals
	case p.Channel == packet.Urgent:
		return Checks
	}
	return Records
}

// purposeOfMessage takes a replica's.
func purposeOfMessage(body []byte) Purpose {
	// A voucher's message is a map with one key, which is quicker to look at than to decode.
	const sealKey, leaseKey = 1, 2
	kind, payload, _ := replica.Unframe(body)
	switch kind = kind.Unpacked(); {
	case kind == replica.KindUrgent:
		return Removals
	case kind == replica.KindPush || kind == replica.KindAnswer:
		return Entries
	case kind != replica.KindVoucher:
		return Comparisons
	case payload[1] == sealKey:
		return Seals
	case payload[1] == leaseKey:
		return Leases
	}
	return Receipts
}
