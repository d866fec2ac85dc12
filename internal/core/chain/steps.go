package chain

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"qmesh/internal/core/roster"
)

// A heldStep is what a ledger keeps in memory of an accepted authority entry.
type heldStep struct {
	position, format uint64
	// judgedBy is the position of the entry that installed the admins who signed it.
	judgedBy uint64
	quorum   int
	lease    time.Duration
	// reseats is the vouchers that it passed over, if it is a reseat that changed them.
	reseats *roster.Authority
	// whole is there so that no damage to the disk can hide who the admins are. All of them take
	// about 1 MB in a mesh of 170 gateways, and 5 MB in one that has grown to 1,400.
	whole *Step
}

// stepBook holds every accepted authority entry, oldest first.
type stepBook struct {
	all []heldStep
	// last is the newest one's authority, and seated the position since which that has had the same sealers.
	last   *roster.Authority
	seated uint64
	// ahead holds the verified ones above the head that some certificate rests on.
	ahead []Step
}

func (b *stepBook) add(s Step) {
	h, a := &s.Header, s.Mandate.Authority
	held := heldStep{position: h.Position, format: h.Format, judgedBy: h.Admins.Position, quorum: a.K, lease: a.Lease, whole: &s}
	if b.last != nil && !a.SameVouchers(b.last) {
		if b.seated = h.Position; h.Reseat {
			held.reseats = b.last
		}
	}
	b.all, b.last = append(b.all, held), a
}

func (b *stepBook) from(position uint64) []heldStep {
	i, _ := slices.BinarySearchFunc(b.all, position, func(s heldStep, p uint64) int { return cmp.Compare(s.position, p) })
	return b.all[i:]
}

// noteSteps brings the book up to the head. It reads from the disk those that are not among some that are at hand.
func (l *Ledger) noteSteps(atHand []Step) {
	b := &l.disk.steps
	var fresh []Step
	for ref := l.head.authority; len(b.from(ref.Position)) == 0; {
		i, ok := slices.BinarySearchFunc(atHand, ref.Position, func(s Step, p uint64) int { return cmp.Compare(s.Header.Position, p) })
		var step Step
		if ok && atHand[i].ref() == ref {
			step = atHand[i]
		} else if step, ok = l.step(ref.Position); !ok {
			break
		}
		if fresh = append(fresh, step); ref.Position == 0 {
			break
		}
		ref = step.Header.Authority
	}
	b.all = slices.Clip(b.all) // which a clone may share
	for _, step := range slices.Backward(fresh) {
		b.add(step)
	}
}

// step reads an accepted authority entry from the disk.
func (l *Ledger) step(position uint64) (Step, bool) { return read[Step](&l.disk, stepKey(position)) }

// steps yields the accepted authority entries from a position up, oldest first.
func (l *Ledger) steps(from uint64) iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for _, held := range l.disk.steps.from(from) {
			if !yield(*held.whole) {
				return
			}
		}
	}
}

// Seated returns the position of the accepted entry that last changed the sealers or their quorum.
func (l *Ledger) Seated() uint64 { return l.disk.steps.seated }

// LongestLease returns the longest lease that any accepted entry has set. A
// device that was cut off before the lease was shortened keeps the longer one.
func (l *Ledger) LongestLease() (longest time.Duration) {
	if l.disk.err != nil {
		return roster.MaxLease
	}
	for _, step := range l.disk.steps.all {
		longest = max(longest, step.lease)
	}
	return longest
}

// PassedOver returns each set of vouchers that a reseat has replaced. Such a set sealed
// no successor, so if it was only cut off it goes on granting to the devices that it can reach.
func (l *Ledger) PassedOver() (sets []*roster.Authority) {
	for _, step := range l.disk.steps.all {
		if step.reseats != nil {
			sets = append(sets, step.reseats)
		}
	}
	return sets
}
