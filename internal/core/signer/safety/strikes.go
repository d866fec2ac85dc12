package safety

import "fmt"

// holdsWithdrawals is the voter's part of W1: an entry that lowers the quorum holds the withdrawals that its voters had heard,
// and not only its proposer. A motion is left alone, since its voters cannot simply draft it again (R3).
func (s *Signer) holdsWithdrawals(c *candidate) error {
	if c.Header.Reseat || len(s.Ledger.Withdrawals()) == 0 {
		return nil
	}
	after, _ := c.parent.Roster.Apply(c.Changes...)
	if keys := s.Ledger.Unstruck(&c.Header, &c.Body, c.parent.Roster.Authority(), after.Authority()); len(keys) > 0 {
		return fmt.Errorf("%w: with a quorum of %d, signatures against %s that have been taken back since this was proposed could cut it off for good",
			ErrUnforeseen, after.Authority().K, after.Label(keys[0]))
	}
	return nil
}
