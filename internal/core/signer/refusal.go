package signer

// Refusal asks the signing rules whether this admin could vote for the decided changes, and signs nothing.
// The rules go by the record, which may hold a vote that no device has, so no survey of a ledger can tell.
func (s *Session) Refusal() error {
	d := s.outlook().drive(Options{Unattended: true})
	if d == nil || d.line != nil {
		return nil
	}
	p, stuck := d.plan()
	if stuck != nil {
		return stuck
	}
	p.Parent, p.Fresh = s.Base().Hash, s.fresh
	opener, err := s.Ledger.Draft(p)
	if err != nil {
		return err
	}
	return s.rules.Check(opener)
}
