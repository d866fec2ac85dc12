package delegation

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// alertEvery bounds what a stolen key can make each link carry. An alert that comes sooner waits, and a later one takes its place.
const alertEvery = 2 * time.Second

// An Alert tells the admins that a delegate which runs unattended needs a person. It grants and blocks nothing.
// A delegate has one at a time, which is that with the highest Serial. An empty Text says that all is well, but only until Due:
// a delegate that has stopped cannot say so, and so every device raises the alert for it.
type Alert struct {
	_        struct{} `cbor:",toarray"`
	Delegate wire.Key
	Serial   int64
	Due      int64 // in Unix milliseconds, by the vouchers' clocks
	Text     string
	Sig      wire.Sig
}

func (a Alert) message(scope wire.Scope) []byte {
	a.Sig = wire.Sig{}
	return wire.Message(scope, "alert/1", a)
}

// DueAt returns Due as a time. One that cannot be written is the zero time, so the next alert is overdue at once.
func (a Alert) DueAt() time.Time { return wire.Instant(a.Due) }

// SignAlert makes an alert.
func SignAlert(scope wire.Scope, delegate wire.Signer, serial int64, due time.Time, text string) (a Alert, err error) {
	a = Alert{Delegate: delegate.Public(), Serial: serial, Due: due.UnixMilli(), Text: text}
	a.Sig, err = delegate.Sign(a.message(scope))
	return a, err
}

// An AlertHost is the device that keeps Alerts.
type AlertHost interface {
	Ledger() *chain.Ledger
	Links() []wire.Key
	SendAlert(to wire.Key, a Alert)
	// Date returns the time by the vouchers' clocks, or else by the device's own.
	Date() time.Time
	// KeepAlert stores a delegate's alert, and KeptAlert returns it after a restart.
	KeepAlert(a Alert)
	KeptAlert(delegate wire.Key) (Alert, bool)
	// Alerted is told when a delegate's text changes, and when it falls silent or is heard again.
	Alerted(w Word)
}

// A Word is a delegate's latest alert, as it stands now.
type Word struct {
	Alert
	// Silent means that the next one is overdue.
	Silent bool
}

// Raised reports whether the delegate needs a person.
func (w Word) Raised() bool { return w.Silent || w.Text != "" }

type heldAlert struct {
	Word
	from   wire.Key
	unsent bool
	sendAt time.Duration
}

// Alerts holds each delegate's latest.
// Call Step after Receive, and at the time that Step returns.
type Alerts struct {
	host AlertHost
	held []*heldAlert
	// known holds the delegates that the log had at the last Step.
	known []wire.Key
}

// NewAlerts returns an empty set.
func NewAlerts(host AlertHost) *Alerts { return &Alerts{host: host} }

// Resume takes up the alerts that were kept before a restart.
func (s *Alerts) Resume() {
	for _, g := range s.host.Ledger().Roster().Delegations() {
		if a, ok := s.host.KeptAlert(g.Key); ok {
			s.held = append(s.held, &heldAlert{Word: Word{Alert: a}})
		}
	}
}

// stands is true of an expired delegation too, since that is something to be told of.
func (s *Alerts) stands(h *heldAlert) bool {
	_, ok := s.host.Ledger().Roster().Delegation(h.Delegate)
	return ok
}

// Latest returns each delegate's, whether or not it is raised.
func (s *Alerts) Latest() []Word {
	return lists.Map(lists.Filter(s.held, s.stands), func(h *heldAlert) Word { return h.Word })
}

// Receive takes an alert from a member. One that sends an old alert is sent the latest.
func (s *Alerts) Receive(from wire.Key, a Alert) error {
	h := &heldAlert{Word: Word{Alert: Alert{Delegate: a.Delegate}}}
	i := slices.IndexFunc(s.held, func(h *heldAlert) bool { return h.Delegate == a.Delegate })
	if i >= 0 {
		h = s.held[i]
	}
	scope := s.host.Ledger().Scope()
	switch {
	case !s.stands(h):
		return fmt.Errorf("%w: key %s holds no delegation", roster.ErrUndelegated, a.Delegate.Short())
	case a.Serial <= h.Serial:
		if i >= 0 && a.Serial < h.Serial {
			s.host.SendAlert(from, h.Alert)
		}
		return nil
	case !scope.Verify(wire.Claim{Key: a.Delegate, Message: a.message(scope), Sig: a.Sig}):
		return fmt.Errorf("%w: an alert in the name of %s", wire.ErrForged, a.Delegate.Short())
	}
	if err := roster.CheckReason(a.Text); err != nil {
		return err
	}
	if i < 0 {
		s.held = append(s.held, h)
	}
	h.from, h.unsent = from, true
	s.host.KeepAlert(a)
	s.judge(h, a)
	return nil
}

// judge makes an alert the delegate's word, and returns how long it has until the next is overdue.
func (s *Alerts) judge(h *heldAlert, a Alert) time.Duration {
	was, left := h.Word, a.DueAt().Sub(s.host.Date())
	if h.Word = (Word{a, left <= 0}); h.Text != was.Text || h.Silent != was.Silent {
		s.host.Alerted(h.Word)
	}
	return left
}

// LinkUp sends a new neighbour each delegate's latest.
func (s *Alerts) LinkUp(peer wire.Key) {
	for _, w := range s.Latest() {
		s.host.SendAlert(peer, w.Alert)
	}
}

// askAfterNewDelegates asks the neighbours for the alerts that this device refused, or was not sent, while it lacked their delegations.
// An alert with no serial number is older than any, so it brings the latest.
func (s *Alerts) askAfterNewDelegates() {
	for _, g := range s.host.Ledger().Roster().Delegations() {
		heard := slices.ContainsFunc(s.held, func(h *heldAlert) bool { return h.Delegate == g.Key })
		if !heard && !slices.Contains(s.known, g.Key) {
			for _, peer := range s.host.Links() {
				s.host.SendAlert(peer, Alert{Delegate: g.Key})
			}
		}
	}
	s.known = lists.Map(s.host.Ledger().Roster().Delegations(), func(g roster.Delegation) wire.Key { return g.Key })
}

// Step passes on what is new, and returns when it next has work.
func (s *Alerts) Step(now time.Duration) time.Duration {
	s.held = lists.Filter(s.held, s.stands)
	s.askAfterNewDelegates()
	wake := pace.Never
	for _, h := range s.held {
		if left := s.judge(h, h.Alert); left > 0 {
			wake = min(wake, now+min(left, time.Hour)) // which also keeps a far date from overflowing
		}
		if h.unsent && now < h.sendAt {
			wake = min(wake, h.sendAt)
		} else if h.unsent {
			for _, peer := range lists.Without(s.host.Links(), []wire.Key{h.from}) {
				s.host.SendAlert(peer, h.Alert)
			}
			h.unsent, h.sendAt = false, now+alertEvery
		}
	}
	return wake
}
