package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/proof/lab/record"
)

// enact has the first admin propose a change, and the rest approve it at 0.2 s
// intervals. Everyone accepts it a second after it was proposed.
func (s *story) enact(seconds float64, position uint64, id, admins string, args ...string) {
	for i, admin := range strings.Fields(admins) {
		if i == 0 {
			s.command(seconds, admin, id+"\n", args...)
		} else {
			s.command(seconds+0.2*float64(i), admin, "", "approve", id)
		}
	}
	s.accept(seconds+1, position, id)
}

func (s *story) accept(seconds float64, position uint64, id string) {
	for _, name := range members {
		s.add(seconds, record.Accepted, name, record.Event{Position: position, Hash: id})
	}
	s.add(200.2, record.Listed, "a-gateway", record.Event{Position: position, Hash: id, Names: []string{id}})
}

// instead gives the commands that one admin ran about some time to another.
func (s *story) instead(seconds float64, admin, other string) {
	for _, e := range s.Events {
		if c := e.Command; c != nil && c.Admin == admin && c.Began.Sub(at(seconds)).Abs() < time.Second {
			c.Admin = other
		}
	}
}

// flow sends probes all through the story, and has them arrive between each two times.
func (s *story) flow(from, to string, times ...float64) {
	s.Events = slices.DeleteFunc(s.Events, func(e record.Event) bool {
		return e.Kind == record.Sent && e.Device == from && e.Peer == to || e.Kind == record.Heard && e.Device == to && e.Peer == from
	})
	s.probes(record.Sent, from, to, 0, 200)
	for pair := range slices.Chunk(times, 2) {
		s.probes(record.Heard, from, to, pair[0], pair[1])
	}
}

func (s *story) lend(seconds float64, admins ...string) {
	for _, admin := range admins {
		s.add(seconds, record.KeyLent, "", record.Event{Text: admin})
	}
}

// reformedStory keeps every promise while the organisation changes:
//
//	 2 s  admin4 replaces admin1, which raises the quorum to 3
//	 4 s  b-1 replaces b-gateway as a voucher
//	 6 s  the lease goes from 20 s to 10 s
//	 8 s  a-2 is tagged, and at 10 s a rule lets in only what goes to that tag
//	20 s  the new admins remove the stolen "thief"
//	50 s  site b is cut off for 50 s
//	120 s the rules are cleared
func reformedStory() *story {
	s := beginStory()
	const office = "admin2 admin3 admin4"
	s.enact(2, 6, "a00001", "admin1 admin2", "admin", "add", "admin4", "--replace", "admin1")
	s.enact(4, 7, "a00002", office, "voucher", "add", "b-1", "--replace=b-gateway")
	s.enact(6, 8, "a00003", office, "set", "lease", "10s")
	s.enact(8, 9, "a00004", office, "edit", "--tag", "archive", "a-2")
	s.enact(10, 10, "a00005", office, "rules", "add", "a", "any -> tag:archive udp/1-9")
	s.fault(15, record.Stolen, "thief")
	s.enact(20, 11, "a00006", office, "remove", "thief")
	s.flow("thief", "a-2", 0, 20.4)
	for _, name := range members {
		s.add(20.5, record.Barred, name, record.Event{Peer: "thief"})
	}
	s.fault(50, record.Cut, "b-gateway", "b-1", "b-2")
	s.fault(100, record.Healed)
	s.enact(120, 12, "a00007", office, "rules", "clear", "a")
	s.flow("a-1", "a-2", 0, 200)
	s.flow("a-1", "a-gateway", 0, 11, 121, 200)
	s.flow("b-2", "b-1", 0, 200)
	s.flow("b-2", "b-gateway", 0, 60, 102, 200)
	s.add(200, record.Ended, "", record.Event{})
	for _, name := range members {
		s.add(200.1, record.Sampled, name, record.Event{Sample: &record.Sample{Label: record.Final, Position: 12, Head: "a00007", Outlook: &record.Outlook{
			Admins: strings.Fields(office), K: 3, V: 4, M: 2, Q: 3, Lease: 10 * time.Second,
			Voucher: name == "b-1" || name[2:] == "gateway" && name[0] != 'b', Networks: []string{name[:1]},
		}}})
	}
	return s
}

