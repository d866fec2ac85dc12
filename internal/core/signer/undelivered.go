package signer

import "qmesh/internal/core/chain"

// Undelivered returns the signatures that the record holds and the device's ledger lacked. The session counts them as given.
func (s *Session) Undelivered() chain.Bundle { return s.rules.Unsent() }
