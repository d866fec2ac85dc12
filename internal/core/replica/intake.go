package replica

import (
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// An Outcome says what an import did. None of it is on disk until Synced.
type Outcome struct {
	// Taken counts the objects that were new, and Known the others.
	Taken int
	Known int
	// Barred names the devices that the import cut off.
	Barred []string
	// Saved and Position are those of the highest saved entry and the accepted head.
	Saved    uint64
	Position uint64
	Notes    []string
}

// An Intake adds up the pieces of one imported file.
type Intake struct {
	// Petitioned means that the file asked for leases, or brought some.
	Petitioned bool

	out        Outcome
	objects    int
	checkpoint bool
	// refusals holds the first of each kind from the ledger, and leases what became of the file's leases.
	refusals []error
	leases   error
	sound    bool // some piece was refused nothing
}

// ErrHopeless ends the reading of a file. Result gives the cause in its place.
var ErrHopeless = errors.New("the rest was not read")

// Hopeless reports whether the file has held something that no honest device exports.
func (in *Intake) Hopeless() bool { return slices.ContainsFunc(in.refusals, chain.Grave) }

// Result returns what came of the file, given what stopped the reading of it, if anything.
// If part of it is refused, the rest still applies, and both the outcome and the error say so.
func (in *Intake) Result(stopped error) (Outcome, error) {
	out, refusals := in.out, in.refusals
	out.Known = max(in.objects-out.Taken, 0)
	if in.sound || len(refusals) > 1 {
		refusals = slices.DeleteFunc(slices.Clone(refusals), func(err error) bool { return errors.Is(err, wire.ErrReplayed) })
	}
	older := func(err error) bool { return wire.Reason(err) == wire.ErrOlder }
	if out.Taken > 0 && slices.ContainsFunc(refusals, older) { // it came for its signatures or its history
		refusals = slices.DeleteFunc(slices.Clone(refusals), older)
		out.Notes = append(out.Notes, "the file's log is older than this device's, which stays where it was")
	}
	err := errors.Join(refusals...)
	if old := errors.Is(err, wire.ErrReplayed) || errors.Is(err, wire.ErrOlder); old && in.Petitioned {
		// A cut-off site's log is bound to be old. The file came for its leases.
		out.Notes, err = append(out.Notes, fmt.Sprintf("took nothing of the file's log (%s)", wire.Reason(err))), nil
	}
	if stopped != nil && !errors.Is(stopped, ErrHopeless) {
		return out, stopped
	}
	return out, errors.Join(err, in.leases)
}

func (in *Intake) note(b chain.Bundle, err error) {
	if in.objects += count(b); b.Checkpoint != nil && in.checkpoint {
		in.objects-- // it comes again with each run of its parts
	}
	in.checkpoint = in.checkpoint || b.Checkpoint != nil
	in.sound = in.sound || err == nil && !b.Empty()
	if err != nil && !slices.ContainsFunc(in.refusals, func(e error) bool { return wire.Reason(e) == wire.Reason(err) }) {
		in.refusals = append(in.refusals, err)
	}
}

// Import takes an encoded chain.Bundle from a local command, in one piece.
func (r *Replica) Import(now clock.Time, data []byte) (Outcome, error) {
	var in Intake
	b, err := chain.DecodeBundle(data)
	if err == nil {
		r.ImportPiece(now, &in, b, Bar{})
	}
	return in.Result(err)
}

// Inherit takes what waited at the replica that this one replaces. No other device may hold it.
func (r *Replica) Inherit(now clock.Time, waiting chain.Bundle) {
	r.begin(now)
	_ = r.absorb(r.self, waiting) // most of it was on the disk, and is refused as a repeat
	r.finish()
}

// ImportPiece takes one piece of a file, and obeys what a fast path has made of it.
func (r *Replica) ImportPiece(now clock.Time, in *Intake, b chain.Bundle, bar Bar) {
	r.begin(now)
	r.attend()
	length, stepAt := r.length(), r.stepAt
	news, err := r.add(r.self, b)
	r.bar(bar.Keys)
	urgent := news.Pressing() || len(bar.Keys) > 0
	if urgent {
		// The entry that came with an order would race it to every device.
		r.spreadWithheld()
		r.withheld = &news
	} else {
		r.spread(r.self, news, imported)
	}
	if r.lodge(news.Fresh); count(news.Fresh) > 0 {
		r.markUntold()
	}

	in.note(b, err)
	out, taken := &in.out, count(news.Fresh)+news.Kept
	if news.Jumped || taken == 0 && r.length() > length {
		taken++
	}
	out.Taken, out.Position, out.Saved = out.Taken+taken, r.position(), r.position()
	for _, n := range r.ledger.Nodes() {
		if n.Saved && !n.Void {
			out.Saved = max(out.Saved, n.Header.Position)
		}
	}
	byFastPath := setOf(bar.Keys)
	others := slices.DeleteFunc(slices.Clone(news.Barred), func(key wire.Key) bool { _, ok := byFastPath[key]; return ok })
	for _, key := range slices.Concat(bar.Keys, others) {
		out.Barred = append(out.Barred, r.ledger.Roster().Label(key))
	}
	if len(b.Leases) > 0 && wire.Reason(err) != wire.ErrForeign && !r.ledger.Empty() {
		out.Notes, in.leases = r.v.importFile(now, b.Leases)
		in.Petitioned, r.stepAt = len(out.Notes) > 0, now.Boot
	}
	if urgent {
		r.deferWork(stepAt)
	} else {
		r.finish()
	}
}

func count(b chain.Bundle) int {
	n := len(b.Withdrawals) + len(b.Records) + len(b.Votes) + len(b.Seals) + len(b.Orders) + len(b.Removals) + len(b.Proofs) + len(b.Past) + len(b.Tallies)
	if b.Checkpoint != nil {
		n++
	}
	return n
}
