package chain

import (
	"qmesh/internal/core/removal"
)

// Limits on what a ledger takes in. None of them holds up a complete removal order.
const (
	// MaxBody lets one entry, with its votes and seal, fit a 4 MiB message.
	MaxBody = 3<<20 + 1<<19
	// MaxCargo is how many bytes of changes a tool puts into one entry, if some can wait. The rest of MaxBody is for proofs and handovers.
	MaxCargo = MaxBody - 1<<17
	// MaxListed bounds the entries that an opener lists, and the changes it drops.
	MaxListed = 8192
	// MaxBundle bounds an exported file.
	MaxBundle = 1 << 30

	// MaxCandidates and MaxCandidateBytes bound the unsaved entries that one admin has voted for.
	MaxCandidates     = 1024
	MaxCandidateBytes = 4 * MaxBody
	// spareOpeners may exceed that quota, so that a full queue can still be superseded.
	spareOpeners = 64

	// MaxOrderList lets an order fit a 4 MiB message. No entry can remove more keys.
	MaxOrderList = removal.MaxKeys
	// MaxOrders and MaxOrderKeys bound one admin's signatures on incomplete removal orders, and its withdrawals.
	MaxOrders    = 4096
	MaxOrderKeys = 400_000

	// Recent is the most accepted entries that a device other than a voucher keeps. It fetches none to make them up after a jump.
	Recent = 1024

	// near is how far behind a device may be and still get entries, not a checkpoint.
	near = 32
	// lately is how many accepted entries a snapshot holds in any case, and how many hashes a checkpoint.
	lately = 64
	// pastChunk bounds the work that one answer of old entries gives its receiver.
	pastChunk = 256
	// trailChunk does the same for old entries' hashes.
	trailChunk = 16384

	maxPosition = removal.MaxPosition
)