func TestAReformedRunIsJudgedToItsEnd(t *testing.T) {
	report := reformedStory().check()
	if problems := report.Problems(OneChain, NeverLost, Quorum, MembersOnly, CutOff, Lapse, Tunnels); len(problems)+len(report.Notes) > 0 {
		t.Errorf("%q, %q", problems, report.Notes)
	}
}

func TestVerdictsStillFailAfterAReform(t *testing.T) {
	final := func(s *story) *record.Sample { return s.find(record.Sampled, "b-2").Sample }
	for _, b := range []breach{
		{Quorum, "a retired admin's approval", func(s *story) { s.instead(6, "admin4", "admin1") }},
		{Quorum, "a retired admin's signature on a removal", func(s *story) { s.instead(20, "admin4", "admin1") }},
		{Quorum, "the old quorum after it was raised", func(s *story) { s.instead(120, "admin4", "admin3") }},
		{Quorum, "a new admin who appoints themselves", func(s *story) { s.instead(2, "admin2", "admin4") }},
		{Quorum, "a bar before the raised quorum", func(s *story) { s.add(20.3, record.Barred, "b-2", record.Event{Peer: "thief"}) }},
		{Quorum, "a rule accepted before its last approval", func(s *story) { s.find(record.Accepted, "d-gateway").At = at(120.3) }},
		{Quorum, "a change that nobody proposed", func(s *story) {
			e := s.find(record.Listed, "a-gateway")
			e.Names = append(e.Names, "bad000")
		}},
		{Quorum, "a closing that no agent approved", func(s *story) {
			e := s.find(record.Listed, "a-gateway")
			e.Names, e.Closes = append(e.Names, "bad000"), []string{"bad000"}
		}},
		{Quorum, "a change that only two lent keys can have signed", func(s *story) {
			s.lend(30, "admin1", "admin2", "admin3")
			e := s.find(record.Listed, "a-gateway")
			e.Names = append(e.Names, "bad000")
		}},
		{Quorum, "a reseat by a plain quorum", func(s *story) {
			s.Admins, s.Quorum, s.Events = append(s.Admins, "admin5", "admin6"), 3, beginStory().Events
			s.enact(2, 6, "a00001", "admin1 admin2 admin3", "reseat", "a-1")
		}},
		{MembersOnly, "a packet that a rule forbids", func(s *story) { s.flow("a-1", "a-gateway", 0, 12, 121, 200) }},
		{MembersOnly, "a packet before the rules are cleared", func(s *story) { s.flow("a-1", "a-gateway", 0, 11, 115, 200) }},
		{MembersOnly, "a connection where only UDP is allowed", func(s *story) {
			s.add(31, record.Transferred, "a-1", record.Event{Peer: "a-2", Transfer: &record.Transfer{Began: at(30)}})
		}},
		{MembersOnly, "a packet across networks", func(s *story) { s.probes(record.Heard, "a-1", "b-2", 130, 130.1) }},
		{CutOff, "the new admins' order ignored", func(s *story) {
			s.drop(record.Barred, "")
			s.Events = slices.DeleteFunc(s.Events, func(e record.Event) bool { return e.Position > 10 || e.Kind == record.Sampled })
			s.flow("a-1", "a-gateway", 0, 11)
		}},
		{Lapse, "a retired gateway still reached", func(s *story) { s.flow("b-2", "b-gateway", 0, 200) }},
		{Lapse, "the old, longer lease", func(s *story) { s.flow("b-2", "b-gateway", 0, 65, 102, 200) }},
		{Lapse, "a lapse ignored after a key was lent", func(s *story) {
			s.lend(1, "admin2")
			s.flow("b-2", "b-gateway", 0, 200)
		}},
		{Tunnels, "a lapsed device loses the new voucher", func(s *story) { s.flow("b-2", "b-1", 0, 60, 102, 200) }},
		{Tunnels, "a flap as the admins change", func(s *story) { s.flow("b-2", "b-1", 0, 6, 8, 200) }},
		{Tunnels, "a rule stops what it allows", func(s *story) { s.flow("a-1", "a-2", 0, 11, 121, 200) }},
		{Tunnels, "cleared rules stay in force", func(s *story) { s.flow("a-1", "a-gateway", 0, 11) }},
		{Tunnels, "an outage after a key was lent", func(s *story) {
			s.lend(1, "admin2")
			s.flow("a-1", "a-2", 0, 150, 160, 200)
		}},
		{OneChain, "other members at one head", func(s *story) { final(s).Members = "seven" }},
		{NeverLost, "a saved entry that is never sealed", func(s *story) { final(s).Saved = 13 }},
		{NeverLost, "a retired admin still listed", func(s *story) { final(s).Outlook.Admins = []string{"admin1", "admin2", "admin3"} }},
		{NeverLost, "a quorum that was not raised", func(s *story) { final(s).Outlook.K = 2 }},
		{NeverLost, "a retired voucher still in office", func(s *story) { s.find(record.Sampled, "b-gateway").Sample.Outlook.Voucher = true }},
		{Freeze, "blame for an admin whose key was not lent", func(s *story) {
			s.lend(1, "admin2")
			s.add(150, record.Frozen, "b-2", record.Event{Text: "admin3 signed twice"})
		}},
	} {
		b.failsAlone(t, reformedStory())
	}
}

