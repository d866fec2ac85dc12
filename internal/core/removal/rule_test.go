package removal_test

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

var everyLog = flag.Bool("every-log", false, "check every log of the model, and not one in sixty")

// The model has five keys, of which the first may lie. A set has a bit for each.
const keys, liar = 5, 0

type set uint8

func (s set) size() int          { return bits.OnesCount8(uint8(s)) }
func (s set) has(admin int) bool { return s>>admin&1 == 1 }

func key(admin int) wire.Key { return wire.Key{byte(admin)} }

func authority(position, k int, admins set) *removal.Authority {
	a := &removal.Authority{Position: uint64(position), K: k}
	for admin := range keys {
		if admins.has(admin) {
			a.Admins = append(a.Admins, key(admin))
		}
	}
	return a
}

func adminsOf(a *removal.Authority) (s set) {
	for _, admin := range a.Admins {
		s |= 1 << admin[0]
	}
	return s
}

func met(a *removal.Authority, signers set) bool { return (adminsOf(a) & signers).size() >= a.K }

// logs returns every run of three authorities in safe steps (A5), oldest first, up to renaming the first one's honest admins.
func logs(log ...*removal.Authority) (all [][]*removal.Authority) {
	if len(log) == 3 {
		return append(all, slices.Clone(log))
	}
	for admins := range set(1 << keys) {
		for k := max(2, admins.size()/2+1); k <= admins.size(); k++ {
			follows := admins>>1&(admins>>1+1) == 0
			if len(log) > 0 {
				last := log[len(log)-1]
				same := last.K == k && adminsOf(last) == admins
				follows = !same && last.K+k > (adminsOf(last)|admins).size()
			}
			if follows {
				all = append(all, logs(append(log, authority(len(log), k, admins))...)...)
			}
		}
	}
	return all
}

// A trial is one set of approvals under one log.
type trial struct {
	log   []*removal.Authority
	pile  []removal.Approval
	lying bool
}

func (c trial) String() (text string) {
	for _, a := range c.log {
		text += fmt.Sprintf("%d of %05b, ", a.K, adminsOf(a))
	}
	for _, a := range c.pile {
		text += fmt.Sprintf("; %d names %d of %05b at %d", a.Admin[0], a.Under.K, adminsOf(a.Under), a.Under.Position)
	}
	return text
}

// each visits every pile. An honest admin names an authority that it sat in. The liar names any, or invents one.
func (c trial) each(admin int, visit func(trial)) {
	if admin == keys {
		visit(c)
		return
	}
	choices := slices.Clone(c.log)
	if c.lying && admin == liar {
		for position := range len(c.log) + 1 {
			choices = append(choices, authority(position, 1, 1<<liar), authority(position, keys, 1<<keys-1))
		}
	} else {
		c.each(admin+1, visit)
		choices = slices.DeleteFunc(choices, func(a *removal.Authority) bool { return !a.Has(key(admin)) })
	}
	for _, under := range choices {
		trial{c.log, append(c.pile, removal.Approval{Admin: key(admin), Under: under}), c.lying}.each(admin+1, visit)
	}
}

// bars reports whether a device that holds the log up to an authority can find a certificate in the pile.
func (c trial) bars(t *testing.T, head int) bool {
	judges := removal.Judges{Open: c.log[:head+1]}
	return slices.ContainsFunc(judges.Open, func(base *removal.Authority) bool {
		found := judges.Select(c.pile, base)
		if found != nil && !(&removal.Judges{Open: c.log}).Valid(found) {
			t.Fatalf("a device that is ahead refuses what one at %d obeys: %v", head, c)
		}
		return found != nil
	})
}

// inTime goes by what each admin really knew. It reports whether some authority has a quorum
// none of whom had seen it replaced, and whether a signer had seen that authority too.
func (c trial) inTime() (quorum, knowing bool) {
	for _, a := range c.log {
		var signers set
		seen := false
		for _, p := range c.pile {
			if c.lying && p.Admin == key(liar) || p.Under.Position <= a.Position {
				signers |= 1 << p.Admin[0]
			}
			seen = seen || p.Under == a && a.Has(p.Admin)
		}
		quorum, knowing = quorum || met(a, signers), knowing || met(a, signers) && seen
	}
	return quorum, knowing
}

