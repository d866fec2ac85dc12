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

// isAhead reports whether a certificate that the ledger obeys is valid only by staged steps.
func (l *Ledger) isAhead(c RemovalCertificate) bool { return !c.ValidUnder(l.judges) }

// pendingAtHead is Pending for a reader that will have only this ledger's head, and so could not verify such a certificate.
func (l *Ledger) pendingAtHead() Bundle {
	b := l.Pending()
	b.Removals = slices.DeleteFunc(b.Removals, l.isAhead)
	return b
}

// StepsToAdmins returns the piece of a checkpoint that shows a log of some length who the admins are now. It is nil if that knows.
func (l *Ledger) StepsToAdmins(length uint64) *Checkpoint {
	c, installed := new(Checkpoint), l.head.admins.Position
	if installed < length {
		return nil
	}
	for step := range l.steps(length) {
		if c.Steps = append(c.Steps, step); step.Header.Position >= installed && step.sealed() {
			return c
		}
	}
	return nil
}
