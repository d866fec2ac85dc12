package signer

import "qmesh/internal/core/chain"

// Unrecorded returns what may go out of a round whose vote record could not be saved: its removal orders, if it has any, with the
// words that date them or renew them after a withdrawal. The record keeps a key from voting twice, and none of these is a vote.
// It takes the words back from the device.
func Unrecorded(signed chain.Bundle) (orders chain.Bundle, ok bool) {
	return chain.Bundle{Log: signed.Log, Locks: signed.Locks, Orders: signed.Orders, Removals: signed.Removals, Withdrawals: signed.Withdrawals}, len(signed.Orders) > 0
}
