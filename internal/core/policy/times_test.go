package policy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

var noon = time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)

const twoHours = " from 2027-03-01T13:00Z until 2027-03-01T15:00Z"

func TestARuleHoldsOnlyFromItsStartUntilItsEnd(t *testing.T) {
	s := newSite(t, "archive")
	s.rules("north", "network:south -> any any"+twoHours, "network:south -> any tcp/104", "network:south -> any udp from 2027-03-01T15:01Z")
	s.view.Origin = noon.UnixMilli()
	call := func(port uint16, flags byte) []byte { return s.tcp("far-laptop", 1, "archive", port, flags) }
	s.want(ErrNoRule, "far-laptop", call(22, flagSYN))
	if why := s.gate.Explain(&s.view, s.now, "far-laptop", "archive", "tcp", 22); why.Allowed || !strings.Contains(why.Steps[2].Text, "only at another time") {
		t.Errorf("%+v", why.Steps)
	}

	s.now.Boot = 3*time.Hour - time.Millisecond
	for _, port := range []uint16{22, 104} {
		s.want("", "far-laptop", call(port, flagSYN))
		s.want("", "", s.tcp("archive", port, "far-laptop", 1, flagSYN|flagACK))
		s.want("", "far-laptop", call(port, flagACK))
	}
	s.want("", "far-laptop", s.udp("far-laptop", 1, "archive", 53))

	s.now.Boot = 3 * time.Hour
	if pass := s.gate.Begin(&s.view, s.now); len(pass.Ended()) != 2 {
		t.Error("the silent connection's two ends are not reset, or others are too")
	}
	s.want(ErrEnded, "far-laptop", call(22, flagACK))
	s.want(ErrEnded, "far-laptop", s.udp("far-laptop", 1, "archive", 53))
	s.want(ErrNoRule, "", s.udp("archive", 53, "far-laptop", 1))
	s.want("", "far-laptop", call(104, flagACK))

	s.now.Boot += time.Minute
	s.want("", "far-laptop", s.udp("far-laptop", 1, "archive", 53))
}

func TestAConnectionUnderATimedRuleWaitsForTheDate(t *testing.T) {
	for learned, want := range map[time.Duration]wire.Refusal{2 * time.Hour: "", 4 * time.Hour: ErrEnded} {
		s := newSite(t, "archive")
		s.gate.Resume(nil, false, 0, func() {})
		s.rules("north", "any -> any tcp"+twoHours)
		s.view.Origin = noon.Add(2 * time.Hour).UnixMilli()
		s.want("", "laptop", s.tcp("laptop", 1, "archive", 22, flagSYN))
		s.want("", "", s.tcp("archive", 22, "laptop", 1, flagSYN|flagACK))

		s.restartFromDiary()
		s.view.Origin = 0
		pass, segment := s.gate.Begin(&s.view, s.now), s.tcp("archive", 22, "laptop", 1, flagACK)
		if resets, verdict := pass.Ended(), pass.Check(segment, Local); len(resets) > 0 || verdict.Over || verdict.Refusal == "" {
			t.Errorf("with no date: %d resets, and %+v", len(resets), verdict)
		}
		s.view.Origin = noon.Add(learned).UnixMilli()
		s.want(want, "", segment)
	}
}

