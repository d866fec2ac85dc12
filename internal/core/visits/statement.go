package visits

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A Cause says why a journal may lack what happened in some time.
type Cause uint8

const (
	// NoJournal is the time before the journal began: the device was not enrolled, ran a release that kept none, or has lost it.
	NoJournal Cause = iota
	// Stopped is from a clean stop to the next start. Only a run that could write nothing at all can hide there.
	Stopped
	// Unsaved is from a run's last write to the next start: the daemon crashed, or its disk failed.
	Unsaved
	// Damaged is the time that a damaged file covered.
	Damaged
	// Unrecorded is a time in which the device may have run without this file: it was restored from a backup, or ran an earlier release.
	Unrecorded

	causes
)

func (c Cause) String() string {
	return [causes]string{"no-journal", "stopped", "unsaved", "damaged", "unrecorded"}[c]
}

// A Gap is a time for which a journal cannot vouch, in Unix milliseconds. From is 0 if it reaches back for ever.
type Gap struct {
	_           struct{} `cbor:",toarray"`
	Cause       Cause
	From, Until int64
}

// gapsByCause is how many gaps of one cause are kept apart.
const gapsByCause = 3

// AddGap appends a gap. If its cause has too many, the oldest two become one, which claims less for the journal and never more.
func AddGap(gaps []Gap, g Gap) []Gap {
	gaps = append(gaps, g)
	var same []int
	for i := range gaps {
		if gaps[i].Cause == g.Cause {
			same = append(same, i)
		}
	}
	if len(same) <= gapsByCause {
		return gaps
	}
	a, b := &gaps[same[0]], gaps[same[1]]
	a.From, a.Until = min(a.From, b.From), max(a.Until, b.Until)
	return slices.Delete(gaps, same[1], same[1]+1)
}

// MayBeJoined reports whether one of some gaps may stand for several, with times between them that the journal covers.
func MayBeJoined(gaps []Gap, g Gap) bool {
	same := slices.DeleteFunc(slices.Clone(gaps), func(other Gap) bool { return other.Cause != g.Cause })
	return len(same) >= gapsByCause && same[0] == g
}

// A Statement is one device's signed word on all that its journal holds about a removed key.
type Statement struct {
	_      struct{} `cbor:",toarray"`
	Device wire.Key
	// Time is when it was signed, in Unix milliseconds.
	Time  int64
	Lines []Line
	Gaps  []Gap
	Sig   wire.Sig
}

func (s Statement) claim(scope wire.Scope, removed wire.Key) wire.Claim {
	type about struct {
		_         struct{} `cbor:",toarray"`
		Removed   wire.Key
		Statement Statement
	}
	sig := s.Sig
	s.Sig = wire.Sig{}
	return wire.Claim{Key: s.Device, Message: wire.Message(scope, "visits/1", about{Removed: removed, Statement: s}), Sig: sig}
}

// Sign makes the statement a device's own.
func (s Statement) Sign(scope wire.Scope, device wire.Signer, removed wire.Key) (_ Statement, err error) {
	s.Device = device.Public()
	s.Sig, err = device.Sign(s.claim(scope, removed).Message)
	return s, err
}

// Verify checks that each statement is well formed, and is its device's word about the removed key.
func Verify(scope wire.Scope, removed wire.Key, statements ...Statement) error {
	claims := make([]wire.Claim, len(statements))
	for i, s := range statements {
		lines := lists.Every(s.Lines, func(l Line) bool { return l.Path.Outcome < outcomes })
		gaps := lists.Every(s.Gaps, func(g Gap) bool { return g.Cause < causes })
		if len(s.Lines) > mostShare || len(s.Gaps) > gapsByCause*int(causes) || !lines || !gaps {
			return fmt.Errorf("%w: the journal of %s", wire.ErrMalformed, s.Device.Short())
		}
		claims[i] = s.claim(scope, removed)
	}
	if len(claims) > 0 && !scope.Verify(claims...) {
		return fmt.Errorf("%w: a device's lines about the removed key", wire.ErrForged)
	}
	return nil
}
