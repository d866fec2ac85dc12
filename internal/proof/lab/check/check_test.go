package check

import (
	"fmt"
	"go/build"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/proof/lab/record"
)

func TestAGoodRunPassesEveryVerdict(t *testing.T) {
	s := goodStory()
	s.Limits = record.Limits{CutOff: time.Second, Flows: 3 * time.Second}
	if problems := falseAlarm().check().Problems(Quarantine, Tunnels); len(problems) > 0 {
		t.Error(problems)
	}
	for _, v := range s.check().Verdicts {
		if v.Outcome != Pass && v.Promise != Quarantine {
			t.Errorf("%s: %s %v", v.Promise, v.Outcome, v.Evidence)
		}
	}
}

func TestAnEmptyRunPassesNothing(t *testing.T) {
	report := Check(&record.Record{})
	for _, v := range report.Verdicts {
		if v.Outcome != Untested {
			t.Errorf("%s: %s", v.Promise, v.Outcome)
		}
	}
	if len(report.Problems(CutOff)) != 1 {
		t.Error("an expected promise that went untested is no problem")
	}
}

// gatewayOutage loses what b-2 sends to its gateway for a while.
func gatewayOutage(s *story, from, to float64) {
	s.drop(record.Heard, "b-gateway")
	s.probes(record.Heard, "b-2", "b-gateway", 0, from)
	s.probes(record.Heard, "b-2", "b-gateway", to, 200)
}

// A breach spoils a story for one promise.
type breach struct {
	promise Promise
	what    string
	spoil   func(*story)
}

func (b breach) failsAlone(t *testing.T, s *story) {
	t.Helper()
	b.spoil(s)
	if report := s.check(); !slices.Equal(failed(report), []Promise{b.promise}) {
		t.Errorf("%s should fail %s, and gives %q", b.what, b.promise, report.Problems())
	}
}

func (s *story) inspect(device string, position uint64, head string, present ...string) {
	s.add(200.1, record.Inspected, device, record.Event{Sample: &record.Sample{Position: position, Head: head, Present: present}})
}