func TestARuleThatStartsAsAnotherEndsLeavesNoGap(t *testing.T) {
	s := newSite(t, "gateway")
	const next = " from 2027-03-01T15:00Z until 2027-03-01T16:00Z"
	const crossing = "192.168.7.1 -> 192.168.7.2 "
	s.rules("north", "any -> any tcp/104"+twoHours, "any -> any tcp/22,104"+next, crossing+"udp"+twoHours, crossing+"udp"+next,
		crossing+"icmp"+next, crossing+"tcp/22,104"+twoHours, crossing+"tcp/23,100-110"+next)
	s.view.Origin, s.view.Doubt, s.now.Boot = noon.UnixMilli(), 200, 2*time.Hour
	s.connect("laptop", "laptop", 1, "gateway", "")
	s.now.Boot = 3*time.Hour + 100*time.Millisecond
	if got := s.resets(); got != nil {
		t.Errorf("it resets %v", got)
	}
	s.want("", "laptop", s.tcp("laptop", 1, "gateway", 104, flagACK))
	s.want(ErrNoRule, "laptop", s.tcp("laptop", 1, "gateway", 22, flagSYN)) // which may not have started
	if got, _ := s.gate.Layout(&s.view).TimedCrossings(&s.view, s.now, nil); len(got) != 2 || got[0].Proto != UDP || fmt.Sprint(got[1].Ports) != "[{{} 104 104}]" {
		t.Errorf("the guards allow %v", got)
	}
	s.now.Boot = 4 * time.Hour
	s.want(ErrEnded, "laptop", s.tcp("laptop", 1, "gateway", 104, flagACK))
}

func TestNoClockReopensARule(t *testing.T) {
	s := newSite(t, "archive")
	s.rules("north", "any -> any tcp"+twoHours)
	call := s.tcp("laptop", 1, "archive", 22, flagSYN)
	s.now.Wall = noon.Add(2 * time.Hour)
	s.want(ErrNoRule, "laptop", call) // the vouchers have told no date
	s.view.Origin = s.now.Wall.UnixMilli()
	s.want("", "laptop", call)
	s.view.Ended = s.view.Roster.Expiries()
	s.want(ErrNoRule, "laptop", call)
}

func TestANetworkCanBeLeftOut(t *testing.T) {
	s := newSite(t, "archive", chaintest.Device{Name: "vendor", Networks: []string{"vendors"}}, chaintest.Device{Name: "both", Networks: []string{"vendors", "south"}})
	s.rules("north", "network:*,except:vendors -> any udp")
	s.want(ErrNoRule, "vendor", s.udp("vendor", 1, "archive", 2))
	s.want("", "far-laptop", s.udp("far-laptop", 1, "archive", 2))
	s.want("", "both", s.udp("both", 1, "archive", 2))
}

func TestTheTextOfARulesScope(t *testing.T) {
	r := newSite(t, "archive").view.Roster
	for text, want := range map[string]string{
		"except:b,Network:*,except:a,except:b -> any any":               "network:*,except:a,except:b -> any any",
		"any -> any tcp UNTIL 2027-03-01T09:00:01-06:00":                "any -> any tcp until 2027-03-01T15:00:01Z",
		"any -> any tcp" + twoHours:                                     "any -> any tcp" + twoHours,
		"any -> any tcp until 2027-03-01T15:00":                         "with its zone",
		"any -> any tcp until 2h":                                       "with its zone",
		"any -> any tcp until":                                          "after the service",
		"any -> any tcp" + twoHours + twoHours:                          "after the service",
		"any -> any tcp from 2027-03-01T15:00Z until 2027-03-01T15:00Z": "ends after it starts",
		"except:a -> any any":                                           "only network:*",
		"network:* -> except:a any":                                     "takes no network",
	} {
		rule, err := ParseRule(r, text)
		change := roster.Change{Networks: []roster.NetworkEdit{{Allow: []roster.Rule{rule}}}}
		if err != nil && !strings.Contains(err.Error(), want) || err == nil && (FormatRule(r, rule) != want || change.NeedsFormat() != 4) {
			t.Errorf("%s gave %s, %v", text, FormatRule(r, rule), err)
		}
	}
}

// BenchmarkRulesThatHaveYetToStart is what a gateway's guards ask each second.
func BenchmarkRulesThatHaveYetToStart(b *testing.B) {
	s, rules := newSite(b, "gateway"), make([]string, 990)
	for i := range rules {
		rules[i] = fmt.Sprint("192.168.7.1 -> 192.168.7.2 tcp/", i+1, twoHours)
	}
	s.rules("north", rules...)
	s.view.Origin = noon.UnixMilli()
	for l := s.gate.Layout(&s.view); b.Loop(); {
		l.TimedCrossings(&s.view, s.now, nil)
	}
}
