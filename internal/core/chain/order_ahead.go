package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

// A checkpoint's steps show who the later admins are long before its membership has come. So a ledger that holds
// them obeys those admins' removals. That trusts nobody new, since the head's own admins signed the first step.
// Such a certificate proves nothing without its steps, so they are stored and exported with it.

// judgesFor returns the judges at the head, and with them the staged authorities that a certificate names.
func (l *Ledger) judgesFor(c RemovalCertificate) *removal.Judges {
	return l.judgesWith(l.stage.steps, c)
}

func (l *Ledger) judgesWith(steps []Step, c RemovalCertificate) *removal.Judges {
	if len(steps) == 0 || !l.certifies() {
		return l.judges
	}
	open := slices.Clone(l.judges.Open)
	for _, step := range lists.Filter(steps, namedIn(c)) {
		open = append(open, removal.Installed(step.Header.Position, step.Mandate.Authority))
	}
	return &removal.Judges{Open: open, Unnamed: l.judges.Unnamed}
}

func namedIn(c RemovalCertificate) func(Step) bool {
	sigs := SignaturesIn(c)
	return func(step Step) bool {
		return slices.ContainsFunc(sigs, func(s Signature) bool { return s.Named() && s.Under.Position == step.Header.Position })
	}
}

// isAhead reports whether a certificate that the ledger obeys is valid only by staged steps.
func (l *Ledger) isAhead(c RemovalCertificate) bool { return !c.ValidUnder(l.judges) }

// keepStepsFor stores the staged steps that a certificate rests on, unless those that are stored will do.
func (l *Ledger) keepStepsFor(c RemovalCertificate) {
	if c.ValidUnder(l.judgesWith(l.disk.steps.ahead, c)) {
		return
	}
	steps, named := l.stage.steps, namedIn(c)
	end := len(steps)
	for i := end - 1; i > 0 && !named(steps[i]); i-- {
		if steps[i-1].sealed() {
			end = i
		}
	}
	l.disk.steps.ahead = slices.Clone(steps[:end])
	l.disk.put(aheadKey, wire.Encode(l.disk.steps.ahead))
}

// trimStepsAhead forgets the stored steps that the head has reached.
func (l *Ledger) trimStepsAhead() {
	b := &l.disk.steps
	if len(b.ahead) == 0 {
		return
	}
	if b.ahead = lists.Filter(b.ahead, func(s Step) bool { return s.Header.Position > l.head.Header.Position }); len(b.ahead) == 0 {
		l.disk.delete(aheadKey)
	}
}

// openStepsAhead stages the stored steps again. An earlier release leaves them behind as it moves the head, so they are verified as if new.
func (l *Ledger) openStepsAhead() {
	if stored, ok := read[[]Step](&l.disk, aheadKey); ok {
		_ = l.addCheckpoint(&Checkpoint{Steps: stored}) // one that is refused stages nothing
		if l.disk.steps.ahead = slices.Clone(l.stage.steps); len(l.stage.steps) == 0 {
			l.disk.delete(aheadKey)
		}
	}
}

// StepsAhead returns the piece of a checkpoint without which a device at this head would refuse some of the ledger's certificates, or nil.
func (l *Ledger) StepsAhead() *Checkpoint {
	if len(l.disk.steps.ahead) == 0 {
		return nil
	}
	return &Checkpoint{Steps: l.disk.steps.ahead}
}

// A file has room for one checkpoint, and an earlier release refuses a file with a certificate that it cannot verify.
// So these travel as tallies do, in locks of no voucher set: first the steps, and then each certificate.
var stepsAheadSet, certificateAheadSet = wire.Digest("steps-ahead/1", 0), wire.Digest("certificate-ahead/1", 0)

// pendingForFile is Pending for a reader that may have no more than this ledger's head.
func (l *Ledger) pendingForFile() Bundle {
	b, steps := l.Pending(), l.disk.steps.ahead
	ahead := lists.Filter(b.Removals, l.isAhead)
	if len(ahead) == 0 {
		return b
	}
	b.Removals = slices.DeleteFunc(b.Removals, l.isAhead)
	b.Locks = append(b.Locks, Certificate{Ballot: Ballot{Set: stepsAheadSet}, Signers: wire.Encode(steps)})
	for _, c := range ahead {
		if c.ValidUnder(l.judgesWith(steps, c)) {
			b.Locks = append(b.Locks, Certificate{Ballot: Ballot{Set: certificateAheadSet}, Signers: wire.Encode(c)})
		}
	}
	return b
}

// addAnyLock takes a lock, or what pendingForFile has put in one.
func (l *Ledger) addAnyLock(lock Certificate) error {
	switch lock.Ballot.Set {
	case stepsAheadSet:
		steps, err := wire.Decode[[]Step](lock.Signers)
		if err != nil {
			return err
		}
		return l.addCheckpoint(&Checkpoint{Steps: steps})
	case certificateAheadSet:
		c, err := wire.Decode[RemovalCertificate](lock.Signers)
		if err != nil {
			return err
		}
		return l.addRemoval(c)
	}
	return l.addLock(lock)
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