var breaches = []breach{
	{OneChain, "another entry on disk than the one announced", func(s *story) { s.inspect("b-1", 6, "rival") }},
	{Resume, "an entry announced and not on disk", func(s *story) { s.inspect("b-1", 5, "five") }},
	{Resume, "an order announced and not on disk", func(s *story) { s.inspect("b-1", 6, "six", "thief") }},
	{Resume, "a database that can't be read", func(s *story) {
		s.add(200.1, record.Inspected, "b-1", record.Event{Text: "damaged", Sample: new(record.Sample)})
	}},
	{OneChain, "a fork", func(s *story) { s.find(record.Accepted, "b-1").Hash = "rival" }},
	{OneChain, "a rollback", func(s *story) { s.add(30, record.Accepted, "b-1", record.Event{Position: 5, Hash: "five"}) }},
	{OneChain, "other members at one head", func(s *story) { s.find(record.Sampled, "b-1").Sample.Members = "seven" }},
	{NeverLost, "a saved change that is not in the log", func(s *story) { s.find(record.Listed, "a-gateway").Names = nil }},
	{NeverLost, "a saved entry that is never sealed", func(s *story) { s.find(record.Sampled, "b-1").Sample.Saved = 7 }},
	{NeverLost, "a removal that left the member", func(s *story) { s.find(record.Sampled, "b-1").Sample.Present = []string{"thief"} }},
	{NeverLost, "a saved change that is lost while another waits", func(s *story) {
		s.find(record.Listed, "a-gateway").Names = nil
		s.find(record.Sampled, "b-1").Sample.Waiting = map[string][]string{"seven": {"decade"}}
	}},
	{MembersOnly, "a packet before the sync that follows a start", func(s *story) {
		s.fault(20.1, record.DiskLost, "a-2")
		s.probes(record.Heard, "thief", "a-2", 21.5, 21.6)
	}},
	{MembersOnly, "a packet after an old disk has caught up", func(s *story) {
		s.fault(20.1, record.DiskLost, "a-2")
		s.add(22, record.Accepted, "a-2", record.Event{Position: 6, Hash: "six"})
		s.probes(record.Heard, "thief", "a-2", 30, 30.1)
	}},
	{CutOff, "a late bar where only the direct path is cut", func(s *story) {
		s.add(1, record.Faulted, "", record.Event{Fault: &record.Fault{Effect: record.Cut, On: []string{"c-gateway"}, To: members[:3]}})
		s.drop(record.Saved, "")
		s.find(record.Barred, "c-gateway").At = at(41.1)
		s.find(record.Accepted, "c-gateway").At = at(41.2)
	}},
	{Lapse, "a lease that outlasts a long sleep", func(s *story) {
		s.add(55, record.Faulted, "", record.Event{Fault: &record.Fault{Effect: record.Suspended, On: []string{"b-2"}, Skip: time.Hour}})
		s.fault(56, record.Resumed, "b-2")
	}},
	{Resume, "a saved entry lost in a crash", func(s *story) {
		s.drop(record.Accepted, "a-2")
		s.find(record.Started, "a-2").Sample = &record.Sample{Position: 5, Head: "five"}
	}},
	{Resume, "a freeze lost in a crash", func(s *story) {
		s.fault(150, record.Down, "a-2")
		s.add(151, record.Started, "a-2", record.Event{Sample: &record.Sample{Position: 6, Head: "six"}})
	}},
	{Resume, "a daemon that would not start on an old disk", func(s *story) {
		s.fault(20.1, record.DiskLost, "a-2")
		s.add(20.5, record.Unstarted, "a-2", record.Event{})
	}},
	{Quorum, "a bar after one signature", func(s *story) { s.add(9.5, record.Barred, "b-1", record.Event{Peer: "thief"}) }},
	{Quorum, "one admin counted twice", func(s *story) {
		for _, e := range s.Events {
			if e.Command != nil {
				e.Command.Admin = "admin1"
			}
		}
	}},
	{Quorum, "an add after one signature", func(s *story) { s.find(record.Sampled, "b-1").Sample.Present = []string{"new"} }},
	{Refusals, "no reason", func(s *story) { s.find(record.Offered, "a-1").Offer.Refusal = "" }},
	{Refusals, "a change of state", func(s *story) { s.find(record.Offered, "a-1").Offer.Changed = true }},
	{Freeze, "a device that never froze", func(s *story) { s.drop(record.Frozen, "c-gateway") }},
	{Freeze, "a freeze for nothing", func(s *story) { s.add(30, record.Frozen, "b-1", record.Event{}) }},
	{Freeze, "an innocent admin blamed", func(s *story) { s.find(record.Sampled, "b-1").Sample.Convicted = []string{"admin1"} }},
	{MembersOnly, "one packet after the bar", func(s *story) { s.probes(record.Heard, "thief", "a-1", 10.1, 10.2) }},
	{MembersOnly, "a bar forgotten in a restart", func(s *story) { s.probes(record.Heard, "thief", "a-2", 22, 23) }},
	{MembersOnly, "a packet after a checkpoint that lacks its key", func(s *story) {
		s.drop(record.Barred, "a-1")
		s.probes(record.Heard, "thief", "a-1", 11, 11.1)
	}},
	{MembersOnly, "a packet to the barred key", func(s *story) { s.probes(record.Heard, "a-1", "thief", 11, 11.1) }},
	{MembersOnly, "a packet across networks", func(s *story) { s.probes(record.Heard, "a-1", "b-1", 3, 3.1) }},
	{MembersOnly, "a connection from a device that was never added", func(s *story) {
		s.add(31, record.Transferred, "new", record.Event{Peer: "a-1", Transfer: &record.Transfer{Began: at(30)}})
	}},
	{CutOff, "a device that never barred", func(s *story) {
		s.drop(record.Barred, "c-gateway")
		s.drop(record.Accepted, "c-gateway")
	}},
	{CutOff, "a bar after 31 s", func(s *story) {
		s.find(record.Barred, "c-gateway").At = at(41.1)
		s.find(record.Accepted, "c-gateway").At = at(41.2)
	}},
	{CutOff, "a quorum that barred nothing anywhere", func(s *story) {
		s.drop(record.Barred, "")
		s.drop(record.Saved, "")
		s.drop(record.Accepted, "")
	}},
	{Lapse, "a packet a second past the lease", func(s *story) { s.probes(record.Heard, "b-1", "b-2", 71, 71.1) }},
	{Resume, "an entry lost in a crash", func(s *story) { s.find(record.Started, "a-2").Sample = &record.Sample{Position: 5, Head: "five"} }},
	{Resume, "a daemon that would not start", func(s *story) { s.add(20.5, record.Unstarted, "a-2", record.Event{}) }},
	{Tunnels, "a flap at the removal", func(s *story) { gatewayOutage(s, 10, 11.5) }},
	{Tunnels, "a lapsed device that loses its gateway", func(s *story) { gatewayOutage(s, 80, 90) }},
	{Tunnels, "no recovery after a lapse", func(s *story) {
		s.drop(record.Heard, "b-2")
		s.probes(record.Heard, "b-1", "b-2", 0, 70)
	}},
	{Tunnels, "a lease that ends early", func(s *story) {
		s.drop(record.Heard, "b-2")
		s.probes(record.Heard, "b-1", "b-2", 0, 52)
		s.probes(record.Heard, "b-1", "b-2", 102, 200)
	}},
	{Tunnels, "a reset", func(s *story) { s.find(record.Transferred, "a-1").Transfer.Error = "reset" }},
	{Integrity, "changed bytes", func(s *story) { s.find(record.Transferred, "a-1").Transfer.Got = "y" }},
	{Stable, "a crash", func(s *story) { s.add(199, record.Crashed, "new", record.Event{}) }},
	{Stable, "a step that failed", func(s *story) { s.add(30, record.Failed, "", record.Event{}) }},
	{Stable, "a machine with no record", func(s *story) { s.Missing = []int{1} }},
}

