package chain

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Checkpoint takes a device to a sealed entry without the entries between. A
// large one comes in pieces, each of which is verified as it arrives.
type Checkpoint struct {
	// Steps holds the authority entries since the receiver's head, oldest first.
	Steps []Step `cbor:"1,keyasint,omitempty"`
	// Head is the sealed entry. It and the rest are absent if more steps follow.
	Head *Record `cbor:"2,keyasint,omitzero"`
	// Trail leads up to Head. If it reaches back to the receiver's head, as in a
	// file, it shows that to be an ancestor. Otherwise Proof does, for the head Since.
	Trail Trail       `cbor:"3,keyasint"`
	Since Ref         `cbor:"4,keyasint,omitzero"`
	Proof []tlog.Hash `cbor:"5,keyasint,omitempty"`
	// Manifest is absent from roster.TreeFormat on, where the first of the Parts is the root.
	Manifest *roster.Manifest `cbor:"6,keyasint,omitzero"`
	Parts    []roster.Part    `cbor:"7,keyasint,omitempty"`
}

// Mandates returns what each of the steps installs. It checks no signature.
func (c *Checkpoint) Mandates() map[Ref]*Mandate {
	mandates := map[Ref]*Mandate{}
	for _, s := range c.Steps {
		if s.checkMandate() == nil {
			mandates[s.ref()] = &s.Mandate
		}
	}
	return mandates
}

// A Step is an authority entry without its body: a handover from one mandate to the next.
type Step struct {
	Header Header `cbor:"1,keyasint"`
	Votes  []Vote `cbor:"2,keyasint,omitempty"`
	// Seal is absent from genesis, and from an entry that a later reseat's seal accepted.
	Seal    *Certificate `cbor:"3,keyasint,omitzero"`
	Mandate Mandate      `cbor:"4,keyasint"`
}

func (s *Step) ref() Ref { return Ref{Position: s.Header.Position, Hash: s.Header.Hash()} }

func (s *Step) sealed() bool { return s.Seal != nil || s.Header.Position == 0 }

func (s *Step) checkMandate() error {
	if s.Mandate.Authority == nil || s.Mandate.hash() != s.Header.Installs {
		return fmt.Errorf("%w: entry %d installs other admins or vouchers than these", wire.ErrForged, s.Header.Position)
	}
	return nil
}

// follows verifies s as the next authority entry after prev.
func (s *Step) follows(scope wire.Scope, prev *Step, short *backlog) error {
	ref := s.ref()
	if s.Header.Authority != prev.ref() || ref.Position <= prev.Header.Position {
		return fmt.Errorf("%w: authority entry %d does not follow entry %d", ErrMissing, ref.Position, prev.Header.Position)
	}
	if err := checkVotes(scope, &s.Header, ref.Hash, &prev.Mandate, s.Votes); err != nil {
		return err
	}
	if err := cmp.Or(short.add(&s.Header, &prev.Mandate, s.Votes, s.Seal != nil), checkReseat(&s.Header, &prev.Header)); err != nil {
		return err
	}
	if err := s.Header.checkFormat(); err != nil && len(*short) == 0 { // or one admin could make devices ask for an upgrade
		return err
	}
	if err := s.checkMandate(); err != nil || s.Seal == nil {
		return err
	}
	if !prev.sealed() && !s.Header.Reseat {
		return fmt.Errorf("%w: authority entry %d has no seal", wire.ErrUnderSigned, prev.Header.Position)
	}
	return prev.Mandate.vouchers(s.Header.Authority.Hash).checkSeal(scope, s.Seal, ref)
}

// A stage holds the verified pieces of a checkpoint. It is not stored.
type stage struct {
	steps    []Step // above the head, and ending in a sealed one
	target   uint64
	assembly *roster.Assembly
}

func (s *stage) trim(head uint64) {
	s.steps = slices.DeleteFunc(s.steps, func(step Step) bool { return step.Header.Position <= head })
	if len(s.steps) == 0 {
		s.steps = nil
	}
	if s.target <= head {
		s.target, s.assembly = 0, nil
	}
}

// Progress reports on a checkpoint that is partly fetched: the position it has
// been shown, or 0 if there is none, and how much of the roster it lacks, on a scale up to roster.Parts.
func (l *Ledger) Progress() (position uint64, missingParts int) {
	if l.stage.assembly != nil {
		return l.stage.target, l.stage.assembly.Missing()
	}
	if n := len(l.stage.steps); n > 0 {
		return l.stage.steps[n-1].Header.Position, roster.Parts
	}
	return 0, 0
}

