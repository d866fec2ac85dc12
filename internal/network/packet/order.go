package packet

import "encoding/binary"

// A removal is an order, or one of the signatures that make an order. Removals share OrderLane with
// checks on the wire, but a receiver reads them from a queue of their own.

const (
	// OrderKind is the first byte of an order on Urgent, and SignatureKind the second byte of signatures on Replica.
	OrderKind, SignatureKind = 1, 4
	// LongestCheck parts checks from removals by their sealed length. A key and a signature alone make a longer message.
	LongestCheck = 150
)

// A Ticket is a number that only one pair of devices knows. It is in the clear in each removal between them, so that a
// receiver's kernel can tell those from a flood. It decides only which queue a packet joins, and authenticates nothing.
type Ticket uint16

// Where a Ticket lies in a sealed removal, and in a piece of one.
const TicketOffset, PieceTicketOffset = MarkOffset + 1, 3

// IsOrder reports whether the packet is an order in the clear.
func (p *Packet) IsOrder() bool { return p.holds(Urgent, 0, OrderKind) }

// IsRemoval reports whether the packet is a removal or, while it is sealed, looks like one.
func (p *Packet) IsRemoval() bool {
	if p.Type == Sealed {
		return p.Body[MarkOffset] == Mark && len(p.Body) > LongestCheck
	}
	return p.IsOrder() || p.holds(Replica, 1, SignatureKind)
}

func (p *Packet) holds(channel Channel, at int, kind byte) bool {
	return p.Type == Message && p.Channel == channel && len(p.Body) > at && p.Body[at] == kind
}

// TicketOf returns what stands in a datagram where a removal has its Ticket.
func TicketOf(data []byte) Ticket {
	if IsPiece(data) {
		return Ticket(binary.BigEndian.Uint16(data[PieceTicketOffset:]))
	}
	if p := Parse(data, make([]Header, 0, MaxRelays)); p.Type == Sealed {
		return Ticket(binary.BigEndian.Uint16(p.Body[TicketOffset:]))
	}
	return 0
}
