package chain

import (
	"slices"

	"qmesh/internal/core/removal"
)

// A checkpoint's steps show who the later admins are long before its membership has come. So a ledger that holds
// them obeys those admins' removals. That trusts nobody new, since the head's own admins signed the first step.

// judgesFor returns the judges at the head, and with them the staged authorities that a certificate names.
func (l *Ledger) judgesFor(c RemovalCertificate) *removal.Judges {
	if len(l.stage.steps) == 0 || !l.certifies() {
		return l.judges
	}
	sigs, open := SignaturesIn(c), slices.Clone(l.judges.Open)
	for _, step := range l.stage.steps {
		at := step.Header.Position
		if slices.ContainsFunc(sigs, func(s Signature) bool { return s.Named() && s.Under.Position == at }) {
			open = append(open, removal.Installed(at, step.Mandate.Authority))
		}
	}
	return &removal.Judges{Open: open, Unnamed: l.judges.Unnamed}
}

// StepsFor returns the piece of a checkpoint that a log of some length needs in order to obey some orders. It is nil if that needs none.
func (l *Ledger) StepsFor(length uint64, orders []Order) *Checkpoint {
	var newest uint64
	for _, s := range SignaturesIn(orders) {
		if s.Named() {
			newest = max(newest, s.Under.Position)
		}
	}
	if newest < length {
		return nil
	}
	c := new(Checkpoint)
	for step := range l.steps(length) {
		if c.Steps = append(c.Steps, step); step.Header.Position >= newest && step.sealed() {
			return c
		}
	}
	return nil
}