func (c trial) check(t *testing.T) {
	first, last := c.log[0], c.log[2]
	behind, ahead := c.bars(t, 0), c.bars(t, 2)
	quorum, knowing := c.inTime()
	insider := c.lying && slices.ContainsFunc(c.log, func(a *removal.Authority) bool { return a.Has(key(liar)) })
	var honest [3]set // by the authority that they name
	for _, p := range c.pile {
		if !c.lying || p.Admin != key(liar) {
			honest[p.Under.Position] |= 1 << p.Admin[0]
		}
	}
	texted := honest[0] | honest[2]
	known := met(first, texted) && met(last, texted) && honest[2]&adminsOf(first) != 0
	switch {
	case ahead && !quorum:
		t.Fatalf("the quorum needs a signer who had seen it replaced: %v", c)
	case ahead && !insider && !knowing:
		t.Fatalf("a change of admins completes a removal by itself: %v", c)
	case !ahead && honest[2] != 0 && met(last, honest[0]|honest[1]|honest[2]):
		t.Fatalf("a willing quorum fails: %v", c)
	case !behind && known:
		t.Fatalf("a dark site refuses a quorum that it knows: %v", c)
	}
}

func TestTheRuleKeepsItsPromisesForEverySetOfApprovals(t *testing.T) {
	trials := 0
	for i, log := range logs() {
		for _, lying := range []bool{false, true} {
			if *everyLog || i%60 == 0 {
				trial{log: log, lying: lying}.each(0, func(c trial) { trials++; c.check(t) })
			}
		}
	}
	t.Log(trials, "sets of approvals")
}

func TestSelectFindsACertificateWheneverSomeApprovalsAreOne(t *testing.T) {
	for i, log := range logs() {
		if i%600 != 0 {
			continue
		}
		trial{log: log, lying: true}.each(0, func(c trial) {
			judges, exists := removal.Judges{Open: log}, false
			for chosen := range set(1 << keys) {
				exists = exists || judges.Valid(slices.DeleteFunc(slices.Clone(c.pile), func(a removal.Approval) bool { return !chosen.has(int(a.Admin[0])) }))
			}
			if c.bars(t, 2) != exists {
				t.Fatalf("some are a certificate: %v, but Select says otherwise: %v", exists, c)
			}
		})
	}
}

func TestAStrangerCannotPadACertificate(t *testing.T) {
	old, present := authority(0, 2, 0b00110), authority(5, 2, 0b01110)
	judges := removal.Judges{Open: []*removal.Authority{present, old}}
	quorum := []removal.Approval{{key(1), present}, {key(2), present}}
	if !judges.Valid(quorum) {
		t.Fatal("a quorum is refused")
	}
	for position := range 7 {
		if judges.Valid(append(quorum, removal.Approval{Admin: key(liar), Under: authority(position, 1, 1<<liar)})) {
			t.Errorf("a stranger who invents an authority at %d is among the signers", position)
		}
	}
}

func TestASignatureThatNamesNothingCountsOnlyInALogThatHadSuch(t *testing.T) {
	present := authority(0, 2, 0b00111)
	judges, approvals := removal.Judges{Open: []*removal.Authority{present}}, []removal.Approval{{key(1), nil}, {key(2), present}}
	if judges.Valid(approvals) {
		t.Error("it counts in a log that began in format 4")
	}
	if judges.Unnamed = present; !judges.Valid(approvals) {
		t.Error("it does not count in a log that has switched")
	}
}

func TestWhichAuthoritiesAreOpen(t *testing.T) {
	of := func(position uint64, k, n int) *removal.Authority {
		return &removal.Authority{Position: position, K: k, Admins: make([]wire.Key, n)}
	}
	grown := []*removal.Authority{of(30, 6, 11), of(20, 6, 10), of(10, 5, 9), of(5, 8, 9), of(0, 2, 3)}
	for _, c := range []struct {
		name     string
		all      []*removal.Authority
		closedBy uint64
		want     []uint64
	}{
		{"the founders are outgrown", grown, 0, []uint64{30, 20, 10, 5}},
		{"a closing spares the admins of its own time", grown, 29, []uint64{30, 20}},
		{"nothing closes the present admins", grown, 99, []uint64{30}},
		{"a higher quorum outgrows nobody", []*removal.Authority{of(1, 9, 9), of(0, 5, 9)}, 0, []uint64{1, 0}},
		{"a quorum has retired", []*removal.Authority{authority(2, 2, 0b11100), authority(1, 3, 0b01110), authority(0, 2, 0b00111)}, 0, []uint64{2, 1}},
		{"shrinking reopens nothing", []*removal.Authority{of(2, 1, 1), of(1, 2, 2), of(0, 1, 1)}, 0, []uint64{2, 1}},
	} {
		var got []uint64
		for _, a := range removal.Open(c.all, c.closedBy) {
			got = append(got, a.Position)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: open are %v, want %v", c.name, got, c.want)
		}
	}
}
