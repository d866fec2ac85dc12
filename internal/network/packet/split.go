package packet

import (
	"encoding/binary"
	"slices"
)

const pieceHeader = 1 + 4 + 1 + 1

// LinkPiece is the second byte of the serial in the pieces of a link's packet. A sender that draws it at random matches once in 256 times.
const LinkPiece = 0x51

// IsPiece reports whether a datagram is a well-formed part of a larger packet.
func IsPiece(data []byte) bool {
	return len(data) >= pieceHeader && data[0] == FirstPiece && data[5] < data[6]
}

// Split cuts a packet into even pieces that each fit limit. IP fragments would do the same job, but
// the networks that have small MTUs often drop those. The serial's first byte shows the packet's lane, and its second whether it is a link's.
func Split(data []byte, limit int, serial uint32) [][]byte {
	count := (len(data)-1)/(limit-pieceHeader) + 1
	header := binary.BigEndian.AppendUint32([]byte{FirstPiece}, serial)
	header[1] += byte(LaneOf(data)) - header[1]%byte(Lanes)
	switch {
	case Parse(data, nil).Type == Link:
		header[2] = LinkPiece
	case header[2] == LinkPiece:
		header[2]++
	}
	var pieces [][]byte
	for part := range slices.Chunk(data, (len(data)-1)/count+1) {
		pieces = append(pieces, slices.Concat(header, []byte{byte(len(pieces)), byte(count)}, part))
	}
	return pieces
}

// RemovalSerial returns the serial for a sender's nth removal in pieces. Split leaves 13 bits of n, and the ticket.
func RemovalSerial(n uint32, ticket Ticket) uint32 {
	return n>>7<<26 | (0x80|n&0x7f)<<16 | uint32(ticket)
}

// Notice returns a piece with no bytes. It tells the receiver what to ask for, and fits in a queue that is too full for the others.
func Notice(piece []byte) []byte { return piece[:pieceHeader] }