func TestWhatAReformPermits(t *testing.T) {
	for what, change := range map[string]func(*story){
		"lent keys that make a quorum sign unseen": func(s *story) {
			s.lend(30, "admin2", "admin3", "admin4")
			e := s.find(record.Listed, "a-gateway")
			e.Names = append(e.Names, "bad000")
		},
		"an outgoing admin's earlier signature counts for a removal": func(s *story) {
			s.instead(20, "admin4", "admin3")
			s.command(1, "admin1", "a00006\n", "remove", "thief")
		},
		"probes pass as replies to an allowed flow": func(s *story) { s.flow("a-2", "a-1", 0, 200) },
		"a device that is cut off keeps the old rules": func(s *story) {
			s.fault(9.5, record.Cut, "a-1", "a-gateway")
			s.fault(14, record.Healed, "a-1", "a-gateway")
			for i, e := range s.Events {
				if e.Kind == record.Accepted && e.Position == 10 && (e.Device == "a-1" || e.Device == "a-gateway") {
					s.Events[i].At = at(15)
				}
			}
			s.flow("a-1", "a-gateway", 0, 15, 121, 200)
		},
		"a change is logged and undone without its own quorum": func(s *story) {
			s.command(118, "admin2", "b00001\n", "set", "lease", "1h")
			s.command(119, "admin3", "b00002\n", "reject", "--undo", "b00001")
			s.command(119.2, "admin2", "", "approve", "b00002")
			s.command(119.4, "admin4", "", "approve", "b00002")
			s.find(record.Listed, "a-gateway").Names = []string{"b00001", "b00002", "a00007"}
		},
	} {
		s := reformedStory()
		change(s)
		if problems := s.check().Problems(); len(problems) > 0 {
			t.Errorf("%s: %q", what, problems)
		}
	}
}

func TestRulesAreReadAsTheManualSays(t *testing.T) {
	desk, archive := &device{}, &device{}
	desk.Name, desk.Networks, archive.Name, archive.Networks = "desk", []string{"a"}, "archive", []string{"b"}
	for rule, want := range map[string]bool{
		"network:a -> any any":                          true,
		"any -> any any":                                false,
		"network:a,device:desk -> device:archive tcp":   true,
		"network:a,tag:nurse -> any tcp":                false,
		"network:a -> any 6/8,9  # a comment":           true,
		"network:a -> any tcp/10-20\rnot a rule":        false,
		"network:a -> any udp":                          false,
		"network:a -> 192.168.1.0/24 any":               false,
		"any -> any icmp\nnetwork:a -> any tcp/1-9\r\n": true,
	} {
		r := new(regime)
		r.setRules(readCommand(&record.Command{Args: []string{"rules", "set", "b", "file"}, Files: map[string]string{"file": rule}}))
		if r.allows(desk, archive, transferring) != want {
			t.Errorf("%q should give %t", rule, want)
		}
	}
}

func TestAReseatKeepsOnlyARivalsVouchersThatItDidNotRetire(t *testing.T) {
	parent, afterRival := &regime{terms: terms{vouchers: []string{"old"}}}, &regime{terms: terms{vouchers: []string{"old", "seen", "unseen"}}}
	p := readCommand(&record.Command{Args: []string{"reseat", "new"}, Devices: []string{"new"}, Stderr: "  retire seen as a voucher\n"})
	if got := p.seats(afterRival, parent); !slices.Equal(got, []string{"new", "unseen"}) {
		t.Errorf("the vouchers are %v", got)
	}
}
