package check

import "qmesh/internal/proof/lab/record"

// falseAlarm has one admin suspend a-2 at 20 s, and take that back at 60 s.
func falseAlarm() *story {
	s := beginStory()
	s.enact(2, 6, "a00001", "admin1 admin2", "edit", "--tag", "phone", "a-2")
	s.enact(4, 7, "a00002", "admin1 admin2", "set", "quarantine", "1", "--tag", "phone", "--most", "2")
	s.command(20, "admin3", "c0ffee\n", "remove", "a-2")
	s.command(60, "admin3", "", "reject", "c0ffee")
	for _, name := range members {
		s.add(20.05, record.Quarantined, name, record.Event{Peer: "a-2"})
		s.add(60.05, record.Released, name, record.Event{Peer: "a-2"})
		s.add(200.1, record.Sampled, name, record.Event{Sample: &record.Sample{Label: record.Final, Position: 7, Head: "a00002"}})
	}
	s.flow("a-2", "a-1", 0, 20.1, 60.1, 200)
	s.add(200, record.Ended, "", record.Event{})
	return s
}

var breachesOfQuarantine = []breach{
	{Quarantine, "a packet from a suspended device", func(s *story) { s.flow("a-2", "a-1", 0, 25, 60.1, 200) }},
	{Quarantine, "a withdrawal ignored", func(s *story) { s.drop(record.Released, "b-1") }},
	{Quarantine, "a suspension before any signature", func(s *story) { s.add(10, record.Quarantined, "b-1", record.Event{Peer: "a-2"}) }},
	{Quarantine, "a suspension without the tag", func(s *story) { s.add(30, record.Quarantined, "b-1", record.Event{Peer: "a-1"}) }},
	{Quarantine, "a signature ignored", func(s *story) { s.command(100, "admin1", "", "approve", "c0ffee") }},
	{Tunnels, "no tunnel after the release", func(s *story) { s.flow("a-2", "a-1", 0, 20.1) }},
}
