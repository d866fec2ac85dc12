package delegation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

type listener struct {
	*device
	desk
	alerts *Alerts
	got    map[wire.Key][]string
	told   []string
}

// A desk is a device's date, and the disk on which it keeps an alert.
type desk struct {
	date time.Time
	kept Alert
}

func (d *desk) Date() time.Time   { return d.date }
func (d *desk) KeepAlert(a Alert) { d.kept = a }

func (d *desk) KeptAlert(delegate wire.Key) (Alert, bool) { return d.kept, d.kept.Delegate == delegate }

func (l *listener) SendAlert(to wire.Key, a Alert) { l.got[to] = append(l.got[to], a.Text) }
func (l *listener) Alerted(w Word) {
	l.told = append(l.told, map[bool]string{true: "silent"}[w.Silent]+w.Text)
}

func newListener() *listener {
	l := &listener{device: newDevice(), desk: desk{date: noon}, got: map[wire.Key][]string{}}
	l.alerts = NewAlerts(l)
	return l
}

func (l *listener) alert(by wire.Signer, serial int64, text string) Alert {
	a, _ := SignAlert(l.org.Scope, by, serial, l.date.Add(time.Hour), text)
	return a
}

func TestTheLatestAlertStandsAndIsPaced(t *testing.T) {
	l := newListener()
	say := func(from wire.Key, serial int64, text string) {
		if err := l.alerts.Receive(from, l.alert(chaintest.Helpdesk, serial, text)); err != nil {
			t.Fatal(err)
		}
	}
	for i, text := range []string{"first", "second", "second", "third"} {
		say(feed, int64(i+1), text)
		l.alerts.Step(time.Duration(i))
	}
	l.alerts.Step(l.alerts.Step(time.Second))
	l.alerts.LinkUp(source)
	say(feed, 5, "")
	l.alerts.LinkUp(source)
	say(source, 4, "third") // from a device that was away
	for name, lists := range map[string][2][]string{
		"the sender":      {l.got[feed], nil},
		"the other link":  {l.got[spare], {"first", "third"}},
		"the new link":    {l.got[source], {"third", "", ""}},
		"the device told": {l.told, {"first", "second", "third", ""}},
	} {
		if !slices.Equal(lists[0], lists[1]) {
			t.Errorf("%s got %q, want %q", name, lists[0], lists[1])
		}
	}
}

func TestADelegateThatFallsSilentIsAnAlertEvenAfterARestart(t *testing.T) {
	l := newListener()
	say := func(serial int64) {
		if err := l.alerts.Receive(feed, l.alert(chaintest.Helpdesk, serial, "")); err != nil {
			t.Fatal(err)
		}
	}
	say(1)
	wake := l.alerts.Step(0)
	if wake != time.Hour || len(l.told) > 0 {
		t.Fatalf("it wakes after %v, and has told %q", wake, l.told)
	}
	l.alerts, l.date = NewAlerts(l), noon.Add(wake)
	l.alerts.Resume()
	l.alerts.Step(0)
	l.alerts.Step(1)
	if say(2); !slices.Equal(l.told, []string{"silent", ""}) {
		t.Errorf("it has told %q", l.told)
	}
}

func TestAnAlertThatWaitsToBeSentOutlastsARestart(t *testing.T) {
	l := newListener()
	for i, text := range []string{"first", "second"} {
		if err := l.alerts.Receive(feed, l.alert(chaintest.Helpdesk, int64(i+1), text)); err != nil {
			t.Fatal(err)
		}
		l.alerts.Step(time.Duration(i))
	}
	l.alerts = NewAlerts(l)
	l.alerts.Resume()
	if l.alerts.LinkUp(spare); !slices.Equal(l.got[spare], []string{"first", "second"}) {
		t.Errorf("its neighbour got %q", l.got[spare])
	}
}

func TestOnlyADelegateRaisesAnAlert(t *testing.T) {
	l := newListener()
	altered := l.alert(chaintest.Helpdesk, 1, "true")
	altered.Text = "false"
	for want, a := range map[error]Alert{
		wire.ErrForged:        altered,
		roster.ErrUndelegated: l.alert(l.org.Admins[0], 1, "no delegate"),
		roster.ErrLimit:       l.alert(chaintest.Helpdesk, 1, strings.Repeat("x", roster.MaxReason+1)),
	} {
		if err := l.alerts.Receive(feed, a); !errors.Is(err, want) || len(l.alerts.Latest()) > 0 {
			t.Errorf("%.20q gave %v, want %v", a.Text, err, want)
		}
	}
	if err := l.alerts.Receive(feed, l.alert(chaintest.Helpdesk, 1, "true")); err != nil {
		t.Fatal(err)
	}
	l.org.Append(l.org.Change(roster.Change{Revoke: []wire.Key{chaintest.Helpdesk.Public()}}))
	if l.ledger = l.org.Ledger(); len(l.alerts.Latest()) > 0 {
		t.Error("an alert outlasts its delegation")
	}
}

// A new device's links come up before it has the log, so it is not sent the alert then.
func TestADeviceAsksForTheAlertOfADelegateThatIsNewToIt(t *testing.T) {
	d, mesh := newDevice(), map[wire.Key]*carrier{}
	for _, key := range []wire.Key{feed, spare} {
		mesh[key] = &carrier{device: d, desk: desk{date: noon}, key: key, mesh: mesh}
		mesh[key].alerts = NewAlerts(mesh[key])
	}
	hub, fresh := mesh[feed], mesh[spare]
	a, _ := SignAlert(d.org.Scope, chaintest.Helpdesk, 1, noon, "stopped")
	if err := hub.alerts.Receive(source, a); err != nil {
		t.Fatal(err)
	}
	hub.link(fresh, true)
	fresh.inbox = nil
	fresh.alerts.Step(0)
	fresh.alerts.Step(time.Hour)
	if len(hub.inbox) != 1 || hub.alerts.Receive(spare, hub.inbox[0].Alert) != nil {
		t.Fatalf("it has sent %+v", hub.inbox)
	}
	if len(fresh.inbox) != 1 || fresh.inbox[0].Alert != a {
		t.Errorf("it is sent %+v", fresh.inbox)
	}
}
