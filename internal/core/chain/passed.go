package chain

import "qmesh/internal/core/roster"

// PassedOver returns each set of vouchers that a reseat has replaced. Such a set sealed
// no successor, so if it was only cut off it goes on granting to the devices that it can reach.
func (l *Ledger) PassedOver() (sets []*roster.Authority) {
	for i := 1; i < len(l.disk.steps); i++ {
		was, step := l.disk.steps[i-1].Mandate.Authority, &l.disk.steps[i]
		if step.Header.Reseat && !step.Mandate.Authority.SameVouchers(was) {
			sets = append(sets, was)
		}
	}
	return sets
}
