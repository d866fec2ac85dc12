package signer

// signOrders signs the orders of the approved removals, which wait for no entry.
func (s *Session) signOrders() error {
	err := s.rules.SignOrders(s.rules.Retiring() && s.wantsReseat())
	if s.View != s.rules.View {
		s.look()
	}
	return err
}

// Reject withholds the owner's approval. A signature that has left still counts.
func (s *Session) Reject(item Item) {
	s.rules.Reject(item.id)
	s.look()
}