func (l *Ledger) addCheckpoint(c *Checkpoint) error {
	if c.Head != nil {
		switch ref := (Ref{Position: c.Head.Entry.Header.Position, Hash: c.Head.Entry.Header.Hash()}); {
		case !l.Empty() && ref == l.head.Ref():
			return wire.ErrReplayed
		case !l.Empty() && ref.Position <= l.head.Header.Position:
			return fmt.Errorf("%w: a checkpoint at position %d, and this device is at %d", wire.ErrOlder, ref.Position, l.head.Header.Position)
		case ref.Position < l.pin.Position:
			return fmt.Errorf("%w: a checkpoint at position %d, and the invitation pins %d", wire.ErrOlder, ref.Position, l.pin.Position)
		}
	}
	steps, err := l.checkSteps(c.Steps)
	if err != nil {
		return err
	}
	if !l.Empty() {
		steps = steps[1:]
	}
	if c.Head == nil {
		if len(steps) == len(l.stage.steps) {
			return wire.ErrReplayed
		}
		l.stage.steps = steps
		return nil
	}
	n, seal, err := l.checkHead(c, steps)
	if err != nil {
		return err
	}
	assembly := l.assemble(n.Header.Members, c.Manifest)
	if err := assembly.Add(c.Parts...); err != nil {
		return err
	}
	if assembly.Missing() > 0 {
		l.stage = stage{steps: steps, target: n.Header.Position, assembly: assembly}
		l.bar(assembly.Removes(l.Roster()))
		return nil
	}
	if n.Roster, err = assembly.Roster(); err != nil {
		return err
	}
	l.stage.steps = steps
	l.jump(n, seal, &c.Trail)
	return nil
}

func (l *Ledger) assemble(root wire.Hash, m *roster.Manifest) *roster.Assembly {
	if l.stage.assembly != nil {
		return l.stage.assembly.Toward(root, m)
	}
	return roster.Assemble(root, m, l.Roster())
}

// checkSteps returns the authority entries from the head's own, if there is a
// head, through those staged, to the last of those offered.
func (l *Ledger) checkSteps(offered []Step) ([]Step, error) {
	var steps []Step
	if !l.Empty() {
		own, ok := l.step(l.head.authority.Position)
		if !ok {
			return nil, fmt.Errorf("%w: authority entry %v is %w", wire.ErrDamaged, l.head.authority, errGone)
		}
		steps = append(steps, own)
	}
	held := append(steps, l.stage.steps...)
	var at uint64
	var err error
	verified := l.news.Verified
	follow := func(scheme wire.Scheme) {
		l.news.Verified = verified
		steps, at, err = l.followSteps(wire.Scope{Log: l.scope.Log, Scheme: scheme}, held, offered)
	}
	if l.scope.Scheme == nil && len(offered) >= manySteps {
		wire.CheckAside(nil, follow)
	} else {
		follow(l.scope.Scheme)
	}
	if err != nil {
		return nil, l.refuseStep(at, err)
	}
	if len(steps) == 0 {
		return nil, errNoLog
	}
	if last := &steps[len(steps)-1]; !last.sealed() {
		return nil, fmt.Errorf("%w: authority entry %d has no seal", wire.ErrUnderSigned, last.Header.Position)
	}
	return steps, nil
}

// From manySteps on, their signatures are checked on every processor.
const manySteps = 8

// followSteps adds to some steps those of the offered that follow them, or says at which position that fails.
func (l *Ledger) followSteps(scope wire.Scope, steps, offered []Step) (_ []Step, at uint64, err error) {
	var short backlog
	for _, s := range offered {
		ref := s.ref()
		switch {
		case ref.Position == 0 && ref.Hash != l.scope.Log:
			err = fmt.Errorf("%w: this starts log %s, not %s", wire.ErrForeign, ref.Hash.Short(), l.scope.Log.Short())
		case len(steps) > 0 && ref.Position <= steps[len(steps)-1].Header.Position:
			continue
		case ref.Position == 0:
			s.Votes, s.Seal, err = nil, nil, s.checkMandate()
		case len(steps) == 0:
			err = errNoLog
		case l.passesPin(&s.Header):
			err = fmt.Errorf("%w: authority entry %d leaves out the entry that the invitation pins", ErrFork, ref.Position)
		default:
			err = s.follows(scope, &steps[len(steps)-1], &short)
			l.news.Verified++
		}
		if err != nil {
			return nil, ref.Position, err
		}
		steps = append(steps, s)
	}
	return steps, 0, nil
}

// refuseStep starts afresh if what is staged may be what is wrong: retired keys
// can sign the first steps of a false history.
func (l *Ledger) refuseStep(position uint64, err error) error {
	if reason := wire.Reason(err); reason == wire.ErrNeedsUpgrade {
		l.unreadable = position
	} else if reason == ErrMissing {
		l.stage.steps = nil
	}
	return err
}

// passesPin reports whether an entry shows that the pinned authority entry is not in its chain.
func (l *Ledger) passesPin(h *Header) bool {
	pin := l.pin.Authority
	return h.Authority.Position < pin.Position && pin.Position <= h.Position && h.Hash() != pin.Hash
}

