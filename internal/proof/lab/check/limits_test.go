package check

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/proof/lab/record"
)

// barredAt makes a device cut the thief off at another time.
func (s *story) barredAt(device string, seconds float64) {
	for i, e := range s.Events {
		if e.Device == device && slices.Contains([]record.Kind{record.Barred, record.Saved, record.Accepted}, e.Kind) {
			s.Events[i].At = at(seconds)
		}
	}
}

func (s *story) limitFault(effect record.Effect, limits record.Limits) {
	i := slices.IndexFunc(s.Events, func(e record.Event) bool { return e.Fault != nil && e.Fault.Effect == effect })
	s.Events[i].Fault.Limits = limits
}

func (s *story) sampleUplink(seconds float64, label string, bytes uint64) {
	s.add(seconds, record.Sampled, "b-1", record.Event{Sample: &record.Sample{Label: label, Position: 6, Head: "six", UplinkBytes: bytes}})
}

// Each of these keeps every other promise.
var breachesOfLimits = []breach{
	{Limits, "an idle device that takes 4 s", func(s *story) {
		s.Limits.CutOff = 3 * time.Second
		s.barredAt("c-gateway", 14)
	}},
	{Limits, "a busy device that takes 4 s", func(s *story) {
		s.Limits = record.Limits{CutOff: 15 * time.Second, BusyCutOff: 2 * time.Second}
		s.barredAt("b-2", 14)
	}},
	{Limits, "flows that return 2 s after a heal", func(s *story) { s.limitFault(record.Healed, record.Limits{Flows: time.Second}) }},
	{Limits, "an outage after a new address", func(s *story) {
		s.fault(30, record.Disturbed, "b-2")
		s.limitFault(record.Disturbed, record.Limits{Flows: 5 * time.Second})
		gatewayOutage(s, 30, 40)
	}},
	{Limits, "probes that are all heard, but 8 s late", func(s *story) {
		s.Limits.Flows = 5 * time.Second
		gatewayOutage(s, 30, 38)
		s.probes(record.Heard, "b-2", "b-gateway", 30, 38)
		s.find(record.Heard, "b-gateway").Span.Lasted = time.Millisecond
	}},
	{Limits, "a limit with nothing to time", func(s *story) {
		s.Limits.Flows = time.Minute
		s.drop(record.Sent, "b-1")
		s.drop(record.Sent, "b-2")
	}},
	{Limits, "a daemon that has held too much memory", func(s *story) {
		s.add(100, record.Capped, "", record.Event{Text: "busy", Bytes: 300 << 20})
		s.sampleUplink(100, "busy", 0)
		s.find(record.Sampled, "b-1").Sample.Peak = 301 << 20
	}},
	{Limits, "a limit on memory that nothing was read for", func(s *story) {
		s.add(100, record.Capped, "", record.Event{Text: "busy", Bytes: 300 << 20})
	}},
	{Limits, "a busy uplink", func(s *story) {
		s.add(100, record.Budgeted, "", record.Event{Text: "heal", Bytes: 500_000})
		s.sampleUplink(100, "heal", 1_000_000)
		s.sampleUplink(110, "later", 1_600_000)
	}},
}

func TestAnIdleDeviceIsNotHeldToTheLimitOfABusyOne(t *testing.T) {
	s := goodStory()
	s.Limits = record.Limits{CutOff: 15 * time.Second, BusyCutOff: 2 * time.Second}
	s.barredAt("c-gateway", 14)
	if problems := s.check().Problems(Limits); len(problems) > 0 {
		t.Error(problems)
	}
}

func TestADeviceThatWasCutOffIsTimedFromTheHeal(t *testing.T) {
	s := goodStory()
	s.fault(8, record.Cut, "c-gateway")
	s.fault(18, record.Healed, "c-gateway")
	s.barredAt("c-gateway", 21)
	faults := s.check().Faults
	i := slices.IndexFunc(faults, func(a Aftermath) bool { return a.At == 18*time.Second })
	if want := (Worst{Time: 3 * time.Second, Device: "c-gateway", Peer: "thief", From: 18 * time.Second}); i < 1 || faults[i].CutOff != want {
		t.Fatalf("the faults are %+v", faults)
	}
	if during := faults[i-1].CutOff.Time; during > 100*time.Millisecond {
		t.Errorf("the cut is charged with %v", during)
	}
}

func TestOnlyTheBlackoutItselfIsTakenOffAWait(t *testing.T) {
	s := goodStory()
	s.barredAt("c-gateway", 15)
	for site, seconds := range map[string]float64{"a": 10.5, "c": 11, "d": 13} {
		s.add(seconds, record.Blackout, "", record.Event{Text: site, Span: &record.Span{Lasted: time.Second}})
	}
	if got := s.check().Overall.CutOff.Time.Round(100 * time.Millisecond); got != 3500*time.Millisecond {
		t.Errorf("a wait of 5 s with 1.5 s of blackouts counts as %v", got)
	}
}

func TestARemovalIsHeldToItsOwnLimit(t *testing.T) {
	for limit, passes := range map[time.Duration]bool{time.Second: false, 10 * time.Second: true} {
		s := goodStory()
		s.add(1, record.Deadline, "", record.Event{Text: "thief", Span: &record.Span{Lasted: limit}})
		s.barredAt("c-gateway", 14)
		if problems := s.check().Problems(Limits); (len(problems) == 0) != passes {
			t.Errorf("a cut-off of 4 s within %v gives %v", limit, problems)
		}
	}
}
