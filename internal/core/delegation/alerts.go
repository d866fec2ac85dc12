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
// A delegate has one at a time, which is that with the highest Serial. An empty Text says that all is well again.
type Alert struct {
	_        struct{} `cbor:",toarray"`
	Delegate wire.Key
	Serial   int64
	Text     string
	Sig      wire.Sig
}

func (a Alert) message(scope wire.Scope) []byte {
	a.Sig = wire.Sig{}
	return wire.Message(scope, "alert/1", a)
}

// SignAlert makes an alert.
func SignAlert(scope wire.Scope, delegate wire.Signer, serial int64, text string) (a Alert, err error) {
	a = Alert{Delegate: delegate.Public(), Serial: serial, Text: text}
	a.Sig, err = delegate.Sign(a.message(scope))
	return a, err
}

// An AlertHost is the device that keeps Alerts.
type AlertHost interface {
	Ledger() *chain.Ledger
	Links() []wire.Key
	SendAlert(to wire.Key, a Alert)
	// Alerted is told when a delegate's text changes.
	Alerted(a Alert)
}

type heldAlert struct {
	Alert
	from   wire.Key
	unsent bool
	sendAt time.Duration
}

// Alerts holds each delegate's latest. A device that restarts gets them back from its neighbours.
// Call Step after Receive, and at the time that Step returns.
type Alerts struct {
	host AlertHost
	held []*heldAlert
}

// NewAlerts returns an empty set.
func NewAlerts(host AlertHost) *Alerts { return &Alerts{host: host} }

// stands is true of an expired delegation too, since that is something to be told of.
func (s *Alerts) stands(h *heldAlert) bool {
	_, ok := s.host.Ledger().Roster().Delegation(h.Delegate)
	return ok
}

// Latest returns each delegate's, whether or not it is empty.
func (s *Alerts) Latest() []Alert {
	return lists.Map(lists.Filter(s.held, s.stands), func(h *heldAlert) Alert { return h.Alert })
}

// Receive takes an alert from a member. One that sends an old alert is sent the latest.
func (s *Alerts) Receive(from wire.Key, a Alert) error {
	h := &heldAlert{Alert: Alert{Delegate: a.Delegate}}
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
	changed := h.Text != a.Text
	if h.Alert, h.from, h.unsent = a, from, true; changed {
		s.host.Alerted(a)
	}
	return nil
}

// LinkUp sends a new neighbour the alerts that are not empty, so a mesh in which all is well pays nothing.
func (s *Alerts) LinkUp(peer wire.Key) {
	for _, a := range s.Latest() {
		if a.Text != "" {
			s.host.SendAlert(peer, a)
		}
	}
}

// Step passes on what is new, and returns when it next has work.
func (s *Alerts) Step(now time.Duration) time.Duration {
	s.held = lists.Filter(s.held, s.stands)
	wake := pace.Never
	for _, h := range s.held {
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