func failed(r Report) (promises []Promise) {
	for _, v := range r.Verdicts {
		if v.Outcome == Fail {
			promises = append(promises, v.Promise)
		}
	}
	return promises
}

func TestEachBreachFailsItsVerdictAlone(t *testing.T) {
	shown := map[Promise]bool{}
	for _, b := range slices.Concat(breaches, breachesOfLimits) {
		b.failsAlone(t, goodStory())
		shown[b.promise] = true
	}
	for _, b := range breachesOfQuarantine {
		b.failsAlone(t, falseAlarm())
		shown[b.promise] = true
	}
	for _, j := range judges {
		if !shown[j.promise] {
			t.Errorf("nothing shows that %s can fail", j.promise)
		}
	}
}

func TestFaultsExcuseWhatTheyCause(t *testing.T) {
	for what, change := range map[string]func(*story){
		"a device that is cut off bars late": func(s *story) {
			s.fault(8, record.Cut, "c-gateway")
			s.fault(45, record.Healed, "c-gateway")
			s.drop(record.Saved, "c-gateway")
			s.find(record.Barred, "c-gateway").At = at(46)
			s.find(record.Accepted, "c-gateway").At = at(46.1)
		},
		"a paused device loses probes": func(s *story) {
			s.fault(30, record.Paused, "b-gateway")
			s.fault(33, record.Resumed, "b-gateway")
			gatewayOutage(s, 29.9, 35)
		},
		"an old disk resumes from an older entry": func(s *story) {
			s.fault(20.1, record.DiskLost, "a-2")
			s.find(record.Started, "a-2").Sample = &record.Sample{Position: 5, Head: "five"}
		},
	} {
		s := goodStory()
		change(s)
		if problems := s.check().Problems(); len(problems) > 0 {
			t.Errorf("%s: %q", what, problems)
		}
	}
}

func near(got, want time.Duration) bool { return (got - want).Abs() < 10*time.Microsecond }