// checkHead verifies a checkpoint's sealed entry, and that it extends the head.
// The steps are those above the head. The node that it returns lacks its roster.
func (l *Ledger) checkHead(c *Checkpoint, steps []Step) (*Node, *Certificate, error) {
	h := &c.Head.Entry.Header
	ref := Ref{Position: h.Position, Hash: h.Hash()}
	var before, after *Mandate
	var authority Ref
	var own *Step
	if !l.Empty() {
		before, authority = l.head.mandate, l.head.authority
	}
	for i := range steps {
		if s := &steps[i]; s.Header.Position < ref.Position {
			before, authority = new(s.Mandate), s.ref()
		} else if s.ref() == ref {
			own = s
		}
	}
	votes, seal := c.Head.Votes, c.Head.Seal
	needsOwnStep := h.IsAuthority() || h.Reseat
	follows := before != nil && h.Authority == authority && sealedIn(steps, authority)
	switch {
	case own != nil && own.sealed():
		after, votes, seal = new(own.Mandate), own.Votes, own.Seal
	case needsOwnStep || !follows || l.passesPin(h):
		return nil, nil, l.refuseStep(0, fmt.Errorf("%w: the checkpoint at position %d lacks an authority entry", ErrMissing, ref.Position))
	default:
		after = before
		l.news.Verified++
		if err := checkQuorum(l.scope, h, ref.Hash, before, votes); err != nil {
			return nil, nil, err
		}
		if err := before.vouchers(authority.Hash).checkSeal(l.scope, seal, ref); err != nil {
			return nil, nil, err
		}
	}
	n, _, err := openNode(c.Head.Entry)
	if err != nil {
		return nil, nil, l.refuseStep(ref.Position, err)
	}
	if listed := c.Manifest != nil; listed != (h.Format < roster.TreeFormat) || listed && c.Manifest.Root() != h.Members {
		return nil, nil, fmt.Errorf("%w: the checkpoint's membership is not that of entry %v", wire.ErrForged, ref)
	}
	earlier, err := c.Trail.check(ref.Position, h.History)
	if err == nil && !l.Empty() {
		err = c.checkAncestor(l.head.Ref())
	}
	if err != nil {
		return nil, nil, err
	}
	n.Votes, n.Saved, n.judges, n.mandate = votes, true, before, after
	if ref.Position == 0 {
		n.judges = after
	}
	n.place(earlier)
	return n, seal, n.keepTallies(l.scope, n.judges, c.Head.Tallies)
}

// sealedIn reports whether an authority entry has its seal, if it is among steps.
func sealedIn(steps []Step, r Ref) bool {
	return !slices.ContainsFunc(steps, func(s Step) bool { return s.Header.Position == r.Position && !s.sealed() })
}

func (c *Checkpoint) checkAncestor(head Ref) error {
	h := &c.Head.Entry.Header
	switch {
	case c.Trail.From <= head.Position:
		if c.Trail.at(head.Position) != head.Hash {
			return fmt.Errorf("%w: the checkpoint at position %d does not extend entry %v", ErrFork, h.Position, head)
		}
	case c.Since == Ref{} || c.Since.Position != head.Position: // a pull to a stranger hides the head's hash
		return fmt.Errorf("%w: the checkpoint was not made for a device at position %d", ErrMissing, head.Position)
	case tlog.CheckRecord(c.Proof, int64(h.Position), tlog.Hash(h.History), int64(head.Position), tlog.RecordHash(head.Hash[:])) != nil:
		return fmt.Errorf("%w: nothing shows that the checkpoint at position %d extends entry %v", wire.ErrForged, h.Position, head)
	}
	return nil
}

// jump makes a verified checkpoint the head.
func (l *Ledger) jump(n *Node, seal *Certificate, trail *Trail) {
	s := &l.state
	var next uint64 // the first position that is not held
	if !l.Empty() {
		next = l.head.Header.Position + 1
		for _, held := range l.savedIn(trail) {
			held.tallies = l.auditTallies(held)
			l.archive(held, nil)
			l.news.Skipped = append(l.news.Skipped, held)
			next++
		}
		if s.HashesFrom == 0 {
			s.HashesBelow = next
		}
		for key := range n.Roster.Changed(l.Roster()) {
			if _, removed := n.Roster.Removed(key); removed && !l.Barred(key) {
				l.news.Barred = append(l.news.Barred, key)
			}
		}
	}
	if next < n.Header.Position {
		if s.Floor == 0 {
			s.Whole = next
		}
		for position := s.Floor; position < next && s.Floor > 0 && !l.disk.keepsAll; position++ {
			l.deleteRecord(position)
		}
		s.Floor = n.Header.Position
	}
	l.storeTrail(trail)
	for _, step := range l.stage.steps {
		if ref := step.ref(); ref.Position < n.Header.Position {
			l.disk.put(stepKey(ref.Position), wire.Encode(step))
			l.storeHashes(ref.Position, ref.Hash[:])
		}
	}
	l.archive(n, seal)
	l.examine(n, n.Votes, l.nodes)
	l.news.Jumped = true
	l.moveHead(n, seal)
}

// savedIn returns the saved entries after the head that a verified trail shows to be
// accepted. A jump keeps them, since their other holders may all be jumping too.
func (l *Ledger) savedIn(t *Trail) []*Node {
	for _, n := range slices.Backward(l.nodes) {
		at := n.Header.Position
		onTrail := t.From <= at && at < t.end() && t.at(at) == n.Hash
		if n.Saved && n.live() && onTrail {
			return l.path(n)
		}
	}
	return nil
}