func TestCutOffIsTheLaterOfBarAndLastPacket(t *testing.T) {
	s := goodStory()
	if r := s.check().Removals[0]; !near(r.Time, 17*time.Millisecond) || r.Last != "d-gateway" || r.Void || r.Reached != 3 || len(r.Each) != 8 {
		t.Errorf("by the last bar: %+v", r)
	}
	s.find(record.Heard, "a-1").At = at(10.5)
	if r := s.check().Removals[0]; !near(r.Time, 490*time.Millisecond) || r.Last != "a-1" {
		t.Errorf("by the last packet: %+v", r)
	}
	s.drop(record.Heard, "a-1")
	report := s.check()
	if !report.Removals[0].Void || report.Measured() > 0 {
		t.Error("a removal whose stolen packets had not reached a victim is not void")
	}
	if times := report.CutOffs(); len(times) != 1 || times[0] != report.Removals[0].Time {
		t.Errorf("the headline leaves out a void removal: %v", times)
	}
}

func TestCutOffDoesNotRunFromASignatureThatCameAfterTheBar(t *testing.T) {
	s := goodStory()
	s.add(11, record.Received, "b-1", record.Event{})
	s.add(11.1, record.Ran, "b-1", record.Event{Command: &record.Command{Began: at(10.005), Admin: "admin3", Args: []string{"approve", "--all"}}})
	if r := s.check().Removals[0]; !near(r.Time, 17*time.Millisecond) {
		t.Errorf("%+v", r)
	}
}

func TestReportSaysWhatTheLastDevicesWereDoing(t *testing.T) {
	s := goodStory()
	s.fault(1, record.Cut, "b-1")
	s.fault(4, record.Healed, "b-1")
	s.fault(5, record.Down, "b-1", "b-gateway")
	s.add(8.01, record.Started, "b-1", record.Event{Sample: &record.Sample{Position: 3, Head: "three"}})
	s.fault(5.5, record.DiskLost, "b-1")
	s.add(11.01, record.Leased, "b-1", record.Event{})
	s.find(record.Barred, "b-1").At, s.find(record.Accepted, "b-1").At = at(12.01), at(13)
	want := "2000.0 ms: non-voucher, started 2.0 s before, healed 6.0 s before, lost its disk 4.5 s before, 2 entries behind, " +
		"b-gateway not running, saved at 40.0 ms, leased at 1000.0 ms, barred at 2000.0 ms\n"
	if report := s.check(); report.Removals[0].Stragglers[0].Device != "b-1" || !strings.Contains(report.String(), want) {
		t.Errorf("the report lacks %q:\n%s", want, report)
	}
}

func TestFiguresOfTraffic(t *testing.T) {
	s := goodStory()
	gatewayOutage(s, 30, 30.3)
	report := s.check()
	if report.Probes.Lost != 3 || len(report.Recoveries) != 1 || !near(report.Recoveries[0], 2*time.Second) {
		t.Errorf("lost %d probes, and recovered in %v", report.Probes.Lost, report.Recoveries)
	}
}

func TestFiguresOfEffortAndTransfers(t *testing.T) {
	s := goodStory()
	s.command(16, "admin1", "", "approve", "decade")
	if report := s.check(); report.Effort != 2 || !slices.Equal(report.Transfers[0], []time.Duration{time.Second}) {
		t.Errorf("an effort of %d, and transfers in %v", report.Effort, report.Transfers)
	}
}

func TestCheckerImportsNothingOfTheProduct(t *testing.T) {
	for _, dir := range []string{".", "../record"} {
		p, err := build.ImportDir(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range p.Imports {
			if strings.HasPrefix(path, "qmesh/") && path != "qmesh/internal/proof/lab/record" {
				t.Errorf("%s imports %s", p.Name, path)
			}
		}
	}
}

func TestFiguresBetweenSamples(t *testing.T) {
	s := goodStory()
	s.drop(record.Sent, "")
	for i, seconds := range []float64{8, 12, 13} {
		n := uint64(i + 1)
		s.add(seconds, record.Sampled, "a-1", record.Event{Sample: &record.Sample{Label: fmt.Sprint(i), Handshakes: 3 * n, ControlBytes: 500 * n, UplinkBytes: 100 * n}})
	}
	windows := s.check().Windows
	if x := windows[0]; x.Removals != 1 || x.Handshakes != 3 || x.ControlBytes != 500 || x.Idle {
		t.Errorf("around the removal: %+v", x)
	}
	if x := windows[1]; x.Removals != 0 || !x.Idle || x.UplinkDaily != 100*24*60*60 {
		t.Errorf("after it: %+v", x)
	}
}
